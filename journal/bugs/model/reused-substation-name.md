# A reused substation name moved a feeder's ID

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A rebuilt substation was given the retired one's name. If they shared a bay name, every feeder register was refused.
Otherwise a new bay with a retired bay's name took that ID, and `model provision` refused the result.

**Cause.** The merge identified equipment by its substation's name, which is not unique.

**Fix.** It matches the substations first, and then uses their IDs for buses, branches, generators, feeders and detector sites. A file
that lists the name once means the substation in service. Refusing the rename would not have helped a model that already has it.

**Test.** `ModelMatch.ASubstationWithARetiredOnesNameKeepsItsOwnElements`.
