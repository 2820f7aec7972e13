# Health checks passed while protection was at risk

**Found by** independent testers of the API and the operator's tools (models).

**How it showed.** `rasctl status --wait-healthy` passed controllers with full disks and detectors with no station LAN. The alert for missed
targets was silent if a second event followed within the episode.

**Cause.** The gate asked one controller whether the nodes were heard. The metrics covered only the newest event.

**Fix.** The gate asks every controller for its state and its disk, and reads the field nodes' disk and station LAN alarms. The
`ras_last_event_*` metrics cover the episode.

**Cost.** The gate needs the API of every controller in the profile.

**Tests.** `test_full_disk_fails_the_health_gate_and_no_alarm_list_is_half_acknowledged` and `Api.MetricsCoverTheWholeEpisode`.
