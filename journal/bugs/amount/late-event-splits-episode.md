# A late event revised only part of a final episode

**Found** by a developer (a model), in the first new `broad` seed that it ran after records had become final. The previous release passes that seed.

**Symptom.** A paused detector reported a loss 13 s late. Of two stored events that were 0.3 ms apart, the first moved into the late
event's episode, and the second stayed behind alone, with an entry that the table does not give it.

**Cause.** Each event decided by itself whether its final entry could change. It may only grow, and with one more event the storm
budget withheld the last event's relief.

**Fix.** `assign_episodes` revises an episode whole or not at all. If it cannot, the late event forms an episode of its own.

The first attempt left two of 300 further seeds failing. A first event could still move to another version alone, and a later event
could join an episode that lacked the late one. Now any refusal keeps the episode, and such a later event starts one that carries them all.

**Cost.** One more pass over the recent events for each such episode.

**Tests.** `ReplicatedState.LateEventRevisesAFinalEpisodeWholeOrNotAtAll` and the two tests after it.
