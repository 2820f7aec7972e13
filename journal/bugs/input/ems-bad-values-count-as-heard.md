# Tables stayed verified on EMS values that were all bad

**Found** by an independent tester of the clients (a model).

**Symptom.** Both servers marked every value bad. Tables went on from the last loads, and a line reached 103% with no shed.

**Cause.** Any EMS sample made its substation heard.

**Fix.** Only a valid sample with a value does. Without one the substation is silent, as if the servers had stopped.

**Test.** `SubstationWhoseValuesAreAllBadIsSilent`.
