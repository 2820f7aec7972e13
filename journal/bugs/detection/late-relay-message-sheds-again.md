# A loss that was seconds old was shed for as new

**Found by** an independent tester of the core (a model), with mock relays.

**How it showed.** The relays' LAN was down for 4 s, within the time-to-live. Under-frequency stages shed 150 MW for the loss, and
on the LAN's return the table shed 175 MW more.

**Cause.** The detector dated an event at the arrival of the message.

**Fix.** The subscriber estimates the age of a missed change from the publisher's counters and from differences of its times, so
the publisher's clock may have any offset. A loss over 1 s old is dated back. It trips nothing, and the make-up adds what is
missing.

**Cost.** If the relays publish every scan, the date within the outage is unknown. A loss in the last second of an outage of over
2 s is then left to the make-up and the stages.

**Test.** `MessageOrder.EstimatesTheAgeOfAMissedChangeOnAWrongClock` and `LanOutageTest.AnOldLossIsDatedBack`.
