# After a restore, substations dropped the events of a site in service

**Found by** an independent tester of the operator's tools (a model). The backup preceded the site's retirement. Its loss tripped after 205 ms, and not at all without controllers.

**Cause.** A node ignored the event sources of a default for revision 0, or for a model with fewer contingencies, and so kept those of the lost revision.

**Fix.** Only the node's own files can outrank a default's sources. `SubstationTest.DefaultOfAnEarlierModelReinstatesARetiredSite` failed without it.
