# One estimator

## The problem

No module owned the answers to "what is open, why, and how many MW did that remove", "is the element in service" and "is the node silent".
Twenty-eight controller files read raw point records, and each fix had added a private interpretation of them. They could disagree:

- Three rules gave the MW of a trip. With no meter reading, one rejected a record that was 30% off the table, and two accepted any.
- A unit that reclosed at 5% had returned for the make-up and was out for the restoration, and nothing said that both were meant.
- `/zones` listed an uncommitted trip only until a table covered its event. That explains the [rated check's](rated-record-check.md) empty answer after 66 s without
  a quorum: the first table can be committed before the substations repeat their records. A unit test gives the same wrong answer on the old code, 1 s after the quorum returns.
  The run's own records were not examined.

## Options

| option | verdict |
| --- | --- |
| State machines that each sample advances | Not built. They add work to 120,000 samples a second, and a restarted controller or a new leader would have to rebuild their states from evidence anyway. |
| State machines advanced on a tick | Not built. They keep the same restart problem, and an answer can be a tick old when a report is due. |
| **States as a function of the evidence, computed on demand** | Built. The sample path is unchanged. The only stored state is each feeder's latest trip record, and the gaps of slow scans. |

The transitions are therefore documented with each enum, and the trace tests observe them; no code stores a previous state.
The estimator states what happened. Whether to shed for it, and for how long, stays in `backup_shed`.

## Beside the old code

A temporary build ran the old functions at every make-up check, and the old list of shed feeders at every slow tick. It covered 100 seeds of each mix from 3100:
119,096 checks of a demand, 1,490,860 of a command and 6,726,849 of a shed feeder. The counts are of checks, so one disagreement counts many times.

| answer | disagreements | explanation |
| --- | --- | --- |
| A command's state, the required MW, a demand's end, a restoration | 0 | |
| The MW that the commands opened | 8 | A trip's record now counts for a feeder that the table took as open. |
| Uncommanded MW | 472 higher, 46 lower | The one MW rule also reads the records of events, and uncommitted ones. Of the higher ones, 414 differ by under 1 MW. In one episode the difference was 91 MW, among feeders that the table took as open and the leader had not measured. By the code only their trips' records can give that, but the run was not traced. |
| Shed only in the old list, and measured closed | 409,341 | The old list kept a reclosed feeder until the ledger recorded the close, or until a table covered its event. |
| Shed only in the old list, and measured open | 532 | A target that was open before its command, or was opened again later. The scheme's command has not removed it. |
| Shed only in the new list | 45,639 | A substation's record that was not committed yet. Of these, 27,950 are under-frequency trips, which the old list lacked until their commit. In 3,185 the record arrived before the position. |

The controller's unit tests have run-downs, which those mixes lack. They showed two more kinds:

- A target that was reclosed on over-frequency, once the surplus has gone, was in no list. It is now `reclosed` with 0 MW. The sums are equal.
- In 74 checks the lists of demands differed. The one change of rule that can cause this: a supply whose relays show a run-down while its meter is silent is now `running_down`, as it is when the meter shows that.
  The old rule took it as out unless the make-up followed the run-down.

**The comparison found a bug in the new code, which every existing controller test had passed.** I gave an opening of unknown load its nominal load as the upper bound.
A restarted leader first hears each long-open feeder as a new opening, so it credited up to 676 MW that nothing had removed, and would have withheld a make-up.
A table that takes a feeder as open now gives it 0 MW. The trace tests found a second: a crew's later opening inherited the cause of an earlier trip.

## Outcome

100 seeds of each mix from 31000, on the commits before and after the make-up, tables, reports and alarms moved. A changed table shifts a run's random stream, so single seeds differ by chance.

| | before | after |
| --- | --- | --- |
| Insecure episodes, of 3,281 | 303 | 302 |
| Under the first stage; overloaded; over the upper limit | 208; 99; 0 | 209; 97; 0 |
| MW shed | 497,319 | 497,234 |
| Seeds with a violation | 7 | 7 |
| CPU seconds, one run each on a saturated host | 982 | 1,032 |

Six of the seven seeds are the same. Broad seed 31016 lost a late trip, and 31013 gained a make-up above its entry. In that episode the old and new rules agreed at every check, and the shortfall was -0.1 MW.
The make-up came from the unchanged rule that relieves an overload with up to the load that has closed since the table's snapshot, here 71 MW.

The added CPU time is periodic, not for each sample: the element states take one more snapshot every 500 ms, and each snapshot lists the openings.

## Rules and lines

| | before | after |
| --- | --- | --- |
| Controller files outside the estimator that read point records | 28 | 4 |
| Rules for the MW of a trip | 3 | 1 |
| Rules for an element's service after its loss | 5 | 1, with a graded recovery for restorations |
| `backup_shed`: lines; functions; named thresholds | 2,422; 90; 33 | 1,374; 48; 14 |
| `estimation`: lines | 0 | 2,117 |

The four remaining readers check meters, authorize samples or count heard points. The snapshot's own screening in `src/arming/estimation` still decides
the positions that a table uses, and its 1.5 s silence. The three silence timeouts remain, since a report, a table and an alarm need different ones.

**The shed logic is smaller, and the controller is not.** The move added 570 lines, where a review had expected 1,300 fewer. About 600 of the estimator's lines moved almost unchanged, and the
rest gained declarations, states and documentation. Each special case is pinned by a test of a real failure, so none could go while the make-up still reconstructs
an episode for 90 s. They are now in few places: `find_close_cause`, `estimate_supply`, `is_supply_falling` and the run-down half of `shed_demand.cpp`.
The ledger's trip inference also remains, on the estimator's positions.

## Failed breakers

A jammed breaker was left out of the tables only for its episode's 8 s. It was then armed again, in an entry that was called verified.

| option | verdict |
| --- | --- |
| Derive the failures from the stored trips on every replica | It misses false contacts and repairs, which only telemetry shows, and changes what an old log gives. |
| Inhibit the feeder in the settings | An inhibit is absolute, blocks a restoration, and is the operator's own record. |
| **The leader commits failures and clearances** | Built. Each is a maximum of times, so their order does not matter, and a new leader cannot record a cleared failure again. |

I first armed a failed breaker like a silent substation's feeder. The test still found it in the entry: the relief program grouped the feeders of a bus, so it took the
failed ones with their healthy neighbours. Each kind now has its own group, which also corrects a silent bay at a substation that is heard. A failed feeder costs 1,000 times
a healthy one. The local default is computed again only 10 s after the latest event, so that no episode is split between two defaults.

The fixed seeds' outcome limits hold with it, and with the commands on the estimator. Neither step has had the comparison on 200 seeds.
