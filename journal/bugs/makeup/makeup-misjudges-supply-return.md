# A make-up misjudged a supply's return

**Found by** an independent tester of the core (a model).

**How it showed.** An import's breaker reclosed with 0 MW, and jammed targets were not replaced: 48 of 82 MW. After a successful reclose at 0.3 s, they were.

**Cause.** A reclose counted by its time alone: always after 400 ms, and otherwise only after 1 s.

**Fix.** A reclose with power counts at once. A supply's reclose without power counts only until a later measurement still shows none.

**Test.** `Makeup.SupplyThatReclosesWithoutPowerDoesNotEndIt` and `SupplyThatReclosesWithinTheEventsLifeEndsIt`.
