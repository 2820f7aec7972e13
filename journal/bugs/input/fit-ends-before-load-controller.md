# The fit credited a response that GGOV1 withdraws

**Found** by an independent tester of the imports (a model).

**Symptom.** With `Kimw` 0.002, the armed shed left 48.79 Hz within 60 s.

**Cause.** Each simulated loss ended at its first recovery.

**Fix.** It runs for all 60 s, and the fit covers its deepest drop. The simulation takes longer, and gives no credit for generation control.

**Test.** `TheFitCoversTheDropAfterALoadControllerHasWithdrawnItsResponse`.
