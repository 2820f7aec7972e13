# An import changed a retired feeder in place of the moved one

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A list inhibited a feeder at the substation that it had left. `rasctl import` exited 0, and the next loss opened the feeder.

**Cause.** The name with its substation still matched the retired feeder, which took precedence over the one in service.

**Fix.** A retired feeder is found by name only if no feeder in service has that name, with or without the substation. The row is then refused for its substation.

**Cost.** Such a retired feeder can be given only by its ID.

**Test.** `Registers.AMovedFeederIsNotFoundAtItsEarlierSubstation`.
