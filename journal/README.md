# Journal

Each file records one design decision: the problem, every option with its numbers, and what failed. A file describes the code of its day.
The [manual](../README.md#documentation) describes the product of today.

## The scheme as a whole

- [The baseline](baseline.md)
- [What installed schemes do, and what we take from them](field-practice.md)
- [Promises added since release 0.1.0](added-promises.md)
- [What each mechanism is worth](mechanisms.md)
- [One thread owns the controller](controller-structure.md)
- [Layers, narrow contexts and parameter structs](layers.md)
- [One set of timing settings](timing-settings.md)
- [Whose time the scheme keeps](time-source.md)
- [Figures of earlier builds](earlier-figures.md)
- [The target size after the fixes of format level 2](target-size-check.md)
- [Leads that nobody has followed up](leads.md)

## Tables

- [The entry rule and its verification](entry-rule.md)
- [Which feeders a single entry takes](feeder-order.md)
- [A bounded shed](bounded-shed.md)
- [A strict bound on the load of every set](excess-bound.md)
- [Branch margins](branch-margins.md)
- [Large relief needs permission](large-relief.md)
- [Named groups](named-groups.md)
- [A proof for every triple](triple-proof.md)
- [The storm budget](storm-budget.md)
- [Surplus margins](surplus-margins.md)
- [Headroom after a recent loss](recent-loss-headroom.md)
- [Tables that no longer describe the grid](outdated-tables.md)
- [A radial line is a loss of supply](radial-lines.md)
- [The detector states what a radial line has lost](stated-loss.md)
- [Islands](islands.md)
- [The safe import limit is a search with the table's own planner](import-limit.md)
- [Ratings in MVA](ac-check.md)

## Units

- [Tripping units for a line](unit-trips.md)
- [The quality and the time of the unit planner](unit-planner.md)
- [Why losses with units ended insecure](pair-units.md)
- [Units on the trip path](unit-trip-path.md)
- [Units in the controller](unit-control.md)

## Speed and scale

- [A kept plan, and tables on time](kept-plan.md)
- [Tables as the live controller computes them](live-tables.md)
- [Tables after a loss](tables-after-a-loss.md)
- [The steady table at the target size](steady-table.md)
- [Most pairs need no power flow](pair-filter.md)
- [The time of a table on large grids](table-time.md)
- [Late tables fed on themselves](table-repair.md)
- [A faster AC check, and what the gain buys](ac-speed.md)
- [The field nodes' processor time and memory](field-cpu.md)
- [A field node's steady processor time, against its wake-ups](field-wake-ups.md)
- [A field node's work in a storm](storm-notices.md)
- [A field node's cost on a large grid](field-node-cost.md)
- [Large tables in the field](large-tables.md)
- [Tables as deltas](table-deltas.md)
- [When every node needs a repair](mass-repair.md)
- [Where the time goes at the target size](time-breakdown.md)
- [Running on many machines, and the stress size](multi-host.md)
- [The target size on many hosts, before and after the work on speed](target-size-on-many-hosts.md)
- [The cost of checking an event's signature](signatures.md)

## The trip path

- [One version for each episode](episodes.md)
- [Leases, early trips and urgent tables](leases.md)
- [Why trips wait](trip-waits.md)
- [Wrong answers on a slow host](slow-hosts.md)
- [Overloads: storms and starved nodes](overloads.md)
- [Urgent tables within a second](urgent-tables.md)
- [Rolling storms onto fresh tables](rolling-tables.md)
- [A stall chose the version](stalled-substations.md)
- [The top-up, computed by each substation](top-up.md)
- [One signed balance](signed-balance.md)
- [The trip path on a shared host](trip-path.md)
- [The trip path on a real host](trip-path-plumbing.md)
- [The 150 ms of a report](report-deadline.md)
- [When a detector repeats an event](event-repeats.md)
- [Fetching a table whose push was cut short](table-fetch.md)

## The network

- [Transport: multicast, unicast or a broker](transport.md)
- [Encoding, authentication and the field daemon's threads](wire-format.md)
- [Events without multicast](unicast.md)
- [Tables without multicast](unicast-tables.md)
- [Shedding on one side of a split WAN](wan-splits.md)
- [No one key speaks for other nodes](individual-keys.md)

## Detection and the station LAN

- [Detecting a loss from real relays](relay-voting.md)
- [A detector reports only a power that two sources support](power-comparison.md)
- [Detectors report the power that was lost](reported-loss.md)
- [A slow frequency meter](frequency-scan.md)
- [GOOSE on the station LAN](station-lan.md)
- [Lost GOOSE messages, and commands that a bay drops](goose-acceptance.md)

## Backstops and restoration

- [One estimator](one-estimator.md)
- [Three loops in place of the make-up](three-loops.md)
- [One closed loop behind every shed](closed-loop.md)
- [Evidence for a make-up](makeup-evidence.md)
- [The frequency loop](frequency-loop.md)
- [Under-frequency stages that stop in time](underfrequency-stages.md)
- [Over-frequency: the causes, and a closed loop behind them](over-frequency.md)
- [A supply that returns while its shed stands](returning-supply.md)
- [A local default that fits the loss](local-default.md)
- [Agreement on the local default](default-agreement.md)
- [A feeder closes only on proof](close-on-proof.md)

## Storage and upgrades

- [Raft over lossy datagrams](consensus.md)
- [Recovery from an old or empty disk](controller-recovery.md)
- [What a controller believes](controller-trust.md)
- [Torn writes](torn-writes.md)
- [The history stores statements](statements.md)
- [The identity of an event in the history](event-identity.md)
- [Trips that never reached the history](lost-trips.md)
- [Disk use, restart time and failover](long-run.md)
- [The format plan](format-plan.md)
- [Upgrades by a committed format level](format-levels.md)
- [Testing the upgrade](upgrade-test.md)

## The utility's data and screens

- [The monitor-only switch](monitor-only.md)
- [The import study](import-study.md)
- [Traces for the incident report](incident-traces.md)
- [Following the manual from a RAW file to a printed report](pilot-walkthrough.md)
- [Restoring by MW, and reserving the under-frequency plan](selected-restoration.md)
- [What the import assumes where a case is silent](case-import.md)
- [Reading PSS/E cases](raw-import.md)
- [The frequency model from dynamic data](dynamic-data.md)
- [An exemption belongs to a permanent asset key](asset-identity.md)
- [Changing the grid model in service](model-change.md)
- [Provisioning, key rotation and the operator's files](provisioning.md)
- [Telemetry from the EMS](ems-client.md)
- [The IEC 104 server's state](iec104.md)
- [The operator API inside a protection controller](operator-api.md)
- [One source for each answer to the operator](operator-answers.md)
- [Reruns of earlier fixes to the operator's view](operator-reruns.md)
- [Alarms that can be acted on](alarm-life-cycle.md)

## Testing

- [An audit that cannot be passed by doing nothing](audit.md)
- [Judge a run by its physical outcome](physical-outcome.md)
- [Did the redesign shed the right amount?](release-comparison.md)
- [One checker that judges by outcome](black-box-checker.md)
- [An independent check of the promises](promise-check.md)
- [Clients' records at rated size](rated-record-check.md)
- [The final check](final-check.md)
- [The deterministic simulator](deterministic-simulation.md)
- [The simulator's cost on public grids](simulator-cost.md)
- [The scenario runner](scenario-runner.md)
- [Grids that need the scheme](test-grids.md)
- [A clock that stops while the host stalls](stall-free-clock.md)
- [The time of `make test`](test-time.md)
- [Fuzzing and sanitizers](fuzzing.md)

## Single bugs

- [Tables, events and the amount shed](bugs/amount/)
- [Relays, meters and the station LAN](bugs/detection/)
- [The IEC 104 server](bugs/iec104/)
- [The monitor-only switch](bugs/monitor-only/)
- [Cases, registers and provisioning](bugs/input/)
- [Storms, size and the quorum](bugs/limits/)
- [The local default](bugs/local-default/)
- [Make-ups and top-ups](bugs/makeup/)
- [Changes of the model](bugs/model/)
- [Commands, alarms and screens](bugs/operator/)
- [Restorations and recloses](bugs/restoration/)
- [Consensus, history, restarts and upgrades](bugs/storage/)
- [The tests and the audit](bugs/testing/)
