# A detector reports only a power that two sources support

## The problem

A report's power sizes the shed: always on the local default, and on a table whenever it is under `min_power_kw`. Every node acts on the
report that is released first. So one detector with `scale = 0.6` overrode its partner: 375 of 530 MW were shed, the frequency fell to
48.73 Hz, and nothing was alarmed, because the only check compared a detector with the meter at 50%.

The fix had to keep three things: either detector alone suffices, trips take at most 100 ms, and a supply that has really fallen is
shed for by what it carried.

## Options

Only the last was built. The others were rejected by the counterexample given.

| option | why not |
| --- | --- |
| Take the larger report | A scale of 1.5 then sheds 50% too much on the default. |
| Substations hold a report that differs from the table, and take the median of A, B and the table | A supply falls from 300 to 200 MW, and a detector with scale 1.5 reads 300: the median is wrong. The default has no table. Each real fall would wait 85 ms. |
| The table lists the detectors to distrust | It takes a persistence time and a table period, and needs a quorum. A restart just before the loss passes. |
| The site's substation sends its meter to the detectors | It works with no controller at all, but neither node's files name the other's points. Every deployment would need new files. |
| Compare the present values, and correct a report by their ratio | A report is not the present value: it looks back 750 ms, or to the start of a run-down. A fault within that time gives the wrong ratio. |
| **Each detector sends its partner what it would report now** | Chosen. |

Both reports are then right, so the event record, the entry rule, the history and substations of the previous release need no change.
The cost is one signed unicast datagram a second on each plane from each detector, and 7 a second from a site that disagrees.

The verdict is kept until the two values agree again. Deciding afresh at the loss fails in the second row's case, where the faulty value is the
one that is nearest to everything older.

## What went wrong

- The first version sent a changed standing only with the next periodic reading. For 2 s after both had started, each detector then took its partner
  for unverified, and followed its own wrong value. A changed standing is now sent at once.
- Both detectors write the same telemetry point. A low one lowers the table's `min_power_kw`, which would hide a real fall.
  A detector whose value would be replaced sends no sample.

## Limits

- The detector corrects itself. That covers a wrong input, not wrong software or a stolen key, which can also report a false loss.
- With no controller, a value that has frozen on one side during a real change looks the same as a jump on the other side. The frozen one wins.
- A detector whose partner has stopped, and which was never refuted, reports its own value.

`PowerChoice` already says when a value has no second source. Reports of the power that was really lost can use it to refuse more than the table's value.

## Tests

`WrongScaleTest` compares the shed with the same run at scale 1: five scales, both sides, table and default, and four onsets. `FaultyDetectorTest` varies the fault's age from
10 ms to 5 s, and adds a real fall.
