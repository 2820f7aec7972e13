# Two manual sheds that were called safe reached 51.7 Hz

**Found by** an independent tester of the history (a model).

**How it showed.** On frequency meters with a 500 ms filter, the second shed followed 0.8 s after the first.

**Cause.** A shed counted as visible in the frequency's trend after 150 ms.

**Fix.** The part of a manual shed that a 500 ms filter has not yet passed is added to the trend.

**Cost.** On fast meters, less is allowed for about 1.5 s after a manual shed. The sheds of events keep the old allowance, since a longer one would withhold relief in every storm.

**Test.** `CommandOutcomes.ManualShedsStopAtTheOverfrequencyLimitOnFilteredMeters`.
