# A numeric name selected another element

**Found by** an independent tester of the operator's tools (a model). `inhibited_feeders.21=yes`, meant for the bay named "21", inhibited feeder 21 at another substation. A loss then opened the bay.

**Cause.** Digits were always an ID.

**Fix.** Digits with two meanings are refused. The prefixes `id:` and `name:` choose one; without them, zones named "1" and "2" could not all be addressed.

**Cost.** A script that gives such an ID needs the prefix.

**Test.** `Registers.RefusesDigitsThatAreOneElementsIdAndAnothersName` failed without the fix.
