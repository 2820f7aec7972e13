# Tables as deltas

## Problem

At the target size a substation received 620 kbit/s on each plane, and decoded a whole table on its trip thread in every period, although the plan behind it was kept.
