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

## Not checked

- In an episode with mixed versions, a side that trips nothing cannot be told from one whose version
  selected nothing there.
- Make-up is checked by its total and by the resulting flows, not against a second implementation.
- Over-frequency after a large default shed is plotted, but no promise limits it.
