# A ramp through the power element's setting was a loss

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** An import fell by 1 MW/s through a setting of 20 MW. The event shed up to 26 MW.

**Cause.** The vote for vanished power believed the power element against a live value.

**Fix.** Under 20 pickups, the value must also halve. Above that the element alone decides, so that a large loss waits for no scan.

**Cost.** A small loss with no contact or signal waits for the scan, and a relay with a frozen value has no vote for it.

**Test.** `VanishedPowerTest.ARampThroughThePowerElementsSettingIsNoLoss`.
