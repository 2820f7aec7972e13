# The upgrade test counted a slow breaker's two records as two trips

**Found by** a developer (a model), in 1 of 109 runs of the upgrade and interoperability tests while a busy loop took their cores for up to 1 s.
`test_shed_feeders_are_restored_and_new_losses_are_shed_for` read the trips `[2, 2, 12, 13]` for three open feeders. A pause of the mock equipment
for 0.2 s at the loss repeats it.

**Cause.** A breaker that still reads closed 100 ms after its command gets a `breaker_failed` record, and a `tripped` record once it opens. That is correct.

**Fix.** The mock notes when it published each opening. The test omits one `breaker_failed` record of a feeder, and only if that was over 100 ms after the loss.
It still needs exactly one `tripped` record for such a feeder.

A first run with that pause failed on overloaded cores: the history had commands that the mock had not executed. The mock published all of its points
after each command, so it now takes every waiting command first. Two runs with the pause then passed.
