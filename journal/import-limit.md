# The safe import limit is a search with the table's own planner

**Problem.** The limit was the import at which the sheddable load covers one interconnector. It checked no branch. With ten times the
capacities, the rated grid showed 31,242 MW for 14,897 MW of load. It now shows 11,914 MW, where an independent power flow finds the base case and all 300 singles secure.

**Options.** A linear program for each single would give the limit in one pass, but it would promise sheds that the table does not arm:
whole feeders, margins, the safe surplus, caps, the bound on large relief and the AC check all bind first. So each probe runs the planner for
the singles, and the limit is a probe that has passed. That holds even where security is not monotone in the import.

**Cost.** A search from nothing takes two probes if the capacity binds, and otherwise about ten. One that starts from a limit that still holds takes three.
The leader runs one probe in each background computation, so no table, shutdown or change of model waits for a whole search.

**No secure import.** Stressed ACTIVSg200 and ACTIVSg2000 have lines that no shed secures at any import. I considered leaving out the constraints
that the import hardly affects, as a capacity calculation does. The number would then not mean that every single is secure, so it is 0, with the cause named.

**Between searches.** A limit of another topology or other settings is not published, not even with a flag. A table that finds its own import
secure has proved that much, so it publishes that as a pending limit. The first table thus has a true limit too.
