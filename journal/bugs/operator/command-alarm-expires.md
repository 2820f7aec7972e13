# Later actions ended a command's alarms and its tracking

**Found by** an independent tester of the record (a model).

**How it showed.** After 260 acknowledgements of another alarm, unacknowledged `breaker_failed` and `command_failed` alarms vanished. A
restoration that then closed its feeder stayed `unconfirmed`.

**Cause.** The tracker and the alarms read only the latest 256 actions, of any kind.

**Fix.** They read all 4,096 that the history retains, and skip completed commands early. The state keeps as many acknowledgements,
instead of 1,024, so that an acknowledged alarm cannot return.

**Test.** `CommandOutcomes.LaterActionsEndNeitherTheAlarmNorTheTrackingOfACommand`.
