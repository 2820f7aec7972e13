# One feeder's meter cancelled its substation's share

**Found by** an independent tester of the field's inputs (a model).

**How it showed.** On the local default, a 25 MW feeder read 3,276.7 MW for 2 s. Its substation then shed 0 MW of its share of 200.

**Cause.** A jump is believed after 400 ms, whatever its size. The share rounded down to no feeder.

**Fix.** The local default and the frequency loop count a feeder at its nominal load if it reads over 2.5 times that, which is the controllers' bound too.

**Cost.** A feeder that really carries more is counted too low. `ChoosesByMeasuredLoadAndPosition` had one at 3.25 times nominal, and now has a higher nominal load.

**Test.** `DefaultEngineTest.FeederWhoseMeterReadsAnImpossibleLoadCountsAsNominal`.
