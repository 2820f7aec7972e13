# IEC 104 never sent a trip that was learned after a later one

**Found by** an independent tester of the clients' record (a model).

**How it showed.** A follower was cut off from its peers over a manual shed, its restoration and a loss. It heard the loss directly, and never sent the six manual trips.

**Cause.** Each point remembered only its latest trip, and took every older one for a repeat.

**Fix.** It remembers the time of each trip. An older new one is sent with its time tag, and the point then returns to its state with no time tag.

**Cost.** Eight bytes for each trip, until the controller restarts.

**Test.** `SchemePointsTest.ATripThatIsLearnedAfterALaterOneIsSentOnce`, which failed without the fix.
The tester's script passes now.
