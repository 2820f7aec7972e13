# A contingency register gave a line an unwired end

**Found by** an independent tester of the operator's tools (a model). After a rename in the exported register, a line with relays at one end was watched at both, and lost its power-loss
element. An opening at the far end shed nothing, and left the other circuit at 115%.

**Cause.** A register and a case have no sites, so each line got both ends.

**Fix.** A line in service keeps its ends. It gains one only if the inventory lists a new site that nothing else explains.

**Cost.** To wire an end at an existing site, edit the exported model.

**Tests.** `ModelRequestTest.ARegisterKeepsTheWatchedEndsOfLines` and `OnlyAnInventoryAddsASiteAtTheOtherEndOfALine` failed without the fix.

**Regression.** A tester of the fix (a model) committed the grid file and register of the first provisioning again, and a line lost its far end, which the file
lacked. An end in service now stays too: `ARegisterWithAGridFileKeepsTheEndsInService`.
