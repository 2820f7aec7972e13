# A viewer's logouts ended every user's session

**Found by** an independent tester of guards and faulty devices (a model).

**How it showed.** After 2,050 logouts of a viewer, an operator's session got 401.

**Cause.** The list of ended sessions is bounded, and a full one counts every older session as ended, whoever owns it.

**Fix.** From format level 2, each user has a list. One list of all logouts in 12 hours would be bounded only by the rate of logins, at about a million.

**Cost.** Up to 110 KB of state for each user.

**Test.** `RequestDecision.LogoutsOfOneUserEndNoSessionOfAnother`.
