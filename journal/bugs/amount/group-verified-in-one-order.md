# A named group was verified for one order of its events

**Found by** an independent tester of the tables (a model).

**How it showed.** A verified group of four lines left 141% when the line that needs no shed tripped first.

**Cause.** The check asked whether the ascending order withholds a feeder. That order's last event exceeded the storm budget too, but had nothing to withhold.

**Fix.** A group is verified if all of its subsets fit the budget. Otherwise one of up to five is tried in every order, and a larger one is alarmed.

**Cost.** Such a group is now alarmed. Up to 510 evaluations of the budget for each group.

**Test.** `SmallGrid.GroupIsVerifiedOnlyIfEveryOrderGetsItsRelief`.
