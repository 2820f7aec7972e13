# A stall chose the version

## Problem

With half of the zones cut off from the controllers, one event at rated size tripped on two versions, in a run with host stalls. The
detectors of a site can then hold different tables. Both reports are held for 85 ms, and every substation takes the preferred one.

That run's records were not kept. The same fault follows in virtual time from pausing half of the substations for 160 ms: 6 feeders
opened on version 3, and 43 on version 4. The audit passed, because it excuses a paused node.

## Causes and remedies

1. The event log refuses a better report once the deadline has passed, so that a late copy adds no trips. It judged by the time of
   reading. A substation that woke after 100 ms therefore kept whichever report was first in its queue. It now judges by the end of
   the hold, while that hold has not been ended.
2. The daemon ended a hold after one batch of datagrams, or after none if the stall followed the poll. It now reads the clock, and ends the hold
   with that reading only if a further poll finds nothing.
3. What stalls a process can stall its host's network too. After a wake-up that is over 15 ms late, the trip is late anyway, so the daemon
   reads for another 10 ms. This one is a precaution, and no test shows its effect.

Kernel timestamps would also give the time of arrival. They were not used: they are on the wall clock, and the deferral and the simulator would have to carry them.

**The limit.** A report that reaches the host after the hold is a delay of over 80 ms, and no node can tell it from a lost one. A stall of the
emulator, or of a detector between signing and sending, can still do that. Tripping in a hold only what every candidate version selects would not.

## Reports that had other causes

| report | cause |
| --- | --- |
| Broad seed 880010 trips after 150 ms | The known top-up across a change of table. Two losses 10 ms apart use versions 39 and 41, and the second's detectors hear of the first after 70 ms. |
| A close input stays asserted after a stop | The script counted the time for which `rasctl restore` now waits. Without that wait, the input is released after 0.4 s. |
| A trip during a slow close is stored, but the feeder is closed | The script excluded the first event by a number that events no longer have. With the real number, every stored feeder is open. |
| A large routable data set raises `station_lan_failure` | The alarm is the detectors', whose other relays the script does not publish. The substation raises none. |
| The default sheds 0 of 230 MW after a restore from backup | It shed 229 MW. The script looked for event 1-1, but numbers are derived from the time after a restore. |
