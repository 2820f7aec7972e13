# Operator and console tests rely on the first sample of a changing state

**Found by** a developer (a model) who read the tests against the code. None of these failures was reproduced. In 1,187 streams,
with pauses of up to 500 ms, the first event was always a status.

**Cause.** Each test assumed an order that the product does not promise.

| Test | Correct behaviour that would fail it | Fix |
| --- | --- | --- |
| `test_removing_a_user_ends_the_stream`, both tests of `rasctl watch` | A version or an alarm that is published while the stream opens precedes the first status. | They check the first status, which at most 20 events may precede. The test of the API requires it within 0.8 s, before the periodic one. |
| `test_rasctl_fails_over_and_an_alarm_is_acknowledged` | A stall of 600 ms raises `peer_lost` for a running controller, and that alarm clears before it is acknowledged. | It requires the alarm of the killed controller. |
| `test_file_of_another_deployment_revokes_and_reinstates_nobody` | `leader` is null during an election. | It waits for a leader. |
| `test_priority_trip_report_failover_and_restoration` | A simulated bay writes its record up to 250 ms after the trip, so the count can be short after the commit. The last line can be incomplete. | It waits until the complete lines match the page's whole count, not a prefix of it. |

**Cost.** No test requires the status to be a stream's very first event.
