# A new alarm appeared acknowledged

**Found by** an independent tester of the clients' record (a model). A restarted controller's disk_failure carried the acknowledgement of another
controller's earlier one.

**Cause.** In its first 20 s a controller accepts any stored acknowledgement, and the alarms that it raises about itself have no subject.

**Fix.** Those alarms accept none from before they were raised. They must be acknowledged again after a restart.

**Test.** `Alarms.ARestartedControllersDiskFailureIsNew`.
