# A manual shed and the line trips after it exceed 51.5 Hz

**Found by** the project's review of its limits. It is open.

**How it shows.** A manual shed takes 90% of the safe surplus, and three lines trip 300 ms later, with the over-frequency reclose off.

**Cause.** The table in use has promised the same surplus to new events.

**Failed attempt.** The leader reserved the load in the next table, and decided the request once events used that table. Every manual shed on a quiet
grid then started 1.4 to 3.4 s later, and was refused while tables were late. A console test with slow disks showed the refusal. An operator needs
the manual shed most when the scheme is impaired, so the change was undone.

**Options not built.** Refusing what does not fit would refuse nearly every shed: on the test grid a triple can use 176 of 214 MW.

**Test.** `ShedBounds.ManualShedAndLinesOnOneTableShareTheSafeSurplus`, expected to fail.
