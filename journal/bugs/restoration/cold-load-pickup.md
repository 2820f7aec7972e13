# A restoration's step allows nothing for cold-load pickup

**Found by** a developer (a model), who tested a limit that the manual states.

**How it showed.** On the simulated grid, 150 MW of shed load returned as twice that. The frequency fell to 48.24 Hz in a test without under-frequency
relays; the first stage is at 48.8 Hz. With unchanged load it fell to 49.16 Hz.

**Cause.** A step is sized by each feeder's load before the shed, scaled to the present load level.

**Not fixed.** The factor depends on the kind of load and the length of the outage, and the model has neither a setting nor a measurement for it. A fixed
factor of 2 would halve every step, also after an outage of seconds. No fix was built.

**Tests.** `ColdLoad.ColdLoadPickupTripsNoStage` is expected to fail. `UnchangedLoadTripsNoStage` is the same case without the cold load.
