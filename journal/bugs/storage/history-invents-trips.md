# The history invented trips and forgot statuses

**Found by** independent testers of the store, the trip path, the API and the clients' record (models).

**How it showed.** 52 stored trips for 42 openings, trips of 0 MW, one opening twice in the sequence of events, and targets that went from
`tripped` to `unreachable` after 60 s.

| cause | fix |
| --- | --- |
| The first open position after a command to a breaker of unknown position counted as its trip. | The last valid position, which the journal keeps, must be closed. |
| A trip was inferred for a target that was opened locally. | The substation's heartbeat removes it from the ledger. |
| A substation that had just started had no measurement. | The leader takes the load from telemetry. |
| A status from telemetry was only in memory. | It is committed as `StoredEvent::open_targets`. |
| A later event's targets included the earlier make-up. | They no longer do. |

**Cost.** One more list in a stored event. A real trip of a breaker whose position had been invalid for over 5 s is not confirmed.

**Tests.** `tests/field/restoration_test.cpp` and `tests/controller/restoration_test.cpp`.
