# Lost frames hid a closing by hand

**Found by** an independent tester of the fixes (a model).

**How it showed.** A shed feeder was closed by hand, and its protection opened it 150 ms later, within a 300 ms loss of its bay's frames.
The next restoration closed it.

**Cause.** A gap in the device's state numbers counted only after a close command.

**Fix.** The subscriber compares the gap with the device's fastest recent rate of states. Two states more put the trip in doubt: the
feeder stays open, and is reported.

**Failed attempt.** The first fix assumed one state for each scan. With a device that has one counter for all its control blocks, every
trip was in doubt, and no restoration closed anything. Eight tests of the procedures showed that. The device's usual step is now expected.

**Rejected.** Doubt after every gap would strand the feeders of any bay whose link has flapped during a shed.

**Cost.** A burst of measurements during a loss of frames can leave a feeder to be closed locally.

**Limit.** A device with an irregular rate explains almost any gap, and so can a long outage.

**Tests.** `SubscriberTest.TellsLostScansFromOtherLostStates`, `ThePublishersUsualStateStepIsExplained` and `RestorationTest.LostStatesThatNoScanExplainsLeaveTheFeederOpen`.
