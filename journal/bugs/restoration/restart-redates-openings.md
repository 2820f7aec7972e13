# A restarted controller dated every opening at its start

**Found by** an independent tester (a model).

**How it showed.** `/shed-feeders` was 15 s late at that controller.

**Cause.** The first open sample counted as the opening.

**Fix.** A confirmed trip keeps its own time if the sample arrived after its command had ended, and the feeder was not seen to close in between.

**Test.** `RestorationCommands.PreviewDatesAnOpeningByItsTripAfterARestart`.
