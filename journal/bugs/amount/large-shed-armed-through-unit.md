# A registered unit armed a large shed that nobody had allowed

**Found by** an independent tester of the tables (a model).

**How it showed.** For an overload of 8 MW, a line tripped a 232 MW unit and 182 MW of load, 9% of the grid, without `allows_large_relief`.

**Cause.** The load that makes up for a unit counted as a deficit, and the bound applied only to the load beyond a deficit.

**Fix.** The bound applies to all the load that a line's entry with units sheds, in the search and in each table, as it did for the units of pairs. Its overload is the one with no unit.

**Cost.** Such a line is alarmed until an engineer allows it.

**Test.** `LargeRelief.IncludesTheLoadThatMakesUpForAUnit`.
