# Reruns of earlier fixes to the operator's view

A model that had not written these fixes reran each case once, on real processes: five controllers and 24 or 40 substations, on four
busy cores. Nothing was rerun at rated size.

| original bug | how | result |
| --- | --- | --- |
| An element with both detectors lost showed as armed and secure. | `test_protection_state.py` | Fixed: `unprotected`, an insecure what-if, a lower import limit and its alarm. |
| A cut-off controller served old settings as current. | `test_read_consistency.py`, and its checker on a new seed | Fixed: no violation in 3,175 calls under faults. |
| Without a quorum a shed showed as 0 MW, and the what-if vouched for an expired table. | `test_read_consistency.py` | Fixed. |
| A setting was in force before the field had it. | The same | It still showed for [detectors](bugs/operator/in-force-ignores-detectors.md), and is now fixed. |
| A functional test with dead detectors never failed. | `test_commands.py` | Fixed. |
| A new element joined an acknowledged alarm unseen. | A second substation was killed. | Fixed, except [across a restart](bugs/operator/acknowledgement-covers-new-elements.md), which now is too. |
| A double click acknowledged two alarms. An under-frequency shed had no alarm. | The console's tests in Chromium, and `test_protection_state.py` | Fixed. |
| A normal trip raised telemetry alarms. | Two losses, watched for 8 s | Fixed: only `topology_change`. |
| `clock_suspect` chattered. | Offsets of 1 to 20 ms on two nodes, 12 s each | Fixed: at most one raise and one clear for each. |
| An event's page showed its episode's figures. | Two losses 120 ms apart, read through the API | Fixed: 351.5 and 217.6 MW, as the breakers recorded. |
| Previews omitted changes. | A preview that changes all 15 settings | Fixed: it lists all. |
| An event that one substation reported was never stored. | Its detectors reached one substation, and were killed. | Fixed: stored after 10 s with all 7 trips, and `unknown_event`. |
| An event that was reported after 32 tables had no entry. | Its reporters were paused for 44 versions. | Fixed: all 12 targets. |
| The report at 150 ms can be only `unconfirmed`. | A target's substation was killed just before the loss. | Unchanged: `unconfirmed` at 116 ms, and `unreachable` at 509 to 545 ms. A round trip can take 160 ms, so no earlier verdict is possible. |
| A snapshot was copied on the thread that reports. | `long-run-benchmark`, in one process | [It still showed](bugs/storage/snapshot-copy-delays-reports.md), and is now fixed. |
