# An audit that cannot be passed by doing nothing

## Problem

The promises have exceptions: unreachable targets, default trips, partitions between events, packet
loss beyond any number of repeats. Each exception is also a way for a broken system to pass.

## Decisions

**Ground truth drives every loop.** The audit iterates over the relays' detections and the recomputed
targets, never over what the controllers recorded. An empty history or an empty report file is then
one violation for each event or target. Missing ground truth fails the run as well.

**Each exception needs evidence and is counted.** A shortfall is excused only if a target did stay
closed *and* an alarm said so. An alarm alone, or a partition alone, excuses nothing.

**Loss envelope.**

| option | problem |
| --- | --- |
| A fixed limit, such as 20% with no bursts | Above it every miss is excused, even all 800. Below it, one detector on one plane has 3 copies, not 12, and honest runs fail. |
| Ask the emulator which copies it dropped | Exact, but a detector that sent a single copy would be excused too. |
| **Expected misses from the loss rate and the live paths, with a Poisson bound** | Chosen. It tolerates none at rated loss, and a few, never all, beyond. |

## What was wrong at first

- An episode with mixed versions excused every missed deadline in it. Now a substation that tripped
  on the episode's version is held to that entry, and trips on another version must be on time.
- A controller that no detector reached was not checked at all, although it must report once a
  confirmation arrives.
- One `0.json` cannot explain a run in which settings replace the local default. The runner keeps
  each, and the audit accepts a default trip that any of them selects. That is weaker than knowing
  which one the substation held, which no record says.

## Exceptions against the promises' own text

A second review asked of each exception whether the promises' stated limits allow it, and whether its
evidence concerns the episode at all.

| exception as it was | what it could hide | now |
| --- | --- | --- |
| Any partition waived one version. | Detectors that miss a push because they are cut from the controllers: the very case that the hold is for. The loss clause also counted the paths to controller 0, so isolating that controller waived it too. | Only a partition of an event's own paths. |
| Close events in two episodes needed no alarm. | A silent double count. | They need `mixed_versions`. |
| Any `shed_incomplete` within 12 s excused any shortfall. | A controller that alarms instead of making up; another episode's alarm. | The episode's own alarm, no more than the closed targets' MW, and not for jammed breakers if make-up was possible. |
| An episode on version 0 was outside P5. | A default that opens half of its entry. | A shortfall needs the targets open, or the make-up exception. |
| An extra feeder of a combined entry could be missing. | A substation that never fetches the version. | Late only. |
| A controller without the version was excused for good. | One that is cut from its peers and never fetches from the detectors. | Only for 2 s after the detectors reach it again. |
| A controller had 2 s to start. | A slow recovery path. | 1 s. |
| A trip on a version that was not archived was not checked. | A false trip. | Removed. |
| An event that reached no substation excused an insecure grid. | A run that killed all detectors, tripped and fell to 48.4 Hz had exit status 0. | Only after `detector_site_lost`. |

The last was a choice among three. Always passing calls a collapse "every promise held". Always failing
makes under-frequency shedding, the designed answer, impossible to show in a passing run. P8 asks that
the scheme say so beforehand, so the alarm decides. `degraded/underfrequency.toml` now trips after the
alarm, and a test keeps the earlier timing and expects status 1.

Two proposals for `table_outdated` were refused: accepting an alarm that comes up to 500 ms after the
event, which is not beforehand, and excusing P5 after a load step. Such runs fail.

Wrong guesses: I took the default's entry to list minimum loads, and failed a correct light-load run
(608 of 809 MW); it lists nominal ones. I also took an alarm's subject to be part of its name, as the
audit's tests had it. No real record had that form, so the clearing of one subject had cleared all.

## Stalls of the host

The cluster tests accepted every late trip and report, with no evidence. They also turned any failure
outside P1, P4 and P7 into a skip if the emulator had been 250 ms late at any time in the run. A daemon
that always answered in 120 ms would have passed, and a false trip could be skipped.

| option | problem |
| --- | --- |
| Fail on every late result | Stalls of 30 to 400 ms are normal on a shared host. |
| Use the emulator's lateness | It misses a stall of a controller or a client, and has no time, so it cannot be matched to an event. |
| Run a failed test again | It hides every rare fault. |
| **A sleeping thread on each core, and stalls matched to each violation** | Chosen. The runner decides once, as exit status 3, and the tests fail on status 1. |

With a load average of about 100 on 32 cores, 124 of the suite's tests ran without real-time priority,
48 of them confined to two cores, and none failed. Three were skipped, for stalls
of 325 to 400 ms.

The probe is generous on a busy host, where some core is nearly always stalled. It also sees the
cluster's own bursts: two rated runs with reports at 153 and 155 ms had almost every core blocked from
115 ms after the event. So status 3 is not a pass, and the campaigns count it as a failure.

At first no stall could explain a trip. Then a stall of 0.9 s made the simulated equipment report 529 open
breakers as closed, and the controllers made up for 20 of them, as they must on that evidence.

## Not checked

- In an episode with mixed versions, a side that trips nothing cannot be told from one whose version
  selected nothing there.
- Make-up is checked by its total and by the resulting flows, not against a second implementation.
- Over-frequency after a large default shed is plotted, but no promise limits it.
