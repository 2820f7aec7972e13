# A table granted the headroom that an unheard loss had used

**Found by** the simulator.

**How it showed.** A site was cut off from the controllers 50 ms before a snapshot, and lost 77 MW. The table covered that event by its
date without knowing it. The next loss, of 58 MW, shed 39 MW, and the frequency fell to 48.90 Hz.

**Cause.** The leader withheld a table only if it heard no substation at all.

**Fix.** The frequency shows the loss everywhere. If it has fallen by 0.02 Hz 500 ms after the snapshot, and a supply's site is not
heard, the leader skips that table. The one in use has both events open. The same run sheds 62 MW and holds 49.32 Hz.

**Options not built.** A new snapshot has a blind interval of its own. A detector could refuse a table whose event counts lack a loss
that it knows, but sites would then name different versions with no hold.

**Cost.** While such a site is silent or the frequency falls, a table is proposed up to 400 ms later. Two tables in a row are never
skipped, and a hidden loss of a line moves no frequency.

**Test.** `Handover.TableGrantsNoHeadroomThatAnUnheardLossHasUsed`. Both events are now in one episode, so it sums the second one's
breakers in place of the second episode's.
