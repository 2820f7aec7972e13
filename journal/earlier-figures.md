# Figures of earlier builds

Unless stated, real-time figures are from one otherwise idle 32-core AMD EPYC virtual machine with Debian 12, at rated size, through
the network emulator. **Figures marked 0.1.0 were measured on that release only, and the others on earlier builds of 0.2.0.** The manual has the [current ones](../docs/figures.md).

## Trips and reports

*Latency* runs from the detection to the last feeder's trip command. *Overhead* is the latency less the network's own delay. These
[campaigns](../docs/testing.md#real-processes) ran from seed 31001, with at most 11 core-seconds of stolen time each. `lines` ran on
case1354pegase as published, and on stressed ACTIVSg2000.

| | `relays` | `storms`, 0.45 and 0.1 s apart | `lines` |
| --- | --- | --- | --- |
| Runs that pass; events | 4 of 4; 200 | **1 of 2**; 80 | 2 of 2; 26 |
| Slowest trip; slowest report | 80; 123 ms | 82 and **136**; 134 ms | 58; 120 ms |
| Median overhead of each run | 1.33 to 1.40 ms | 1.63 and 2.14 ms | 1.26 and 1.30 ms |
| Worst overhead | 55 ms | 95 ms | 10 ms |
| Frequency | 49.59 to 50.43 Hz | 50.00 to 51.33 Hz | 50.00 to 51.12 Hz |
| Highest branch loading; at the end of a run | 121%; 84% | 137%; 100% | 166%; 105% |
| Longest overload | 0.2 s | 19 s | 38 s; case1354pegase starts overloaded |

**The dense storm misses the deadline on one host.** Its table takes about 1 s to compute and comes late, so the later events are held
for 85 ms while the five controllers take the cores. In the last three runs of that seed, 8, 2 and 0 of about 1,140 trips were late, the slowest at 326 ms.

## Simulation

`ras-simulate` ran seeds 20,000,000 to 20,030,719 of each mix, none of which had been run before. These runs were not diagnosed, and
precede later fixes to the scheme and the audit. The README's known issues list the diagnosed causes that remain. With the
stricter audit, 9 of 600 new runs failed (300 of each mix, from seed 73,000,000). From seed 91,000,000, two later builds failed 3 and 5 of 600.
Of those, `focused` 91,000,104 and 91,000,298 were [diagnosed later](bugs/testing/audit-rejects-needed-makeups.md).

| | `broad` | `focused` |
| --- | --- | --- |
| Episodes in 30,720 runs | 503,684 | 503,197 |
| Runs with any violation | 156 (0.51%) | 228 (0.74%) |
| Trips that are repeated, or have no real cause | 0 | 0 |
| Late trips, of 7.6 million | 42 | 59 |
| Episodes over, and under, the bound of P5 | 31 and 7 | 54 and 5 |
| Acknowledged items that the history lacks | 0 | 1 |
| Episodes over the frequency limit, at up to 52.44 Hz | 1 | 2 |
| Episodes that needed an over-frequency reclose; with no [excuse](../docs/testing.md#the-audit) | 268; 13 | 491; 9 |
| **Episodes that leave the grid insecure** | 41,950 (8.3%) | 71,870 (14.3%) |
| Every detector of the element was down or starting | 14,971 | 38,371 |
| The case or the branch was alarmed beforehand | 12,502 | 14,952 |
| A storm: relief was withheld, or there were over three losses | 6,111 | 6,012 |
| The grid had changed since the table | 3,832 | 3,307 |
| Another fault of a node, path or breaker | 4,502 | 9,191 |
| No excuse | 32 | 37 |

The directed scenarios and up to 640 `focused` seeds catch 27 of the 29 planted bugs. They miss `no_substitute_table` and
`reclose_while_earlier_tables_are_used`.

## Cascades

`benchmarks/campaigns/run_storms.py cascades --first-seed 31001` plays 20 cascades of six events, 0 to 10 s apart, at rated size in
virtual time. They stay within 48.98 to 50.36 Hz. Seventeen shed at most 5% over the combined entry. The other three are within that
bound plus the headroom that a later table withdrew.

## Latency (0.1.0)

`make benchmark` runs these cases. Each figure is one seed, in ms. The first two rows have about 100 events for each seed, timed to
avoid the 85 ms after a table change. An event in that window, which is 4.25% of the time, is held.

| case | measure | result |
| --- | --- | --- |
| `rated_series` | Median overhead; p99 | 1.16, 1.12, 1.16; 1.81, 1.82, 1.78 |
| `floor`: bare multicast, for comparison | The same | 0.99, 0.86, 0.86; 2.09, 1.42, 1.37 |
| `held` | Worst latency | 84.4, 84.6, 84.2 |
| `80ms_triple`: the three largest events, 80 ms paths, 5% loss | Worst latency | 98.8, 85.1, 86.0 |
| `unicast_80ms_triple`: the same on 1 Gbit/s without multicast | Worst latency | 85.8, 85.8, 85.9 |
| `unicast_10_mbit_triple`: default delays, 10 Mbit/s | Worst latency | 93.5, 87.5, 93.3 |
| `growth_cascade`: 2,400 substations, the ten largest events | Worst latency | **138, 124**, 89.7; on a second host 89.1, 99.8, 92.3 |

The median overhead misses its goal of 1 ms. The deadline needs cores that the host really provides: none of twelve runs passed
while the hypervisor was withholding processor time.

## Several hosts (0.1.0)

The scenarios in `benchmarks/multihost` ran on AMD EPYC virtual machines, with 8 cores for each controller.

| size | zone hosts | result |
| --- | --- | --- |
| Rated, with power losses and partitions | 20 of 4 cores | Every promise held over 10,628 trips. The slowest took 88.1 ms. |
| Eight times rated, not audited | 40 of 8 cores | One run was on time. The other had 12 late trips of 30,431. |
| Ten times rated | 40 of 8 cores | **All four runs had late trips**: 267 to 715 of about 38,000, and up to 312 ms. |

All late trips were on hosts that were starved of processor time. At ten times the rated size the table is also often late, so events are held.

## Tables

`tests/oracle/verify_arming.py --seed 6221` checks the DC tables against an independent model, with 1,500 sets for each grid. It used
three generated grids, four pglib-opf cases, and ACTIVSg2000 and case1354pegase both as published and stressed. Faults were found and
fixed on all the public cases but one, so those are not unseen data.

| | generated grids | public cases |
| --- | --- | --- |
| Sets that are insecure and not alarmed | 0 | 0 |
| Alarmed sets of 1,500 | 0 | 43 to 814 |
| Alarmed singles | 0 | 0 to 79 |
| Highest frequency, storms included | 51.32 Hz | 51.41 Hz |
| Shed for singles, less one feeder each, over the optimum | 0.93 to 0.94 | 0.92 to 1.09 |

`tests/oracle/verify_ac.py CASE.m --seed 4818 --sample 400` solves verified sets by AC power flow. A set fails if it has no solution,
takes a voltage under 0.9 pu, or takes a branch over 102%.

| sets that fail | case1354pegase | ACTIVSg2000 |
| --- | --- | --- |
| Singles | 0 of 261 | 0 of 299 |
| Singles without the AC check | 73 of 245 | 1 of 300 |
| Pairs and triples | 3 of 511, at up to 105% | 0 of 771 |

Of 800 random pairs and triples, the tables alarm 289 and 29. Of all the alarmed sets that it judged, 697 of 728 and 399 of 430
really violate a DC margin or an AC limit.

`tests/oracle/verify_drift.py --seed 4817 --runs 3` lets the loads of the eleven grids drift for 10 s, at up to ten times the default
rate. No verified set passed 99.7% of a branch's limit.

`tests/oracle/verify_default.py --seed 4817` checks the local default at 70 to 110% of load. On the generated grids, every single, and
the three largest losses together, stay within 49.02 to 50.16 Hz, and no single loads a branch above 98.2%. No set exceeds 51.18 Hz on any of the eleven.

`ras-arm --threads 8` computes a rated table in 114 to 146 ms, and one for a stressed public case in 0.54 to 0.80 s (the medians of
three runs). The published cases take 1.0 to 2.7 s, because `ras-arm` waits for the AC check. A controller does not.

## Components

The real-time figures here are from a host that other jobs shared. The programs are in `build/bin`.

| program | result |
| --- | --- |
| `relay-campaign` | In virtual time, with one failed relay, 100,000 losses and 100,000 non-events gave no missed, repeated or false event. |
| `failover-benchmark --first-seed 100001 --seeds 5000` | In virtual time, a new table is in force 2.07 s after the leader's loss at the median, and 3.46 s at worst. |
| `ingest-benchmark` | Rated telemetry takes 0.2 cores, and ten times that takes 1.2. |
| `api-benchmark` | With 100,000 stored trips, the slowest read took 33 ms. |
| `long-run-benchmark` | With an episode every minute for five days, a controller's data levels off at 64 MB. One main-thread step took 170 ms, which would make a report late. |
