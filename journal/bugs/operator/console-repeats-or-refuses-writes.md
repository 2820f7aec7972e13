# The console shed twice, or could not write

**Found by** an independent tester of the API (a model).

**How it showed.** One click shed 208 MW for 100 after a TCP reset. After a login in a second tab, every write of the first got 403.

**Cause.** A browser repeats a POST by itself, and not every write had an `Idempotency-Key`. The second login replaced the cookie, and the
first tab kept its CSRF token.

**Fix.** Every write has a key, which a dialog keeps until it gets a final refusal. After a 403, the console reads the token again.

**Test.** `test_a_shed_whose_answer_is_lost_is_one_command_also_after_a_second_login`.
