# A make-up for an event whose history lacks earlier ones

**Found by** the deterministic simulator, seed 73000255.

**How it shows.** A loss of 61 MW sheds its whole entry of 55 MW, and then gets 27 MW of make-up.

**Cause.** Two earlier events never reach the controllers, since their detectors and targets restart on empty disks. The history so has
another entry for the event than the field. A crew has closed that entry's feeders, and the leader replaces them.

**Open.** No fix was built. Ordering no make-up when trips contradict the entry would leave real failures to the stages. The sound fix is for
confirmations to list the earlier open events, which changes the field's journal, its acknowledgements and the load on the report path.

**Test.** `MakeupStaysWithinTheEntryIfTheHistoryLacksAnEarlierEvent` is the expected failure.
