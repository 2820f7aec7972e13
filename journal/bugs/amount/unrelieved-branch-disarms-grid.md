# One branch near its rating removed every unit trip and all relief of pairs

**Found by** an independent tester of the tables (a model).

**How it showed.** A branch was at 97% with a margin of 5%, and its feeders were in a zone with a cap of 0, or on another island. Every single was alarmed.
Three unrelated lines then tripped no unit and shed nothing, which left 156%.

**Cause.** A branch that drift can take to its rating is either relieved by the base shed of every entry, or is a base overload with a raised limit. That choice counted
feeders that the table cannot arm: capped, islanded, degraded, reserved, silent and failed ones. No entry could then meet the limit, and an insecure single gets no units and no pairs.

**Fix.** The base shed is planned with the table's real feeders and bound. Each such branch that it does not take to its target becomes a base overload, and the limits are built again.

**Options.** A longer list of exclusions in the estimate cannot cover a partial cap, which depends on the limits, or the bound on the base shed.

**Cost.** One small linear program if a branch is that close to its rating, and a second outage model if it cannot be relieved.

**Test.** `UnrelievedBranchTest.IsABaseOverloadThatAlarmsNoDistantSingle`.
