# Targets that their reclosers had closed counted as shed

**Found by** an independent tester of the core (a model).

**How it showed.** Six of ten targets closed again 0.6 s after their trip. 32 of 82 MW stayed off, with no make-up, and the frequency fell to 48.74 Hz.

**Cause.** The account took a confirmed trip for shed load, whatever the position.

**Fix.** A target that closes within 2 s of its command has failed, and is replaced. That does not apply above nominal + 0.55%,
where the over-frequency reclose may have closed it. A later close is still taken for a crew's.

**Failed attempt.** Replacing at once caused needless make-ups in about a fifth of the simulator's seeds, where a crew returns the element and
closes the feeders together. Every lost element must now be measured out of service after the close. Judging that by the
sample's own time failed the original case, so an open position counts when it is received.

Two tests had relied on the old count. One now subtracts the reclosed load, and the other returns the unit before it closes the feeders.

**Test.** `Makeup.TargetsThatTheirReclosersCloseAreReplaced`.
