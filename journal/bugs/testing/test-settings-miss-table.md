# Scenario checks assumed that no table is skipped

**Found by** a developer (a model), on overloaded cores: `incidents/texas_2021` opened newly protected feeders, `overlap/gain_change` kept its gain, and
the planted repeat in `tests/promises` was no violation.

**Cause.** A change of settings takes effect with the next table. In `texas_2021` and `hornsdale_2019` exactly one table lies between the change and the first
loss. In the simulator, a pause of the controllers for 1 s at 2.2 s or 2.7 s skips it, and both checks fail. The planted repeat needs a restoration, and the
tables for it had not come.

**Fix.** A loss on a table that precedes the change, or a missing restoration, raises `DeadlineError`. It still fails the test unless the kernel has
measured steal time: between the change and the loss, or 0.9 s in all for the restoration, whose check runs last. A protected feeder that a later table or the local default opens always fails it.
