# An import that changes nothing silently

**Problem.** The import raised ratings, rated unrated branches, made the largest unit an interconnector, took a
`RATE_B` of 9999 for a rating, and reported counts at most.

| decision | options |
| --- | --- |
| Placeholder ratings | A list of values such as 9999 is not enough: pglib-opf has short-time ratings of up to 517 times `RATE_A`. A ratio alone misses 999 beside 400. Both apply, with a ratio of 3. That also drops a ratio of 4.2 in case39_epri, on the safe side, and lists it. |
| A dispatch that does not balance | pglib-opf mostly stores the middle of each unit's range: 59 to 635% of the load. Scaling by `PG` can pass `PMAX`, which was then raised. Each unit now moves the same fraction of the way to its limit, and none of 63 cases needs a higher `PMAX`. |
| The reference unit | Its stored `PG` is 21 MW above the AC solution on case1354pegase. A distributed slack would move that elsewhere, so the import solves the case and gives it to that unit. |
| Losses by unit | I first stored them. It was needless: they come off in proportion to `participation`, and the AC slack restores them in the same proportion. |
| Base overloads | Most pglib-opf cases have some at that dispatch, up to 227. An optimal power flow would remove them, but would invent a dispatch. They are listed and kept. |
