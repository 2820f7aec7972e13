# A bad power quality hid a trip

**Found by** an independent tester of the field interfaces (a model), with mock devices.

**How it showed.** The bays marked the power of an open feeder as invalid. Their trips were stored as `breaker_failed`.

**Cause.** Every mapped quality invalidated the whole sample, with its position.

**Fix.** An open position needs only the quality that follows it in the data set.

**Test.** `SubscriberTest.AnOpenPositionNeedsOnlyItsOwnQuality`.
