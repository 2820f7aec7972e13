# A line that had returned counted as open again

**Found by** an independent tester of the fixes (a model).

**How it showed.** A line returned while one end's substation was down. When the other end's stopped too, the tables had it out of service.
Its loss shed 5 of 17 MW, and left 102%.

**Cause.** With neither end trusted, any open position won, however old. Likewise, nothing closed a line or a supply that returned while all its meters were silent.

**Fix.** An untrusted open position gives way to power that the far end or the relays have measured since. The value must have changed after
the opening, so a frozen one closes nothing. The rerun shed 17.7 MW and left 98%.

**Failed attempt.** At first, old relay values also overruled a model that had just taken the element out of service. Only current ones do now.

**Tests.** `CrossChecks.ReturnedLineStaysClosedWhenItsLastMeasuredEndFails` and `RelaysDecideThePositionOfAnElementWhoseMetersFailedWhileItWasOpen`,
which failed without the fix, and `RelaysThatFrozeBeforeAnOpeningDoNotCloseTheElement`.
