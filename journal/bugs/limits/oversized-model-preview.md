# The preview accepted a model that the commit refuses

**Found by** an independent tester of guards and faulty devices (a model).

**How it showed.** The preview of 200,000 added feeders answered 200 after 8 to 12 s, and `/alarms` waited 3 to 7 s.

**Cause.** Only the commit encoded the model, which checks its size. The preview held the only core for reads.

**Fix.** Both encode it first. Requests with a model have a core of their own.

**Test.** `Api.PreviewRefusesAModelThatIsTooLargeToCommit`.
