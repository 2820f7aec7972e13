# A field restart forgot a loss on the last table

**Found by** an independent tester of the core (a model).

**How it showed.** The controllers stopped, a loss shed 200 MW on the last table, and the field restarted. For the next loss the
default shed 10 of 224 MW.

**Cause.** A substation stored no summed loss while its table was live.

**Fix.** It stores the sum whenever it includes a loss from after the table's snapshot. The original case then shed 224 MW.

**Failed attempts.** The stored gaps alone did not fix the case. Storing the sum then broke that scenario: a restarted substation
told the detectors that it knew the loss, and never got the event that its table's entry needs. With a table, it now counts only
the events that it holds.

**Test.** `LocalDefault.KeepsALossOnTheLastTableAcrossARestartOfTheWholeField`, and the scenario
`restarted_nodes_learn_an_open_loss`.
