# A loss just after a detector's start was sized by a decaying value

**Found by** the deterministic simulator, on new seeds that a developer (a model) ran: focused 70000157 and 71000058, broad 70000127.

**How it showed.** Both detectors of a site had restarted 0.5 to 0.9 s before a loss. They reported 22 of 80 MW, 48 of 61 MW, and
3.9 of 226 MW. The last one shed nothing.

**Cause.** `get_settled_time` took the start of the loss from binary inputs that had dropped from a qualified high level. Just after a
start, that level is unqualified or was never seen. The vote then waits about 200 ms for the analogue values, and the third relay's
value, scanned in the decay, passed for one from before the loss.

**Fix.** Any binary input that became low within the coincidence window dates the loss. With no value from before that time, the
detector reports no power and the table's amount is shed.

**Failed attempt.** I first added only inputs that had never been high. Seed 71000058 still failed.

**Cost.** Of 270 losses 0.25 to 1.2 s after a restart, 189 have a reported power; 227 had one before, and one of those was wrong.

**Test.** `VotingTest.LossJustAfterAStartIsNotSizedByADecayingValue`.
