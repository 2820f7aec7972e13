# Detectors report the power that was lost

## The problem

A detector reported a supply's whole power once a fifth had gone. In a slow run-down that made a surplus, the over-frequency reclose undid the shed, and the
controller had to infer what to shed again. Eight known issues came from that sequence, or from the 10 s limit that kept a stuck loss signal from causing it.
A supply that returned and tripped again was shed for twice, and one that carried more than its table was shed for too little.

On 100 seeds of the `disturbed` mix, 72 had a violation and 20 of 780 episodes were insecure.

## The design

A supply's events are steps from one level to the next; [the signed balance](signed-balance.md) has the rule that consumes them. `SupplySteps` keeps the stated level
near the measured output, and [the manual](../docs/reference/detection.md#run-downs-and-returns) has its thresholds. The relay channel lost its run-down vote, its
10 s limit and its tracking of a settling supply.

| decision | alternative | why |
| --- | --- | --- |
| Extrapolate by 1 s only after two falling scans | Always, as the one-bus model did | One pole's block is a step of 50% in one scan, and would have been the whole supply. |
| A forecast of 0 is an opening | A last partial step | Partial steps must be over 1 s apart, and an opening need not wait. A run-down of 0.5 s would else be short for a second. |
| Continue from the preferred report | From the detector's own | A detector whose step lost, or whose value froze, would state a level that no node holds. |
| The witness is the partner, bounded by the meter | The meter alone | The meter is about as old as the table. The partner alone would let one wrong scale in both mappings multiply a shed. |

Run-downs of the largest import (213 MW) on the 20-substation grid, one run each:

| duration | 0.5 s | 1 s | 2 s | 8 s | 30 s | 60 s |
| --- | --- | --- | --- | --- | --- | --- |
| Nadir, Hz | 49.19 | 49.21 | 49.56 | 49.54 | 49.46 | 49.37 |
| Peak, Hz | 50.00 | 50.00 | 50.16 | 50.00 | 50.53 | 50.58 |
| Shed, MW | 174 | 174 | 193 | 208 | 234 | 207 |

None recloses a feeder. The 30 s case first shed 289 MW and peaked at 51.22 Hz: the controller still counted the remaining output as a coming deficit, so no table had headroom.

## Returns: the wrong guess

I first reported every return within 7 s. But a return is a surplus only if nothing makes room for it, and the test bed's restoration, like a dispatcher, does.

| 40 seeds each | no returns | every return | only with a surplus |
| --- | --- | --- | --- |
| `broad`: events | 1,653 | 2,726 | 1,691 |
| `broad`: insecure of 656 episodes | 42 | 49 | 43 |
| `focused`: events | | 2,535 | 1,620 |
| `focused`: seeds with a violation | | 7 | 2 |

The first column is from before the signed balance too. A reported return cancelled the next real loss. No time window separates the cases, since restorations come after 0.7 to 3.1 s.
The substations measure the frequency, but each deciding for itself would break the single entry. So the detector asks the controllers for it (`SurplusWatch`).

Two more attempts failed. Watching only once the value was steady decided too late for a second trip 1 s after the return, so the watch starts with the power element, and
takes dated readings. Reporting a ramp's return in several steps let a table cover only the first, and the second trip then shed 268 MW for 218.

The answer first came from the meter at the detector's site. A second trip 1 s after the return then failed in 1 of 12 seeds, and in all of them at 0.7 s. I blamed that meter's
four scans a second, but the latest scans of 24 meters gained under 0.1 s. The rest was the spike filter, which withholds a jump of the frequency for 500 ms. The median of
three meters needs no such filter. With both changes all 12 seeds pass from 0.6 s.

## Other failures

- The history matched copies of an event by their signed time, and so dropped an opening that came 83 ms after a partial step.
- With one relay falsely tripped, a scan of a sudden loss's decay was a second vote for a run-down: 63 MW for 42. A signal must now be 100 ms old.
- Deferring a line's vanished power, in place of dropping it, reported a radial line after its own infeed's trip. The table's radial lines explained that,
  but not two parallel lines behind an infeed. Telling a consequence from a second loss needs the topology, which a detector lacks, so the power is dropped again.
- The end of one series lowered the starting power of the next run-down, if that had just begun: 84 MW for 111.

On the same 100 `disturbed` seeds, 2 of 780 episodes are now insecure, both from the return of a whole supply after its shed (51.63 and 51.70 Hz). None is under 48.92 Hz.

## The test bed

The ground truth of a run-down was the instant at which the relays showed a fifth gone: a copy of the detector's rule, which disagreed with it by one scan. It is now the
physical ramp. Each reported step takes its time from the scheme, and the audit requires the stated level to be the true output of within 1.5 s, to 10%.

## Inputs

| case | the missing fact | now | without that input |
| --- | --- | --- | --- |
| A fault of 1 s, or a real fall just before a trip | The voltage | The power from before the dip, or else the present one | The two give the same readings, and 750 ms divides them |
| A loss in a LAN outage | The position's timestamp | Its true date | The middle of the missed states |
| A dip in one slow scan | The scan interval | Measured; the vote waits for a second scan | 500 ms is assumed until the value has changed twice |
| Stuck relays recover | The meter | With the third relay, it dates the loss back | A second shed: one relay's false trip and a real loss look the same |
| A frozen detector | A third source | The value that changes twice wins | One change is ambiguous: a sudden wrong scale gives the same readings |

The voltage is not in the standard data set by default, because equipment that was commissioned with five members would become invalid. Vanished power still waits 300 ms:
until a fault has had time to clear, it reads like one.
