# A silent detector caused a mix of versions

**Found by** a review of the documented limits (a model), and reproduced in the simulator. A detector is cut off from the controllers and fetches tables from
other detectors. It misses one, and its partner dies after acknowledging that one. Its event and another site's, 3 ms apart, opened feeders on two versions in 3 of 6 seeds.

**Cause.** The leader settled the table without the silent detector, so the other site's event was not held. The silent one still named its older table.

**Fix.** A table's header lists the silent detectors whose partners are heard. A listed detector names no table whose successor is due, as after a restart.
The leader passes over a detector only once every table that does not list it has expired.

| option | why not |
| --- | --- |
| Never pass over a detector | One dead detector would hold every event for 85 ms until its repair. |
| Tell it in the settlement | A detector that fetches from its peers gets no settlement. |
| The detector infers it from missing time replies | It cannot tell that from a whole site that is cut off, for which the older table is the safe choice. |

**Cost.** After a detector's loss, events are held for up to 15 s, not 10 s. A leader knows only what it would have listed itself, not what its predecessor did.

**Tests.** `Delivery.UnheardDetectorWhosePartnerDiesCausesNoMixOfVersions` failed without it. Across a partition, a substation cannot learn of the earlier event
before the deadline: `KnownBug.EventsOnTwoSidesOfAPartitionUseOneVersion`.
