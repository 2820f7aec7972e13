# Stalls after a large run, and a detector that exited with status 0

**Found by** an independent check of the promises (a model). Neither was explained.

**The stalls** lasted 0.95 s, and came about 1 s after the end of large runs. That is what Linux lets real-time threads take of each second. The test bed
stopped all nodes at once, and each exited at real-time priority. It now makes them ordinary threads first.
`test_nodes_do_not_exit_at_realtime_priority` covers that. The full stall was not reproduced, so this cause is probable, not proven.

**The exit.** The only path to status 0 is SIGTERM or SIGINT, and the test bed signals only children that it has not reaped. The signal therefore came from another process,
which nothing recorded. Daemons now log it: `test_daemon_logs_the_process_that_stopped_it`. The packaged service restarts after such an exit.

**An undecodable log entry** still stops every controller that receives it, because one that skipped it would diverge from a peer that can decode it:
`Reports.UndecodableEntryOfAPeerStopsNoController`.
