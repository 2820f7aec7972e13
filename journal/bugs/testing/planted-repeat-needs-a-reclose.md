# A planted violation depended on which feeder tripped first

**Found by** CI.

**How it showed.** `feeder 12 was not restored before the next loss`, in the test that plants violations in a real run's records.

**Cause.** The planted repeat needs the first tripped feeder to have been reclosed. Since restorations proceed in steps, the scenario's second loss comes when about a third of the 49 feeders have closed.
Which feeder trips first is a race. A stall was the first guess, and is not needed: a run with no injected stall closed 16 feeders, and not feeder 12. In virtual time none closes by then.

**Fix.** Violations are planted in the records of a simulated run whose second loss comes after the whole restoration, which a test asserts. The original scenario still runs on processes and in virtual time, under both checkers.

**Test.** `tests/promises/test_promises.py`.
