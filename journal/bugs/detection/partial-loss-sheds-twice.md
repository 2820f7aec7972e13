# A partial loss and the later opening were both shed for in full

**Found by** an independent tester of the core (a model), with mock equipment.

**How it showed.** A 200 ms loss signal took a 261 MW import to 60%, and its breaker opened 3.1 s later. 372 MW were shed.

**Cause.** The first event reports the whole power. A table from before it added the second event's 157 MW.

**Failed attempt.** The second event reported 1 kW, and reopened only the first event's reclosed feeders. An independent tester (a model) then showed
two missed sheds: with a failed target the make-up was dropped (48.64 Hz), and after another loss not all feeders reopened (48.76 Hz). The
double shed stayed within 49.67 to 51.40 Hz in those runs, so the change was undone.

**Test.** `PartialLossTest.TheRestAddsNoPowerOnATableFromBeforeTheFirstEvent`, which is expected to fail.
