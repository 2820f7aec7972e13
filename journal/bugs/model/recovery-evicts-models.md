# The recovery of a model evicted the backup's revisions

**Found by** an independent tester of the latest fixes (a model). A backup was 41 model revisions behind the nodes' files. After the restore, `model rollback 2` answered "not stored".

**Cause.** The leader repeats the files' model until it has its old number, and only the latest 32 revisions were kept.

**Fix.** At the limit, a revision that equals both of its neighbours is archived first. Skipping numbers would make an earlier build's replica diverge.
A settings rollback across such a gap is submitted as a change, so that both builds apply it alike.

**Cost.** Each repeat still adds a settings revision, of which 256 are kept.

**Test.** `test_recovery_of_a_much_later_model_keeps_the_revisions_of_the_backup` failed without the fix.
