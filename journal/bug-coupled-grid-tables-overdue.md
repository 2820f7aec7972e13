# Tables of a tightly coupled grid are overdue on a small host

**Found by** a rated run on stressed ACTIVSg2000; see [the time of a table](table-time.md#overdue-tables).

**How it shows.** On a busy host, `ras-arm` took 2.33 s for that grid on one thread, and 1.26 s on three. A table has 1.4 s, and
should be sent well before that. The cluster run was not repeated.

**Cause.** The correction of pairs and triples grows with the coupling of the grid.

**Attempt.** At the deadline the search stops, and alarms what it has not finished. That keeps the field off its local default, and
`verified` stays true. But the table is late, and sets that a complete one secures are left insecure.

**Still open.** It needs a faster search, or more cores.

**Test.** `AssuranceTest.OverdueTableSecuresTheSetsThatACompleteOneDoes` is expected to fail.
