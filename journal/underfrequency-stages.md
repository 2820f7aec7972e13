# Under-frequency stages that stop in time

## The problem

In the random simulations, about two thirds of the episodes over 51.5 Hz had under-frequency trips. The
records showed three causes.

- A stage timed out although the one before had already turned the frequency.
- Substations that restarted or resumed during an excursion opened all their stages at once: 210 MW in one
  run, when the fall had stopped.
- A stage is 10% of the load, and on the 1,000 MW grid a surplus of that size passes 51.5 Hz.

The broken invariant is the same: load was shed with no evidence that a deficit remained.

## Options

Sixty generated grids of 20 substations each lost one to three supplies with every detector down. Of those,
41 reached the first stage. Frequencies are in Hz.

| a rise restarts the timer | delays, ms | runs over 51.5 | highest | mean nadir | lowest nadir |
| --- | --- | --- | --- | --- | --- |
| no | 200 | 7 | 52.95 | 48.50 | 47.98 |
| no | 200 to 400 | 13 | 53.45 | 48.42 | 47.80 |
| yes | 200 | 4 | 52.25 | 48.50 | 47.98 |
| yes | 200 to 300 | 3 | 52.04 | 48.46 | 47.89 |
| **yes** | **200 to 400** | 1 | 51.57 | 48.42 | 47.80 |
| yes | 200 to 500 | 1 | 51.64 | 48.38 | 47.73 |
| yes | 200 to 600 | 0 | 51.26 | 48.35 | 47.66 |
| yes | 200 to 800 | 0 | 51.33 | 48.30 | 47.51 |

Graded delays alone are harmful: the frequency falls further, and reaches the next stage. The restart alone
costs nothing. A wider spread removes the last case, but spends the margin to 47.5 Hz, where generators
commonly disconnect. For the last line of defence that is the worse failure.

A rise is measured from the last restart, not from the lowest sample. Otherwise noise of 0.01 Hz would block a
stage for ever.

Stages also pick up in turn at a substation's first measurement. That was chosen by argument, and its gain was
not measured alone.
