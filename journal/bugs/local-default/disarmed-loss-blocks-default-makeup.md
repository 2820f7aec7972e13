# A disarmed loss blocked the default's make-up

**Found by** an independent tester of the fixes (a model). It was a regression of [the make-up's fixes](default-has-no-makeup.md).

**How it showed.** With 7 of 20 substations dead, a disarmed 12 MW import tripped 6 s before an armed one of 261 MW. No make-up
followed, and the frequency fell to 48.5 Hz.

**Cause.** Any loss that the settings limit, however small, disabled the frequency rule until 8 s after the last event.

**Fix.** The rule leaves only the slope that those losses can explain. When the next loss reaches the shares, the slope before it
bounds what is left of them. A cap that is reached still disables the rule until then, because a slope is too coarse to keep a cap.

**Cost.** After a disarmed loss that is smaller than the headroom, the make-up can shed a part of the headroom.

**Tests.** `DefaultMakeupTest.FallThatADisarmedLossCannotExplainIsMadeUp` and `DisarmedLossWhoseFallHasEndedLimitsNoMakeup`.
