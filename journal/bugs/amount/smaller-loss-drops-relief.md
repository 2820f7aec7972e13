# A supply that reported less than its table assumed lost its branch relief

**Found by** an independent tester of the core (a model).

**How it showed.** An import's relays read 8% low, or its meter was invalid. Its verified entry was replaced by a shed in the
wrong zone, and a branch stayed at 136%. A cap above the entry also cut a 7% smaller loss's shed from 75 to 25 MW.

**Cause.** The threshold for a smaller loss came from the meter or from a high estimate, but is compared with the relays. Nothing
made up the relief. The cap scaled the reported power.

**Fix.** The threshold follows what the relays read at the snapshot. The relief that the rule leaves out counts as withheld, so
the make-up sheds what the flows need. A capped supply counts in full up to its cap.

**Tests.** `CrossChecks.WhatLowRelaysReadBeforeALossIsNoSmallerLoss`, `SmallerLoss.*` and
`SmallGrid.CapAboveTheEntryDoesNotShrinkTheShedOfASmallerLoss`.
