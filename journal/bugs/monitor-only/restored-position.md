# After a restore from a backup, the scheme showed the wrong position

**Found by** an independent tester (a model).

**How it showed.** With a backup from an upgrade's trial, a blocked scheme was shown as armed, and could not be released. With a pilot's backup and half of the substations down, a live one was shown as blocked, and its event was stored so.

**Cause.** The recovery did nothing below the switch's format level, and needs a majority of all substations. The headline and the event used the committed position alone.

**Fix.** The majority's position proves that the upgrade had finished, so the leader finishes it again. The headline of `rasctl` says when the position is unconfirmed, and [the outcomes decide](blocked-shed-replaced.md) an event's flag.

**Rejected.** A majority of the substations that are heard. After a start, that can be one stolen key. So with half of them silent the position stays wrong, and nothing is made up: `LostPositionIsRecoveredWhileHalfOfTheSubstationsAreSilent` is expected to fail.

**Test.** `FormatLevels.RisesDespiteAHoldIfMostSubstationsHoldALaterSwitchPosition`, `SwitchedOutputs.LossThatOpensFeedersIsNotStoredAsMonitorOnly`.
