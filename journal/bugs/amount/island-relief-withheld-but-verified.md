# An island's withheld relief was shown as armed and verified

**Found by** an independent tester (a model).

**How it showed.** On an island with a high frequency, a single showed 30 MW and `verified`, shed nothing, and left 121%.

**Cause.** The table took the entry from the island's rule, which withheld it, and the verdict from the island's plan.

**Fix.** Such a single is alarmed, and shows what it opens.

**Rejected.** Arming the relief anyway would take the island over its frequency limit.

**Test.** `SmallGrid.ReliefThatAnIslandsHighFrequencyWithholdsIsAlarmed`.
