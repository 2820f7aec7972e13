# Leadership cycled among controllers that could not hear the field

**Found by** an independent tester of consensus (a model). With the field cut from controllers 0, 1 and 2, they led in turn, and
no version was committed in 30 s.

**Cause.** A leader resigned for a follower that heard more, but the order of campaigns ignored coverage, and a new leader started
a table before the first coverage report.

**Fix.** Every controller reports its coverage to every peer. One that hears much less than a peer that can lead campaigns last,
and computes no table.

**Cost.** Coverage reports go to four peers instead of one.

**Tests.** `Cluster.NodeWithTheLowestCampaignPenaltyIsElected`, `Leadership.PassesDirectlyToTheControllerThatHearsTheField`.
