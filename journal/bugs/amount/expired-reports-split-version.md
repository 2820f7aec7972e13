# Expired reports split the next event's version

**Found by** the deterministic simulator, focused seed 73000222.

**How it showed.** One substation never opened two targets of an event.

**Cause.** Two paused detectors resumed, and reported an earlier loss 440 ms late, with different tables. After the trip deadline a
node kept the first report that it had heard, since "the trips have been made". So the next event's version depended on the order of arrival.

**Fix.** A report that had expired when it was sent has tripped nothing. The preferred report replaces it for 400 ms after that sending.

**Test.** `ExpiredReportsChooseOneVersionInEitherOrderOfArrival`.
