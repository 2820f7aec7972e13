# The Operations page said that no feeder was shed

**Found by** an independent tester of the clients (a model).

**How it showed.** 49 feeders tripped while their substations were cut off from the controllers. The page said "No feeder is shed", and `rasctl zones` printed 0.

**Cause.** Both ignored the API's `unconfirmed_feeders`.

**Fix.** Both show that count.

**Cost.** None.

**Tests.** `test_operations_page_shows_unconfirmed_targets` and `test_a_restoration_does_not_succeed_while_unheard_targets_may_be_open`.
