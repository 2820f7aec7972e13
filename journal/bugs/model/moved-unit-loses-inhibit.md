# A moved unit lost its inhibit

**Found by** an independent tester (a model).

**Effect.** An inhibited unit that a model change connected to another substation was armed and tripped.

**Cause.** It got a new ID, and `inhibited_units` was copied by ID.

**Fix.** `carry_unit_inhibits` follows the key. Where keys cannot show that a new unit is another machine, it is inhibited too. Feeders apply that for as long as a retired asset is exempt. For units it
holds only within one commit, since a moved unit with no key leaves an inhibited ID behind for good, which would inhibit every later unit.

**Two gaps** were found by a later tester. A moved unit that was registered only in a second commit was not inhibited, since the rule asked for the registration. And a new unit
that was listed before a keyless one at its plant took its ID and its inhibit. The rule now ignores the registration, and follows a keyless machine by its capacity. It only ever adds inhibits.

**Tests.** `MovedUnit.*`.
