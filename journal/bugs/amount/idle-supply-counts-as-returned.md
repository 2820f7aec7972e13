# A restoration took a supply that carried nothing for returned

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** A lost import's local breaker reclosed with no power, or its converter stayed blocked and drew 3 MW. A restoration closed
218 MW on 38 MW of reserve: 48.43 Hz, and the stages tripped over 320 MW.

**Cause.** Breaker positions alone decided whether the reserve and the ratings were checked.

**Fix.** For the check, a supply that has under a tenth of the power of a stored loss is open, so its headroom is no reserve either. An import that
has returned in part causes the check while the open feeders exceed the reserve.

**Rejected.** The check for every reduced import: a dispatcher lowers imports after a large shed, and raises them as the load returns.

**Cost.** A unit that has had a loss gives no reserve while it idles. **Limit.** A supply with no stored event is still judged by its position.

**Tests.** `IdleSupplyTest`.
