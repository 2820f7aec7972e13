# Traces for the incident report

## Problem

The history had every command, and no measurement. After a shed, nobody could see how far the frequency had fallen, or whether a line had stayed within its rating. It also had no close, so the energy
not supplied could not be computed: the ledger keeps only each feeder's latest opening.

A trace must be the same on every controller, survive the leader's death in the middle of the incident, have a bounded size, and delay no table or trip.

## Where the traces live

| option | result |
| --- | --- |
| Each controller writes its own file | Simple, but five controllers give five reports, and a replaced one has none. |
| The field nodes record | They have the best samples, and the traffic would follow the event, when the links are busiest. The EMS's points have no node. |
| One log entry when the incident ends | The nadir is lost if all controllers stop within those 30 s, and a storm's entry has no bound. |
| Telemetry in the log all the time | 120,000 samples a second at the target size. |
| **Segments of 5 s, in the log, around each stored operation** | Kept. |

The first four were rejected by reasoning, and not built.

Every controller keeps two minutes of frames in memory. The leader commits each interval that a stored event or trip needs and the history lacks. Intervals are multiples of 5 s since the epoch, and the first segment
of an interval stays. So a new leader needs no handover, and a repeated proposal is harmless. It proposes one segment in 500 ms at most, so a backlog never stands before a table.

A follower does not offer its own measurements. A leader that has just restarted therefore leaves a gap that a follower could have filled. That needs a new peer message, for a case in which the restarted controller wins the election.

## Which channels

A grid has up to 16,000 branches, and the ones that matter are known only afterwards. So a frame has all of them, and a segment keeps at most 96. It is built 3 s after its end, and its channels are
chosen from those 3 s too, so that a branch has its value from before the loss. It inherits the previous segment's channels.

My first rule took the 12 most loaded of the branches that had changed by 3% of their rating. On the first real run, the report's table had predictions with no measurement beside them: a good shed holds a branch where
it was. The four most loaded are now always taken. On case2869pegase with four lost lines, a branch that the model put at 111% with no shed still lacked its earlier value, so I raised the 12 to 24.

The screening believes a jump only after 400 ms. A trace takes the suspect value, or every step would appear a frame late.

## Cost

`incident-benchmark`, on a busy host, in CPU ms. The recorder's times are with empty caches. These runs had 12 changed branches.

| | 60 substations | case2869pegase: 2,518 substations, 12,000 feeders |
| --- | --- | --- |
| A frame, twice a second, on the thread that reports | 0.04 | 0.79 |
| A segment, once in 5 s of an incident | 0.05 | 0.86 |
| Four events: the trace in the log; its largest segment | 12.7 kB; 3.1 kB | 22.6 kB; 11.4 kB |

The largest segment is the one with the breakers' openings. It is a twenty-fifth of a live table of that grid. I had planned a worker thread for the selection, and dropped it on these numbers.

## The end of an outage

| option | result |
| --- | --- |
| The restoration's record | It has the time of the decision, and steps follow for minutes. It misses a crew's close and the over-frequency reclose. Kept only for release 0.2's trips. |
| Record every measured switching | Routine switching and a chattering contact would evict the closes that matter. |
| **Keep what the ledger already commits** | Kept. Applying `RecordClosedFeeders` appends a closing, with no new command. The trace refines the time where it has the close. |

A trip with no stored close must not take the close of the feeder's next trip, which could be months later. Its end is `unknown`, and it adds no energy.

In the simulator, with two episodes, a dead leader and a stepped restoration, the energy is within 2% of the plant's own records, and each close within 1.5 s.

## An incident is more than an episode

An episode ends with its table, so a cascade over five seconds has two or three. The stages and the loops name no event at all. The report therefore joins everything with no gap of 30 s. That is derived on each read,
and not stored: a late report can join two incidents.

## The prediction

It is computed on each read from the stored table, so it costs the controller nothing during the incident, and release 0.2's events have one. On real processes, before the change below, the measured and the predicted nadir differed by at most 0.005 Hz
in three runs at each of 60 and 1,200 substations. **That shows that the recording works, not that the model is right:** the test bed uses the same equations.

Two of my expectations were wrong. I took a difference of 0.023 Hz from the test bed's nadir for an error of the trace; the test bed's figure includes a forecast without generation control, and its samples agreed to 0.001 Hz.
And the test bed's feeder processes report the contact when they receive the command, so their opening times are about 0.1 ms. The deterministic simulator gives 50 ms.

A test on RTS-GMLC, where the reserve is small, found the prediction too high from 5 s on: 59.151 Hz against a measured 59.008. Generation control removed the deficit while the governors kept their whole
range, so the reserve was counted twice. It now moves the units' outputs, and the governors' limits follow. In the simulator with no drift, that loss has its nadir at 59.120 Hz, and the prediction went from 59.180 to 59.124. With the default drift the nadir was 59.155, and the prediction went from 59.170 to 59.088. My own cases had not shown it, because their nadir comes after 3 s.

In monitor-only mode the frequency falls through the stages, so a sum of all blocked trips would exceed what the scheme opens in service. The report keeps the entries apart from the stages and the loop.

## The worst gap in the timings

Each new route took at most 40 ms on the large grid. But the report listed every breaker, and the console reads it every 2 s. For a storm of 125 events and 100,000 trips, `api-benchmark` gave 874 ms and 16.5 MB.
The sums by substation and the quantiles of the times are now computed by the controller, and the list has only failures and units unless `operations=all` is given: 78 ms and 84 kB.

## Export and plots

COMTRADE is written as the 1999 revision in ASCII, with one rate. The API returns both files in one answer, since two requests could straddle a commit.
Debian and conda-forge have no reader. I checked the export with python-comtrade 0.3.5, from its author's repository: every analogue value, missing values, the trigger time and the first status channel.
`tests/operator/test_incidents.py` repeats that where the module is installed, and skips it elsewhere.

uPlot is smaller than Chart.js (200 kB), but Debian does not package it, and the product builds from Debian's packages.

A model has no coordinates, so the map is a sparse stress layout of the branch graph: 38 ms for 2,518 substations, once for each model.
