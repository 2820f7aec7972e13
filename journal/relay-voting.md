# Detecting a loss from real relays

## The problem

The first detector wanted one message with an open contact, at most 0.5 MW and a higher operation
count. The event's ID was that count, and its time the relay's. The simulated relay did exactly that,
so every test passed. Mock relays that follow their manuals (an analogue scan every 250 ms behind a
deadband, their own counters and clocks) gave these results against the real daemons. The loss needs
125 MW.

| case | before | one relay, same mapping file | three relays |
| --- | --- | --- | --- |
| breaker test with no power | 125 MW | 0 | 0 |
| A and B on relays whose counters differ | 275 MW | 125 | 125 |
| failed reclose after 500 ms | 275 MW | 125 | 125 |
| the value follows the contact by 250 ms | at 253 ms | at 1 ms | at 2 ms |
| 1.2 MW left inside the deadband | 0 MW | 125 | 125 |
| relay clock 37 s slow | 0 MW | 125 | 125 |
| one false message to one detector | a shed, and the next loss ignored | 125 MW, and the next loss sheds | 0, and the next loss sheds |
| the link stops with its breaker closed; no signal is wired | 0 MW | 0 | 125, at 458 ms |

## What counts as a relay's vote

- **Contact and analogue value** waits for the scan. It stays only as the slow path behind a stuck
  counter or power element.
- **Contact alone** trips on a loose wire. It counts only with a second relay, or if it is the only input.
- **Contact and a changed count** is the only fast pair in an old mapping file. A counter that follows
  a false contact defeats it, which the old rule caught by waiting for the value. With one relay the two
  cases are the same messages for 250 ms, so no rule has both. We chose the deadline. A site that
  prefers the wait removes `operation_count`.
- **Contact and power element** is the standard, and a picked-up element denies every other fast pair.

Each input keeps its own history, and a vote needs a *drop*. A design with one "carrying" state for the
relay had to combine the value and the element: by OR a stuck element kept the relay armed through a
breaker test, and by AND either stuck input disarmed it.

An element was first to count again after a full second of power. That misses a real loss in the second
after a return. 250 ms is longer than a failed reclose, and a detector still reports an element at most
once a second. A later cascade case showed that even 250 ms is wrong for a line that was idle until an
earlier loss loaded it. Behind a breaker that has long been closed, any power now counts.

## Vanished power

A far-end opening or a blocked link shows locally only as power that has gone. Three things look the
same: a blown VT fuse, a commutation failure or close fault, and the loss of another element in series.
So it is a backup: two relays, 300 ms, at least five pickups, and no other event within a second. An old
one-relay mapping does not get it, because one open test switch would shed.

Wrong guess: it was first on for generating units too. Two random simulator seeds then shed falsely,
0.3 to 0.4 s after a restoration whose returning import drove a unit to 0 MW. The simulator's dispatch
is instantaneous, but a unit's output does follow other events, and a link's does not. Units now need
a contact or a turbine-trip signal.

## Degrading

With two relays left, a false trip and a stuck relay give the same pair of readings. 1 of 2 sheds for the
first, and 2 of 2 misses the second. We chose 2 of 2: under-frequency stages stand behind a miss, and nothing
stands behind a false shed. A relay that has not been heard since the start still counts for 10 s;
otherwise the first one to speak would decide alone. The voter ages its inputs by kernel receive times,
so a paused detector does not see two relays as silent while it reads the third's queue.

Detectors are not voted. That would need two reports at each substation, so the later of two paths, and
a site with one detector down could not trip.

## Time and number

The detection time is that of the message that completes the vote. Dating it back to the first relay
would use up the 5 ms margin that the hold has over the network. The price is that a held event ends
later: 90.5 ms at worst from the first relay, in 50 events at rated size.

A detector that has just started cannot count, so it takes the seconds since 2020. Trusting any table
that it can fetch would agree with its twin more often, but reuses a number if the controllers are down.
What remains: a detector that starts with a wrong clock and reports before any round trip. In 60 random
seeds (2,368 events) that gave one double event, with a clock exactly 1 s fast.

The test bed cannot predict such a number. It counts trips, and relabels its records after the run by
contingency and time.

## The lost power

A scan can catch the decaying power, so a smaller reading from the last 100 ms before the first binary
input dropped yields to the one before it. Three wrong versions, all found by comparing each report with
the true flow: a window of 800 ms took the flow from before a real step; a failed relay's 0 entered the
median; and the slowest relay, whose inputs had not dropped yet, always gave its older reading.
2 of 60,000 losses still have a value that is over two pickups off. The campaign steps the flow as
little as 300 ms before a loss, which probably explains them; that was not confirmed.

Comparing relays' values without regard to their scan times raised a false `detection_lost` for 0.9 s on two
lines during a restoration. Two values that are both changing are no longer compared.

## Both ends

A transfer trip to one site needs no further detectors, but adds the channel's delay and leaves one site
as a single point of failure. It is supported as `loss_signal`. The default is a site at each end.
At rated size, three alternating runs each, on a 32-core host with a load average of 75 to 150:

| | one end | both ends, three relays |
| --- | --- | --- |
| detectors | about 190 | about 430 |
| their CPU, cores | 0.65 to 0.79 | 2.12 to 2.24 |
| their memory, GB | 0.9 | 2.3 to 2.5 |
| simulated relays, cores | 0.01 | 0.24 |

Median overhead of the line losses that were not held, in three more pairs at a load average of 130 to 250:
1.56, 1.14 and 1.33 ms before (14, 5 and 15 events), and 0.94 ms after (21 events). The other two runs of
the new code had no such event, nor had a repeat, in which the starved controllers pushed 11 of 17 tables late.
Those runs differ in much more than detection, and say nothing about a quiet host.
