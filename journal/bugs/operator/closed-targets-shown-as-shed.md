# Targets of a dead substation were shown, and sent to SCADA, as shed

**Found by** an independent tester of the clients' record (a model).

**How it showed.** A substation died just before a loss. `/zones` listed 61 shed feeders for 52 open ones, and IEC 104 masters got trips with good quality.

**Cause.** The view counted an expected trip at a silent substation as an opening. IEC 104 sends an opening with no record after 3 s, and notices a silence after 4 s.

**Fix.** Such a target is shed only once a record or a position shows it. Until then `/zones`, the console and `rasctl restore` say that it may be open.

**Regression.** An independent tester of the fixes (a model) showed that `rasctl restore --all` then exited with 0 while such feeders were open. It now
exits with 3 (`test_a_restoration_does_not_succeed_while_unheard_targets_may_be_open`).

**Cost.** A cut-off substation that did trip is missing from `ras_shed_feeders` until it is heard.

**Test.** `CommandOutcomes.TargetsOfADeadSubstationAreNotShownAsShed`, which failed without the fix.
The tester's script passes now.
