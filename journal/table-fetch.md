# Fetching a table whose push was cut short

## Problem

At rated size, the leader and two followers paused 10 ms into a push. One second later the first loss named the new version, and the
second loss's detectors still lacked it. They could send no bitmap, and 96 targets at substations that also lacked it tripped after
104 to 209 ms. Random seeds on 20 substations had not shown it: a push of two zones is over almost at once.

A node asked one source every 170 ms, controllers and detectors in turn. Between the first request and the activation there is time for
four requests, so for two controllers, and three of the five were silent.

## Options

| option | result |
| --- | --- |
| Ask every controller for all missing sections. | Not built. Each detector would get five copies, most of all when answers are already late. |
| A follower repeats the push. | Not built. It needs a rule for which follower, and when, without a leader. |
| A detector sends its discovery request, whose answer is one fragment, to every controller, and continues with the first that answers. | Chosen. |

On `majority_pauses_during_a_push.toml` (400 substations, 40 zones), 6 of 16 seeds had late trips before, and none after. On 60
substations none of 40 seeds failed even before. Substations keep the slower rotation, because the bitmaps cover them.

## A storm stopped the push (partly fixed)

On real processes, the storm of seed 31002 (40 events 0.1 s apart, rated size) had 15 late trips. It passes in virtual time. The
first guess was the cost of the entry rule for 40 events at 1,200 substations. That only takes the overhead from 2 to 7 ms.

The log showed two other causes. The table in mid-storm took 1.2 s in place of 0.18, so it was pushed 45 ms before its activation and
every later event was held for 85 ms. A push also waited for 100 ms without an event, which this storm never has.

| variant, three runs each, no stolen time where measured | late trips of about 1,140 | slowest trip, ms | longest table, s |
| --- | --- | --- | --- |
| Unchanged | 4, 1, 21 | 220, 206, 133 | 0.93 to 1.28 |
| A push yields to events only in its first 250 ms (kept) | 8, 2, 0 | 113, 326, 100 | 0.96 to 1.10 |
| That, and the proof stops after 350 ms if over three losses are unsettled | 1, 0, 0 | 101, 94, 96 | 0.74 to 0.83 |

The first two rows alternated, and their first runs overlapped a compilation. The second row's gain is within the noise; it was kept
because a push that never ends is wrong at any speed. The third row still had a late report, and was not kept, because nothing had
checked the frequency bound of tables whose proof stops so early. The cure is a table that is ready in time, and trips that do not
wait in a hold for feeders that every candidate version selects.
