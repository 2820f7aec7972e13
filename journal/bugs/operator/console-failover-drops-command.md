# The console's failover dropped a confirmed shed silently

**Found by** an independent tester of the clients (a model).

**How it showed.** The console's controller was cut off a second before the operator confirmed a manual shed. The dialog closed after 2.3 s, as it does on
success. Nothing was shed, and no error was shown.

**Cause.** The failover replaced the page while the request was pending. The reloads for a new model and for an ended session could do the same.

**Fix.** The console loads no page by itself while a dialog has a sent command with no result.

**Cost.** Until the operator closes that dialog, the console stays on the failed controller, behind its banner.

**Test.** `test_failover_waits_until_the_dialog_of_a_sent_command_is_closed`.
