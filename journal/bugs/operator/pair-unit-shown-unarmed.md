# A pair's units were shown as armed for nothing, and never tested

**Found by** an independent tester (a model).

**How it showed.** A pair of lines opened three units. `rasctl units` showed two of them as unarmed, and the tests of both lines had passed without them.

**Cause.** Both used the single entries only.

**Fix.** Both add the units of the line's pairs. Only tables of format level 2 have any.

**Test.** `UnitRule.FunctionalTestOfEitherLineReachesTheUnitsOfTheirPair`.
