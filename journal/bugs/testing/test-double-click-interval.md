# A host stall turns the test's double click into two clicks

**Found by** a developer (a model) who read the console's tests against its code.

**How it showed.** With the controllers paused and 750 ms between the clicks, the test found two acknowledgements.

**Cause.** The console ignores a second click for 700 ms. The test paused for 300 ms of real time, so a stall of 400 ms made
the second click a valid one. The console was right.

**Fix.** The test sets the time that the page reads during each click, 300 ms apart. The clicks and the assertion are unchanged.

**Failed attempt.** A longer pause alone does not reproduce it, because the acknowledged row has lost its button by then.

**Cost.** None.

**Test.** `test_eight_tabs_stay_current_and_a_double_click_acknowledges_one_alarm`. With the controllers paused, it passes with
750 ms of real time between the clicks, and fails if the page reads 800 ms.
