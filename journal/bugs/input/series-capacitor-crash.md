# A series capacitor's bypass aborted every controller

**Found by** an independent tester of the shed amount (a model).

**How it showed.** With 50% midpoint compensation, opening the bypass aborted five of five controllers as "singular". The network
was solvable.

**Cause.** The LDLT factorization does not pivot, and the susceptances of one bus added up to 0.

**Fix.** A bus with a zero or tiny pivot is eliminated last. A network that is really singular fails only that calculation. In the
rerun, no controller exited.

**Cost.** Such a network is factored more than once.

**Tests.** `SeriesCapacitor.*`.
