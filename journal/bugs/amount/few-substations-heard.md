# With a fifth of the substations left, the table kept arming the dead ones

**Found by** a fault campaign, after which only an alarm had been added.

**How it showed.** In the simulator, with 80% of 60 substations killed, a loss shed 49 of 525 MW, and the frequency fell to 47.5 Hz.

**Cause.** No table was computed below 25% of the substations. That dated from when a table armed no silent substation, whereas
it now arms them last, which is right whether they are dead or only cut off from the controllers.

**Fix.** Tables continue down to 10%. The same loss, 3.5 to 24 s after the kill, shed 483 to 491 MW and held 48.97 Hz. With the
substations cut off instead, it shed 522 to 525 MW. Below 10% the measurements are too few, and the default takes over.

**Cost.** While 75 to 90% of the substations are cut off, the shed takes the ones that are heard first, whatever their priority.

**Test.** `ShedBounds.LastFifthOfTheSubstationsCoversALoss`.
