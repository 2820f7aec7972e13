# Every detector polled for a roster, and the polls sustained the congestion

**Found by** a developer (a model), while starving the controllers on a host that another run had overloaded.

**How it showed.** The other load ended after one minute, but the control traffic kept six cores full for 140 s more, with no table. It repeats with 600 field nodes on six cores:
pause the controllers for 16 s, and the detectors for 5 s of that. 50 substations were still degraded 14 s after the controllers' return.

**Cause.** A detector without a quorum starts to poll after a delay of its own, so that few start. After a shared stall all were past their start, and 298 coordinators each sent 2,000 signed polls a second.
A coordinator yields only to one that has heard its reply, and polls and replies expire after 2 s. So the queues hid every coordinator from the others, and the polls kept them full.

**Fix.** A detector that has overslept its start counts its delay again. One that gets late polls from four coordinators in a period stops polling for a period: no round can finish on such queues.
Counting timely polls too would let detectors that can send but not receive silence the coordinator of another side. With the fix, the field takes a fifth of those cores, and no substation stays degraded.

A storm of 100 losses on the same cores showed a second form. The detectors' signing took the processor from the emulator, so no poll arrived at all, late or not, and tables returned 21 s after the storm.
A coordinator with no reply [in a whole round](lone-detector-finds-no-roster.md) now searches for a member at 20 polls a second. Tables then returned after 8.8 s.

**Cost.** The first roster comes up to 0.7 s later after a stall.

**Test.** `RosterTrackerTest.FewDetectorsPollAfterAStallThatAllHaveShared`, `PollsDoNotSustainABacklogOfTheNetwork` and `DetectorsThatHearNoReplyPollSlowlyUntilOneComes`. Without the fix, all 100 detectors poll, and the backlog grows to 37 s.
