# The field kept another local default than the controllers showed

**Found by** four independent testers (models). After a restore from backup, a loss on the default shed 0 of 347 MW, with no
alarm. After a key rotation, a replaced substation could not get the default from a detector, and opened protected feeders.

**Cause.** A node fetched a default only if its ID was higher than its own. A detector kept the fragments with the retired key's
signature.

**Fix.** A node fetches the default that its newest live version names, whatever its ID, and keeps it across a restart. A detector
fetches it again when its keys change.

A substation that still differs after 10 s raises `default_outdated` (`LocalDefaults.SubstationThatKeepsAnotherOneIsAlarmed`).

**Cost.** One more fetch by each detector for each step of a rotation.

**Tests.** `SubstationTest.EarlierDefaultIsAdoptedWhenTheNewestVersionNamesIt`,
`DetectorTest.FetchesTheDefaultAgainAfterAKeyRotationAndNamesItInAnEvent`.
