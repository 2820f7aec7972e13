# A table took the frequency's slope from an old excursion

**Found by** the deterministic simulator: focused 72000024.

**How it showed.** A loss of 111 MW used the headroom. The table with a snapshot 97 ms later granted 41 MW again, and the next losses
reached 48.74 Hz.

**Cause.** Only changed values reach the frequency meter. After 5 s at one value, the median of the last five slopes was still the
0.56 Hz/s of an earlier recovery. That surplus cancelled the new deficit.

**Fix.** A gap of over twice the longest report interval discards the earlier slopes.

**Test.** `FrequencyMeter.RateIgnoresTheSlopesBeforeAGapInTheSamples`.
