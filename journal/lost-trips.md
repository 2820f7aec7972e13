# Trips that never reached the history

## Problem

One overloaded run at the growth size had 8 trips that operated and were not in the final history, and an
earlier one had 12 violations of P7. The records of both were gone. The simulator had never shown it,
because it checked only that *acknowledged* items survive.

## Reading the path

| step | can it lose a trip? |
| --- | --- |
| One pending record for each breaker | **Yes.** A second command before the position arrived replaced it. |
| A close command | **Yes.** It cleared the record, and the WAN is read before the station LAN. |
| An opening and a reclose between two timers | **Yes.** Only the last position was looked at. |
| The limit of four records for a target | **Yes.** A fifth was acknowledged and not stored, even the opening. |
| The substation's queue of 4,096 items | It drops the oldest, but nothing recloses without a controller, so it does not fill. |
| 128 trips in a retry, newest first | Older ones wait. They starve only behind events that are never believed. |
| 16 waiting confirmations for a sender, 10 s of waiting, 8,192 trips in a batch, a full log | No. The sender repeats. |
| A confirmation for a closed or forgotten episode | No. The event is taken from the history again. |
| The end of a run | The runner waits 8 s, which is four retries. |
| Death before the journal's write | Targets are inferred. Other trips are lost: the trip path has no disk. |

The bounded queues were the first guess, because of the overload. None of them loses anything.

## Reproduction

A new simulator rule requires every operation to be in the settled history. It failed at once: 2 of
94,547 trips in 600 focused seeds. In seed 20 a make-up and an under-frequency stage commanded one feeder
5 ms apart. Only the second command was confirmed, and its record also told the ledger that no trip had
to be inferred. An overload fits this: late trips lower the frequency, and late positions widen the
window. That it was the cause of those two runs is an inference.

## Which command gets the record

| option | problem |
| --- | --- |
| The last | The fault above. |
| The first | A later command replaces it on the LAN, so it may never have arrived. |
| **Each one that is not shown to have failed** | Chosen. One opening can have two records. An episode's MW counts a feeder once. |

The same seeds, 400 of each mix, then had no violation.

## A trip that did not happen

The opposite fault: with no leader, nobody recorded that a missed target was closed. A later event opened
it, and the next leader inferred a trip for the old event. Followers now keep what they have seen closed,
and nothing is inferred within 1.5 s of an event, whose own confirmations come first.
