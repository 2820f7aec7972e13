# A detector's key can shed for other sites

**Found by** a review of the documented limits (a model). It is open, and no fix was built.

**How it showed.** In unit tests, a substation opens the feeders of another site's contingency that a notice lists as an earlier event, and
any feeder that the notice's bitmap names as a top-up.

**Cause.** Listed events and bitmaps carry only the signature of the notice's sender.

| option, on paper | problem |
| --- | --- |
| Carry each event's own signature | Sixteen signatures of 64 bytes and their records do not fit in a datagram. |
| Act on a listed event only once a second detector names it | An event opens only what it adds to the earlier ones. With one detector down, a substation that missed the first event would then shed too little for the second. The controllers would need the rule too, or their make-up sheds for the forged event. |
| Accept a bitmap only from two detectors | Either detector must suffice for a substation that lacks the table. |

Closing only the first path takes no power from a stolen key, since the bitmap remains.

**Tests,** both expected to fail: `SubstationTest.DetectorCannotListAnotherSitesContingencyAsAnEarlierEvent` and `DetectorCannotNameAnyFeederAsATopUp`.
