# A snapshot was copied whole on the thread that reports

**Found by** a review of the documents (a model). A rerun of `long-run-benchmark --days 1`, with a snapshot of 23.8 MB, still gave a longest
step of 20.8 ms of CPU time on the senders, and 11.1 ms on the recipient. A report has 33 ms of slack.

**Cause.** The snapshot was one message, which was encoded and decoded in one call.

**Fix.** It travels in parts of 256 KiB, as the stream has room. The longest steps were then 5.4 and 5.8 ms. Each figure is from one run on a busy host.

**Cost.** Appended members of two messages between controllers. A peer that does not announce the parts gets the whole.
One old report at 487 ms remains unexplained.

**Test.** `Cluster.SendingASnapshotDoesNotCopyItWhole`, which failed without the fix.
