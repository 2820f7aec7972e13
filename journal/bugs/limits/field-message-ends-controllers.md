# One substation's record made every controller exit

**Found by** an independent tester of guards and faulty devices (a model). The second cause was found by `ExtremeMessages`.

**How it showed.** A substation restarted with a clock 70 years fast, and confirmed a trip that it then dated before 1970. All three controllers exited with `map::at`.

**Cause.** The estimator made an empty command for an uncommitted trip, and filled it only if the trip was later than that command's time, the epoch. Any exception on the main thread ended the process,
and every controller has the same inputs. The fuzzer has one controller, which commits at once, so it never held such a trip uncommitted.

A second exit needed only reports that reorder the events of an episode. During the revision `find_episode` returned nothing, and applying the entry read its first element. A replay would have done so again.

**Fix.** The command starts as the trip's own, and an episode always has the event that was asked for. The daemon also runs each step of the main thread, each message and each log entry
under `ComputationFailures::run_step`: an exception ends that step and raises `computation_failed`. Tests and the simulator still let it through.

**Rejected.** Refusing records with an implausible time would lose a true trip, and its substation would repeat it for ever.

**Cost.** None measured. A step that always throws now fails visibly instead of restarting the process.

**Tests.** `ExtremeMessages.*` replaces members of every field message with extreme values, at a leader and at a controller without a quorum. With `_GLIBCXX_ASSERTIONS`, 1 of 1,000 seeds of 3,300 messages failed, by the second cause.
`RevisedEpisode.*` and `ComputationFailure.StepOfTheMainThreadIsAlarmedAndCommitsGoOn`.
