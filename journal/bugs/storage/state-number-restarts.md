# `stNum` fell at a restart

**Found by** reading the code.

**How it showed.** It was not shown on a device. A subscriber that requires a rising `stNum` discards commands until the last
time-to-live, 15 s, has ended.

**Cause.** Every run started at 1.

**Fix.** A node whose data directory shows an earlier run starts at the tenths of a second since 2026.

**Test.** `StationLanTest.TheStateNumberRisesAcrossARestart`.
