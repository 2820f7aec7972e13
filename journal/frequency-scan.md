# A slow frequency meter

## Problem

A meter that scans once a second crosses several stages in one step. Rules paced the stages by the estimated scan and rate of fall
([the bug](bugs/detection/slow-frequency-scan-trips-stages.md)). A steep fall still tripped all four where three were needed, and one wrong scan tripped a stage.
No rule can do better, because the samples are the same in both cases.

## Decision

The substation measures the scan and reports it. A slow one is alarmed, and arms no stage against a fast fall without a waiver. The pacing rules are deleted,
so a site with a waiver trips every stage that a scan crosses.

The difficulty is that a good meter with a deadband also publishes about once a second, and the stages are the last defence.

| option, compared by argument | why not |
| --- | --- |
| Arm only once a fast scan has been seen. | An injection test, which steps from one constant value to another, would trip nothing. So would a restart below a stage. |
| Disarm whenever the intervals are long and regular. | A slow, steady decline through a deadband gives exactly that. |
| Declare the scan in the node's file. | Nothing checks a declaration. |
| **Disarm a measured slow scan, except for a crossing by at most 0.1 Hz.** Two short intervals prove a fast one. | Chosen. With a deadband of up to 0.05 Hz, any fall either shows the fast scan or crosses by such a step. A small step is also harmless from a slow meter. |

The over-frequency reclose keeps using a slow meter. It needs two rising scans, and only undoes the substation's own trip.
