# A delayed acknowledgement covered a later failure

**Found by** an independent tester of the clients (a model).

**How it showed.** An acknowledgement of `node_silent` waited 3.2 s for a partition to end. A second substation fell silent meanwhile, and the alarm
stayed acknowledged on every controller.

**Cause.** [An earlier fix](action-dated-before-request.md) dated every action by the leader's decision. That time also decides which occurrence an
acknowledgement covers.

**Fix.** The acknowledgement keeps the time of its request. The action still has that of the decision.

**Regression.** A tester of the fix (a model) saw that the delayed acknowledgement then replaced a later, valid one. The later one now stays.

**Cost.** One appended member of a log entry. An alarm that is raised and acknowledged just after a controller's pause can need a second acknowledgement.

**Tests.** `DelayedAcknowledgement.*`.
