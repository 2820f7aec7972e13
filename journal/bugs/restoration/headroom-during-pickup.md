# A table granted its headroom while restored load lowered the frequency

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** 81 MW were restored at 50.9 Hz. A table saw 50.0 Hz, falling at 0.25 Hz/s, and shed 21 MW for a 73 MW unit: 48.78 Hz.

**Cause.** The slope limits the headroom only after a recent loss, and a close counted as one only until the slope showed it.

**Fix.** [Any fall](../amount/falling-frequency-keeps-headroom.md) now limits the headroom.

**Removed.** Counting a predicted drop as a loss for 20 s after any reclose also worked, with 60 MW and 49.31 Hz, but added nothing to that.

**Not a bug.** Another tester saw a loss 3 s after a restoration shed in full, on a mock with a fixed frequency. A responding plant needs that:
3 s after a step of 49 MW it was at 49.45 Hz, a loss of 261 MW shed 265 MW, and the nadir was 49.27 Hz.

**Test.** `Restorations.TableReducesItsHeadroomWhileClosedLoadStillLowersTheFrequency`.
