# Where the time goes at the target size

## Question

At the target size, which phase misses its limit, and is it short of processor time, held up by a few nodes, or waiting? The run needs 32 cores
that nothing else uses, so it has a machine of its own.
