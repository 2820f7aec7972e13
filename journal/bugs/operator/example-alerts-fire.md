# The example alerts fired on a protected grid

**Found by** an independent tester of the clients (a model), who evaluated the expressions in Python.

**How it showed.** One isolated controller fired `RasImportAboveSafeLimit`, and a retired node fired `RasNodesNotCurrent` permanently.

**Cause.** The rules took every controller's view, and counted `retired` as a fault.

**Fix.** They use only controllers that have caught up, and ignore retired nodes.

**Test.** None evaluates the rules. `test_the_alert_rules_use_metrics_that_exist` checks their names.
