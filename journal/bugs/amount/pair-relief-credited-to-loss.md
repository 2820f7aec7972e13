# Two lines' extra shed was credited to a later loss of supply

**Found by** the project's review of [the fix for one line](../../outdated-tables.md).

**How it showed.** Two parallel circuits shed 50 MW each, and 139 MW together. A later import, whose own entry is 113 MW, added 24 MW.

**Cause.** Only a single line's feeders are reserves. The balance list counted a pair's further feeders as its own.

**Fix.** Each such triple gets a term with the next feeders of the balance list, which leaves the entry rule unchanged. Feeders that
would cause an overload are passed over. A triple for which the bounds leave no room is alarmed.

**Cost.** A simultaneous triple sheds that much more. Bivarra's table has 81 more terms and no more alarms. The stressed ACTIVSg2000 and
PEGASE 1354 have 47 and 41 more alarmed sets, of 170,000 and 164,000. One run of each took 2.3 s of CPU for 1.9, and 1.8 for 1.7.

The larger table moved a step in the store's size past the 1 h warm-up of `LongRun.DiskUseAndTheLogToReplayStopGrowing`. The size then
stayed within 0.2% for 22 hours. The test now compares 3 h with a further 9 h, at the same bound. The step was from 6.50 to 7.23 MB, in
the directory as a whole; its file was not identified. The test limits it to one snapshot threshold.

**Test.** `Balance.ExtraShedOfTwoLinesDoesNotCountTowardsALaterLoss`.
