# The local default shed for a pumping unit

**Found by** an independent tester of the core (a model).

**How it showed.** A unit that drew 60 MW tripped, and 81 MW were shed on top of the surplus.

**Cause.** A generator's report below a tenth of its capacity, reversed, was replaced by its nominal output.

**Fix.** A unit has the same range as a link. A relay with a reversed sign therefore sheds nothing on the default, as on a table.

**Test.** `LocalDefaultTest.ShedsNothingForAUnitThatWasPumping`.
