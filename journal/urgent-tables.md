# Urgent tables within a second

## Problem

At rated size, an [urgent table](leases.md) was in force 0.94 s after a switching at the median, and 29 of 102 took over 1 s. The parts are:

| part | ms |
| --- | --- |
| The telemetry's path, and two comparisons | 130 to 280 |
| A scheduled computation that is in progress | 0 to 400 |
| The computation, and meanwhile the revocation of the lease | 200 to 300 |
| A falling frequency, which can be a loss at a silent site | 0, or about 650 from the snapshot |
| The activation lead | 500 |

## Options

| option | finding |
| --- | --- |
| Compute at the first comparison that differs | Not built. It saves 100 ms. But an event's telemetry can overtake its notice, and each such event would cancel a scheduled table and revoke the lease during its trips. |
| Compare every 50 ms | Not built. It saves 25 ms on average, and a comparison is already a tenth of a large grid's main thread. |
| A shorter fixed lead | The 500 ms are needed on 80 ms paths, and are too few on thin links. |
| **The lead that the last three tables needed** | Kept. The detectors' heartbeats state when each received a table. It saves up to 200 ms, and about 150 on the default network. |
| **Stop the scheduled computation, and revoke at once** | Kept. The urgent table replaces that one anyway. |
| **Wait for a falling frequency only until a silent site would show** | Kept. That is 385 ms after the snapshot. A later loss is open against this table. |

The lead affects no safety rule. A detector that lacks the table at its activation names the previous one, which stays a candidate until it is retired.
I measured the three together, and only the lead by itself, from the times of the pushes. [The figures](../docs/figures.md#trips-and-reports) have the result.

## A monitored loss starts no urgent table

The table in force holds that loss as an open event, and its entries for the pairs are the corrected singles at once. A new table within a second would add a change of version to the moment at which further losses are most likely.
The next scheduled table covers the loss, within 3.4 s.

## What was missed

With a change every 4 s on a quiet host, all 28 tables were in force within 0.92 s. The run that was to show this over 300 events had a busy hypervisor, and I had also packed its bursts 4.2 s apart to save time.
That was a mistake: the next loss then often comes before the urgent table has started, and none starts within 600 ms of an event. 24 of 68 took over 1 s, and I cannot say how many for which cause.
