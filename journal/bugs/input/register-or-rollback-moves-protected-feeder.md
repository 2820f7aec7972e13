# A feeder that a register or a rollback moved lost its protection

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A register without the column `protected` listed a protected feeder at another substation, or `model rollback` undid a move. The next loss opened that feeder.

**Cause.** The [rule for a moved feeder](../model/moved-feeder-loses-protection.md) was in `rasctl`, and applied only to a commit without a register.

**Fix.** It is in `convert_settings`, which every change of the model uses.

**Cost.** A row with `no` does not lift the exemption of a moved feeder, as it does not for any other. Use `rasctl import feeders`.

**Tests.** `ModelRequestTest.AFeederThatARegisterMovesKeepsItsExemptions` and `AFeederThatARollbackMovesKeepsItsExemptions`.
