# A line that the model took out of service stayed closed in the tables

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The bays of one of three parallel lines were switched off while they read closed. The line was disconnected, and
committed with `is_in_service` false. Its neighbour stayed `protected` with 0 MW, and its loss left 118%. Restarted controllers shed 150 MW.

**Cause.** `TelemetryStore::adopt_model` took the model's state only for points that had never been heard.

**Fix.** When a revision changes `is_in_service` of a branch or a generator, in either direction, it replaces a contrary position that is no
longer reported. Other revisions leave the last position alone, since it is newer than the model's. A live position still takes precedence, so
the commit must follow the disconnection, as the manual says.

**Test.** `Telemetry.ChangeOfServiceStateReplacesOnlyAPositionThatIsNoLongerReported`.
