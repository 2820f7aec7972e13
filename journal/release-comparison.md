# Did the redesign shed the right amount?

## The question

The estimator, the three loops and the signed balance replaced the make-up's inferences. Their targets had been measured only in parts, on tuning seeds.
This is one measurement of commit ee37e271 against release 0.2, on new seeds. [The figures](../docs/figures.md#simulation) have the tables.

Both builds play the files that release 0.2 generates, with `dispatched_pickup = false`, since that release otherwise restores in one step and meets a heavier grid.

| target | result | |
| --- | --- | --- |
| At most 40% as many episodes under the first stage | 318 against 1,013: 31% | met |
| No more overloaded, and none over the upper limit | 364 against 455, and none. The highest peak was 51.4999 Hz, against 51.48. | met, with no margin |
| At most 2% more shed where the release was secure | 2.5% less | met |
| 1,000 scenarios | 869: the host had no more time | missed |
| No shed of the frequency loop in 1,000 runs with correct entries | None in 900. Other seeds of the same rule gave 1 in 500, so the rate is not zero. | not shown |
| The rated grid stays above the first stage with its largest import unreported | 17 of 17 runs with filters of up to 200 ms, and 0 of 3 with 500 ms | met only for fast meters |
| The controller's shed logic is smaller | See below | missed as a whole |

The largest loss that a 500 ms filter covers was not measured.

**The count under the first stage is too high for the new build.** An episode's nadir is predicted from its state 3 s after its last loss, and the loop sheds for a slow fall later than that.
With 30% of the breakers jammed, 8 of 60 runs were counted, and the sampled frequency of 100 never went under 48.92 Hz. The measure was left as it is, since it errs against the change.

## Newly insecure episodes

Of the episodes that the release kept secure, 80 were not: 29 under the first stage and 51 overloaded. In the other direction there were 842. Two runs diverge after their first difference, so a pair is not always
one case. I read three from a trial on other seeds. Two lost both circuits of a corridor beside an import, and one lost a line after the controllers had died. The audit found a stated limit for each of the 675 insecure episodes.

## The violations

Twelve runs violate a rule, against 14 by the release's own, weaker audit. Each reading is from the records. The seeds are 4300000 plus the number.

| seeds | finding | reading |
| --- | --- | --- |
| 141, 214, 536, 599, 760 | P5: 9 to 24% over the entry | A storm continues on a new table. A known issue, and now the most frequent. |
| 400 | P5: 12% over the entry, with a replacement | The leader did not count the frequency loop's trips behind a partition. A directed case gives 40%, and is now a known issue. |
| 569 | P5: the same rule | The replacement was needed: 81 MW for a loss of 78, of which nothing had opened. The audit also counts earlier trips of the loop, which a crew had closed. |
| 153 | P3, P8: a loss was not reported | One of the unit's three relays was silent, and a second had a false contact. The vote tolerates one, and the audit has no excuse for two. |
| 515 | P8: one feeder outside the entry | An early trip; see [the seeds that still fail](slow-hosts.md#seeds-that-still-fail). |
| 680 | P9: the reclose was needed | Five losses in 0.5 s on a table with no headroom: 392 MW opened for 311 MW of lost supply. Two units were shed for by more than they still delivered. |
| 835 | P1, P7: one loss stored twice | A detector restarted 0.4 s after it. A known issue. |
| 837 | P5: nothing opened on the default | The report named a roster, with no quorum, and 60% of the packets were lost from 23 ms later. The frequency loop shed 1.5 s later. Not diagnosed further. |

No excuse was added for any of them.

## Rules and lines

Conditions are the occurrences of `if`, `&&`, `||` and `?` outside comments.

| lines; conditions | release 0.2 | now |
| --- | --- | --- |
| `controller/backup_shed`, without the replacement of units | 2,412; 378 | 1,965; 290 |
| The replacement of units | 0 | 342; 37 |
| `controller/estimation` | 0 | 2,107; 311 |
| A substation's make-up, or its frequency loop and quota replacement | 263; 49 | 776; 80 |

The code that decides a shed is 19% shorter. With the estimator that feeds it, the controller's is 69% longer, although other components use that estimator too.

## What was kept

`LossHistory` was to go with the default's private sums. It stays: a substation that has restarted needs the events that its table still leaves open, the default needs them where a detector has never
held a table, and a substation of release 0.2 requests them during the upgrade.
