# A substation was not armed between its new zone and its restart

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After the commit of a new zone, every table left out the substation's feeders until it had restarted on new files.

**Cause.** A substation assembled only the section of the zone in its files, so the controllers had to disarm it. For the same reason
it did not find its share in the new local default.

**Fix.** The header of each table and default names the zone of any substation whose files may differ. The substation fetches that section.

**Rejected.** Joining the new zone's multicast group does not cover unicast routes, or a group that the files lack. Arming the feeders in
the old zone's section would separate a table's sections from the zones of its priorities and caps.

**Cost.** Such a substation gets each table one round trip later. Every substation decodes a table's header twice.

**Tests.** `ModelChange.ASubstationThatChangesItsZoneStaysArmed`, `SubstationTest.FetchesAndUsesTheSectionOfItsNewZone`, and
`test_a_substation_moves_to_another_zone`, which had asserted the gap.
