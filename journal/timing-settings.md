# One set of timing settings

## The problem

The protocol's times were 142 constants that assumed an 80 ms network, a 50 ms breaker and telemetry
every second. On a 15 ms network a hold still took 85 ms, and with 4 s scans no substation was armed.

## Options

| option | outcome |
| --- | --- |
| Pass a timing object to every state machine. | About 150 uses in 60 files, many in free functions. It would allow two schemes in one process, which nothing needs. Not built. |
| Carry the settings in each table. | A node without a table needs them most. Not built. |
| **Values that are set once for each process.** | Chosen. The names stayed, and the compiler found every use in a constant expression. |

Timeouts that were tuned for the defaults grow in proportion to a slower network or scan, and never
shrink. Shrinking them would gain little, since no trip waits for them, and most also cover the host's
own delays. Only the hold follows a faster network.

A node with other settings raises an alarm and is not refused: during a rolling change, a substation
with the previous hold protects more than one that is shut out.

Proportion was wrong twice, as a run with 4 s scans showed. A substation counted as silent after 2.4 s,
because the 600 ms had assumed four messages a second. And 4 s of ordinary drift exceeded the 1% that
marks a load step, which discredited every meter that had not yet been scanned again.
