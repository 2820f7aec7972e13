# A moved feeder lost its protection

**Found by** an independent tester of the operator's tools (a model). A feeder that the settings protected got another bus in the exported model. A stage then opened it.

**Cause.** At another substation it is a new feeder, with default settings.

**Fix.** An added feeder takes the protection and the inhibit of one with its name that the same change retires.

**Cost.** An unrelated bay with the same name is exempted too. The preview shows that as a change of the settings.

**Test.** `ModelRequestTest.AFeederThatAGridFileMovesKeepsItsExemptions` failed without the fix.

**Since replaced** by [asset keys](../../asset-identity.md), with their own tests.
