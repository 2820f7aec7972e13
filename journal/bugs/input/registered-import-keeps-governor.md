# An import that only the register marked kept its governor

**Found by** an independent tester (a model).

**Effect.** 20 MW was armed for a loss that needed 230 MW, with no warning.

**Cause.** The dynamics were fitted before the contingency register marked the machine as an interconnector. That cleared its inertia, but not the fitted lag or the damping.

**Fix.** A first import without dynamics resolves the register, and the real one gets its interconnectors. Where the fit cannot be repeated, as with a grid file or the model in service, the change is refused.

**Test.** `AnInterconnectorOfTheRegisterIsLeftOutOfTheFittedDynamics`.
