# With one plane down, slowly scanned points went missing

**Found by** an independent tester of the trip path (a model).

**How it showed.** 26 to 45 of 300 feeders were `telemetry_missing`, and load was shed in later zones while the first had feeders
closed.

**Cause.** A hash chose the plane of each message, and at some rates it repeats for up to 23 samples of a point.

**Fix.** A message also goes on the other plane if that has not carried one of its points for 1.2 s. The rerun missed no point,
and left no feeder of the first zone closed.

**Cost.** More telemetry from substations that scan slowly; at most twice as much.

**Tests.** `TelemetryPlanes.EachPlaneCarriesEveryPointThatIsMeasuredOnceASecond`.
