# Just after a release, a blocked shed was replaced by other feeders

**Found by** an independent tester (a model).

**How it showed.** In the 3 s before the release reached the substations, each make-up was blocked and replaced by the next, until 247 MW opened in zones of higher priority. A manual shed did the same, and a functional test passed with every command blocked.

**Cause.** The controllers judged by the committed position, and took a blocked command for a failed one.

**Fix.** An event's flag follows its stored outcomes: it is monitor-only if commands were blocked and none was sent. A blocked order is not replaced, and is no failure. A manual shed or a restoration is refused until a table with the release is active. With the switch off, a blocked test fails.

**Rejected.** Replacing no blocked target at all. One substation that lags would leave every shed of a live scheme short. An urgent table would shorten the interval, but not remove it.

**Cost.** A loss in that interval is left to the frequency loop and the stages, as one just before it is.

**Test.** `SwitchedOutputs.LossThatTheSubstationsStillBlockGetsNoMakeup`, `.CommandsAreRefusedUntilATableHasCarriedTheRelease`, `.BlockedManualShedIsNeitherReplacedNorFailed` and `.BlockedFunctionalTestFailsWhileTheSwitchIsOff`.
