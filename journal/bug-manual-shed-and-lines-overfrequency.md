# A manual shed and the line trips after it exceeded 51.5 Hz

**Found by** the project's review of its limits.

**How it showed.** A manual shed took 90% of the safe surplus, and three lines tripped 300 ms later.

**Cause.** The table in use had promised the same surplus to new events.

**Fix.** The leader reserves the load in the next table, and decides the request again once events use that table. A shed that fits
beside the tables' promise, as in a deficit, is decided at once. If no such table comes within the request's timeout, it is refused.

**Options not built.** Refusing what does not fit would refuse nearly every shed: on the test grid a triple can use 176 of 214 MW.
Committing the request and deferring its order would leave an accepted command that depends on later tables.

**Cost.** A manual shed on a quiet grid starts 1.4 to 3.4 s later. The reservation is in the leader's memory, so a change of leader
starts it again, and can cause a refusal.

**Tests.** `ShedBounds.ManualShedAndLinesOnOneTableShareTheSafeSurplus` and `ManualShedAgainstADeficitWaitsForNoTable`.
