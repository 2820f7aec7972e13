# IEC 104 masters missed, repeated and misdated trips

**Found by** independent testers of the field interfaces and of the clients (models). Every repeated trip of a feeder had the time of its previous
one (51 of 51). A controller that was cut off across an event and its restoration sent neither, and a restarted one sent acknowledged trips again.
The targets of a dead substation read as shed, and the feeders that a silent one had tripped read as closed with good quality.

**Cause.** Changes were the differences between sampled sets of shed feeders. A feeder entered that set before its trip was stored, so its time was
looked up too early, and then cached.

**Fix.** `FeederPoints` follows the records: each confirmed or stored trip is one change with its command's time. A change that is no operation, such
as one of quality or the state after a start, has no time tag. All feeders of a silent substation are not topical.

**Cost.** Masters now also get spontaneous `M_SP_NA_1`. The time of a restoration is still that at which the controller learned of it.

**Tests.** `SchemePointsTest`, from `ARepeatedTripWaitsForItsOwnTime` to `AnOpeningWithNoRecordIsSentLate`.
