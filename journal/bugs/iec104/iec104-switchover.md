# The previous link of a redundancy group repeated trips

**Found by** an independent tester of the clients (a model). After a switchover with no STOPDT, 50 of 50 trips arrived on both links.

**Cause.** Only a stopped link skipped what its group had acknowledged, and a master cannot stop a link whose path has failed.

**Fix.** A link that starts closes the started links of the group's other addresses. Links from one address stay independent, since two masters can
share it.

**Test.** `test_a_switchover_closes_the_previous_link_of_the_group`.
