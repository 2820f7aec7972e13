# Surplus margins

## The problem

A manual shed that a table has not measured uses the storm budget. Any such surplus ended the assurance of the sets of up to three, and the budget's loose bound
decided. That bound adds up the members, so 1 MW withheld 49 of a verified pair's 62 MW on stressed ACTIVSg200. A substation cannot compute the exact load: it holds one zone.

## Options

| option | result |
| --- | --- |
| Ignore a small manual shed. | Rejected. Tables trim their largest triples exactly to the limit. |
| Reserve room for it in every table. | Rejected. It takes relief from singles at all times. |
| Order the shed only once a table allows for it. | Rejected. It delays an emergency action by 1.4 to 3.4 s. |
| One margin for all sets. | On a stressed grid it is about 0, because of a few triples. |
| One margin for each size, and a list of the sets with less. | Chosen. The search for excessive sets finds them, with a lowered limit. |

Pairs leave room for a third event, so nearly all low margins are those of triples. These are the pairs and triples with a margin under each share of the budget.
The search ends at 1,000.

| grid | 1/2 | 1/4 | 1/8 | 1/32 |
| --- | --- | --- | --- | --- |
| Generated, 300 contingencies | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Stressed ACTIVSg200 with units, 25 | 15; 317 | 0; 100 | 0; 31 | 0; 8 |
| Stressed ACTIVSg2000, 600 | 135; 1,000 | 0; 1,000 | 0; 353 | 0; 31 |
| case2869pegase with units, 600 | 0; 12 | 0; 0 | 0; 0 | 0; 0 |

On one core of a busy host, a search took under 1 ms on the generated grid. On the two national grids it took 41 ms at 1/8, and up to 210 ms at 1/2. So grids with over 150 contingencies start at 1/8.

## What remains

A manual shed above the margin falls back to the loose bound, and so does a set with a large export, a repeated member or over three members. The what-if counts the manual sheds since the snapshot,
and alarms a set whose relief they withhold.
