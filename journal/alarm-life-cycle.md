# Alarms that can be acted on

## Problem

An acknowledgement counted if it was later than the controller's own `raised_at`, which a restart resets, so a rolling restart lost
all of them. A second silent substation in a zone hid under the first one's acknowledgement. `clock_suspect` changed 1,673 times in 12 s.

## Acknowledgements

| option | why not, or why |
| --- | --- |
| Replicate every raise and clear | Alarms must work without a quorum, and each controller hears different things. |
| Store the acknowledged elements | A restarted controller still cannot tell last month's acknowledgement from today's. |
| Only the leader removes an acknowledgement | It does not see a follower's own alarms, such as `disk_failure`. |
| Any controller that sees the occurrence end removes it | Chosen. What is stored is then always current, so a controller in its first 20 s accepts it unchecked. |

A new element starts a new occurrence, so the stored form did not change. A controller that was cut off can end an occurrence that the
others still see; the operator then acknowledges again, which is the safe error.

## Chatter

A fixed off-delay would keep every alarm on after its condition, and `table_outdated` is a warning that the audit accepts. So the first
clear is immediate, and only an alarm that returns within 10 s is held, and labelled intermittent. That bounds it to three changes in 10 s.

## The double click

The second click landed on another alarm, because the first had moved its row to the end. Rows now keep their order. An alarm about an event
still disappears when acknowledged, so a click within 700 ms of the last is ignored too.

## Protection state

The table cannot say whether a loss would be detected, and must not depend on it: a detector that the controllers cannot hear may still reach
the substations. So the table stays armed, and each reader combines it with the heartbeats. The import limit, what-if, the matrix, the metrics and
IEC 104 call the same two functions.

## A second look, as an operator

Someone who had not written this code played faults on a cluster of 24 substations. Each wrong answer was a rule that had been
applied to one reader or one fault, and not to its siblings:

| fault | wrong answer | rule now |
| --- | --- | --- |
| An inhibit was released after a restoration | The feeder closed, with no command, for up to 2 minutes | A restoration omits every feeder that was inhibited at any time since its order. |
| Two substations got no events | The matrix said unprotected, but what-if said secure and the import limit stayed at 572 MW | Both leave out the unreachable targets. |
| A pole had no detectors | Its bipole was `verified`, and the status bar said only "Armed" | A group has its worst member's state, and the status counts the states. |
| One end of a line had no detectors | `rasctl test` passed | It fails. |
| The first controller was cut off | `rasctl alarms list` showed its 13 false alarms with no label | Every read prefers a controller with a quorum. |
| Eight of 11 commanded breakers were jammed | 11 feeders shown as shed | A target counts once it has opened, or if its substation is silent. |
| 10% of the meters spiked | A test of a 207 MW entry reported 355 MW | The substation believes a tripled load only after 400 ms. The local default uses the same value. |
| None | What-if of an open interconnector: 54.9 Hz, "verified" | An open element sheds nothing. |
| None | 1,872 path probes counted as malformed datagrams | Controllers ignore probes. |

## table_outdated

Every restoration raised it as a major alarm for about 3 s. An on-delay would hide a warning that is true, and that excuses an insecure
grid in the audit. So it is published at once as a *notice*, which needs no acknowledgement, and becomes a new major alarm if it outlasts a
table's life. The time is that of the condition, so the 10 s hold of an intermittent alarm does not escalate it.

## A wrong sign

| option | why not, or why |
| --- | --- |
| Compare the sign with the model's | A feeder with solar generation really does export. |
| Balance the whole grid | The losses are unknown, and exceed most feeders. |
| `flow_mismatch` | Its threshold is a share of a branch's rating, and it points at the model. |
| Balance each substation | Chosen. Both ends of each branch are metered, so the sum has no losses. |

The tolerance of 1% of the summed magnitudes hides a feeder under about 1% of its substation's throughput. The model's sign only chooses among the
points whose inversion would balance the sum. The value is not corrected: a missing bay can give the same residual.
