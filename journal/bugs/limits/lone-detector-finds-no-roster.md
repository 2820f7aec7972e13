# A detector that was alone on its side found no roster in time

**Found by** an independent tester (a model), in the [fix of the roster polls](roster-polls-sustain-congestion.md). Release 0.3 did not have it.

**How it showed.** With 600 substations, one detector down and a side of four substations, a loss 8 s after the split shed 0 MW for 35.

**Cause.** The coordinator changed to its slow search once the detectors' replies were overdue. Its first round had then reached only 400 to 640 substations, and the search needs up to 74 s for the rest at rated size.

**Fix.** The search starts after a whole round with no member. That removes a timer, and adds about half to the polls that a coordinator sends once.

**Test.** `RosterCoordinator.FirstRoundReachesEverySubstationAlthoughNoDetectorReplies`.
