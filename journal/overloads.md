# Overloads: storms and starved nodes

## Problem

An overload may cost time, but no answer and no quorum. Testers had broken that with single scripts, and no random scenario had a starved node or more than twelve losses.

## Two instruments

| instrument | finds | cannot find |
| --- | --- | --- |
| `ras-simulate --mix overload`: nodes of every role stall and run in turn, computations take up to 200 times as long, and storms have up to 100 losses | Wrong answers at the edges of timeouts | A load that feeds itself, since messages cost no time there |
| `benchmarks/overload_recovery.py`, on real processes | Such loads | Whether the scheme or the one host is the limit |

The audit had to evaluate each prefix of a storm once, and no longer for each later loss, before it could judge 100 losses.

## Random scenarios

Seeds 1 to 200, on commit cfe6e0c0 with paced statements: 2,619 episodes, 12,289 events and 52,429 openings. No breaker opened twice, no acknowledged item was lost, no versions were mixed and no status was false.
Four seeds had a violation. Seed 110 was [a bug of the frequency loop](bugs/limits/loop-repeats-a-late-entry.md), and seed 128 [one of deferred notices](bugs/limits/second-report-is-deferred.md). The [leads](leads.md#seeds-of-the-overload-mix) have the others.
With nothing excused, 173 episodes were insecure: 161 overloaded, mostly in storms, and 14 under the first stage.

Seeds 201 to 400, after the first of those fixes, had two seeds with a violation, and 170 of 2,691 episodes were insecure.

## Real processes at rated size

One host with 32 cores and nothing else, seeds 1 to 3. The scheme is back once its tables are regular and no field node is degraded. The benchmark stops counting at 10 s.
These runs were on commit 1a677da1, with paced statements and the fix of the frequency loop. [A later build was worse](#the-storm-on-a-later-build).

| overload | seconds until it was back | a loss 10 s after the end | violations other than lateness |
| --- | --- | --- | --- |
| Controllers starved for 20 s | 1.8, 1.8, 1.8 | On a live table | None |
| The same, with the leader killed | 1.8, 1.1, 1.1 | On a live table | None |
| 100 line losses in 2 s | **over 10**, 9.0, 8.4 | Once on the local default | **Two trips missing from the history, in two runs** |
| The same, with the leader killed | 9.8, **over 10**, 9.8 | Once on the local default | **One and two trips missing, in two runs** |

Each starvation had no table for 18 s. Of the storms, one had nine late trips, and two lacked the overload alarm of their last loss in time.

**The storm's time is the host's.** No controller's cycle took over 0.5 s, and the controllers used under a tenth of the processor. But 1,638 field nodes and the emulator share the host,
and each node checks each loss. They kept all cores busy for about 8 s: in one run the substations took 105 s of CPU, the detectors 78 s and the emulator 55 s. That is 90 ms for a substation, which a host of its own would not notice.
The emulator also carries consensus, so no table was committed until its queues had drained. The first was pushed 1.3 to 1.9 s after the election.

**The missing trips are probably the test bed's.** Each belonged to a loss 0.44 s into the storm, when the simulated breakers' processes lose the processor. One that is preempted between reading a position and sending it
later sends `closed`, and then obeys the waiting command as of its arrival. The substation has by then seen a closed breaker over 1 s after the command's life, so it rightly takes the opening for an uncommanded one.
Delaying one `sendmmsg` of those processes by 3 s with `strace` gives the same violation on a small grid, and 0.9 s does not. That shows the mechanism, and not that these runs had it.

## The storm on a later build

The same six storms ran on commit cf07ac0c, on another host of that size. **None was back within 10 s,** so the goal is missed.

| seed | first table after the storm's end, s: plain; leader killed | trips missing from the history |
| --- | --- | --- |
| 1 | 11.3; 11.3 | 0; 20 |
| 2 | 12.1; 13.8 | 0; 0 |
| 3 | 14.7; 13.7 | 145; 30 |

The earlier build pushed that table after 8.0 to 13.0 s. The loss at 10 s fell on the local default in every run. No command was repeated, and no status was false.
The emulator delivered 11 million protection datagrams up to 1.4 s late, and 3 million control datagrams up to 7.3 s late.

Five of the six missing trips that were printed belong to the loss at 10 s. The controllers reported them as tripped, but had acknowledged none when the run ended, 13 s later. The stalled breaker above does not explain a
confirmation that arrives and is not stored, and it is not known whether the reports came from confirmations or from telemetry. Nor is it known whether those trips were lost or still queued. The records were not kept.

The difference between the builds has no measured cause. These are the candidates, and each needs alternate runs on one host:

- The later build has no pacing of statements. A controller holds at most 16 unstored confirmations of a sender, and a storm's statements can fill those. [The comparison](#the-storm-with-and-without-pacing) does not support this.
- Its coordinators [finish their first round of polls](bugs/limits/lone-detector-finds-no-roster.md), which adds about half to them.
- The hosts differed, and the builds differ by other changes to the field and the tables.

## The storm with and without pacing

Commit 27656fc5 ran alternately with and without the change of fe17e138, on one host with 32 cores. **The pacing showed no gain, and none of the ten storms was back within 10 s.**
The scenario ran for 20 s after the loss at 10 s, in place of 5 s, so that queued trips could arrive. Two storms were skipped for lack of time.

| seed | pacing | first table after the storm's end, s: plain; leader killed | trips missing from the history | steal, CPU s |
| --- | --- | --- | --- | --- |
| 1 | No | 9.8; not run | 2; not run | 2.6; not run |
| 1 | Yes | 16.0; 14.4 | 0; 24 | 3.3; 2.8 |
| 2 | No | 13.0; 12.0 | 0; 0 | 2.0; 0.8 |
| 2 | Yes | 12.0; 14.3 | 0; 37 | 0.6; 0.6 |
| 3 | No | 16.9; 1.1, and the next at 10.8 | 0; 42 | 0.6; 3.7 |
| 3 | Yes | 13.8; not run | 53; not run | 16.8; not run |

The loss at 10 s used the local default in every run. Five storms each cannot exclude a small effect. With the pacing, `broad` seed 44 still exceeds its entry: 373.7 MW for 343.6 MW.

**The missing trips appear to be lost, not queued.** They were still absent 28 s after that loss, and none had been acknowledged. In every run, the other trips had their first acknowledgement within 10.5 s of that loss.
Of the 158 missing trips, at least 153 were the local default's for that loss, and four belonged to losses about 0.4 s into the storm. The cause is not diagnosed, and the substations' queues were not inspected.

## The storm on another host

The same commit then ran on another idle host of 32 cores, where all six storms were back within 10 s and the later loss used a live table. So the result depends on the host's reserve.

| seed | recovery, s: plain; leader killed | trips missing from the history |
| --- | --- | --- |
| 1 | 2.5; 9.7 | 1; 0 |
| 2 | 2.8; 3.2 | 0; 0 |
| 3 | 9.7; 2.1 | 0; 0 |

The missing trip belonged to a loss 0.4 s into the storm, as four did above. The substation repeated its command until that expired, and reported `breaker_failed`, so no open position reached it in time.
The likely cause is the test bed: a starved feeder process handles its commands late, but dates them by their arrival. The substation then takes the late opening for an uncommanded one. That is inferred from this one record.
To confirm it, record when the feeder process really moves a breaker, and look for the missing trips among the uncommanded openings.

## What was tried

| change | result |
| --- | --- |
| [Fewer roster polls](bugs/limits/roster-polls-sustain-congestion.md) | Kept. They had sustained a congestion for minutes. |
| [Fewer time requests](bugs/limits/expired-notices-flood-time-requests.md) | Kept. Its gain was not measured by itself. |
| At least 250 ms between a substation's statements, commit fe17e138 | Taken back, because it moved `broad` seed 44 onto the known excess of a storm across two tables, and its gain had not been measured. [Alternate runs](#the-storm-with-and-without-pacing) then showed no gain. |
| A simulated breaker ignores a command if it has sent `closed` after that command's life | Not kept. The process cannot tell a stall before its sending from one after it, so breakers would fail that had not. |
