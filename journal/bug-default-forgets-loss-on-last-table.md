# A field restart forgot a loss on the last table

**Found by** an independent tester of the core (a model).

**How it showed.** The controllers stopped, a loss shed 200 MW on the last table, and the field restarted. For the next loss the
default shed 10 of 224 MW.

**Cause.** A substation stored no summed loss while its table was live.

**Fix.** It stores the sum whenever it includes a loss from after the table's snapshot. The stored gaps alone did not fix the
original case.

**Test.** `LocalDefault.KeepsALossOnTheLastTableAcrossARestartOfTheWholeField`.
