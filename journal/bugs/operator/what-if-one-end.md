# What-if denied the shed of a line that one end still watched

**Found by** an independent tester of the clients' record (a model). It gave 0 MW, and the trip shed 55 MW.

**Cause.** A line with one end's detectors down counted as undetectable.

**Fix.** What-if, the matrix and IEC 104 show its entry. It stays unprotected and is not verified, because an opening at the other end can be missed.

**Test.** `DetectionHealthTest.WhatIfShowsTheShedOfALineThatOneEndWatches`.
