# Health checks passed while protection was at risk

**Found by** independent testers of the API and the operator's tools (models).

**How it showed.** `rasctl status --wait-healthy` passed controllers with full disks and detectors with no station LAN. The alert for missed
targets was silent if a second event followed within the episode. `rasctl test` passed a contingency that needed a shed and had no target.

**Cause.** The gate asked one controller whether the nodes were heard. The metrics covered only the newest event. The test judged only the targets in the entry.

**Fix.** The gate asks every controller for its state and its disk, and checks each field node's disk, each substation's station LAN, and that each
detector has enough ready relays. The `ras_last_event_*` metrics cover the episode. A test fails if its entry is empty and has a shortfall.

**Failed attempt.** Failing on a detector's `station_lan_failure` also stopped an upgrade for one silent, redundant input.

**Cost.** The gate needs the API of every controller in the profile.

**Tests.** `CommandOutcomes.FunctionalTestFailsIfANeededShedHasNoTarget`,
`test_full_disk_fails_the_health_gate_and_no_alarm_list_is_half_acknowledged`,
`test_health_gate_needs_enough_relays_but_not_every_one` and `Api.MetricsCoverTheWholeEpisode`.
