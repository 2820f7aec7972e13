# Large relief needs permission

**Problem.** The planner secured a single at any cost within the safe surplus. On case2869pegase one line armed 8,629 MW in DC against an overload of 331 MW.

**Choice.** Relief of over 5% of the load and over ten times the largest overload is not armed until it is allowed for the contingency. That grid's
largest entry falls to 3,933 MW, and one more single is alarmed. The tables and defaults of nine small generated grids did not change.

- The unbounded entry is planned first, and planned again only if it exceeds the bound. Other entries stay as they were, and the engineer sees what permission would arm.
- A combination is bounded on what it adds, against the overload that its members' entries leave. A bound on its total would refuse a correction of
  one feeder wherever two legitimate singles add up to 5%, and could not remove those singles anyway.
- The make-up drops large relief whole. Cut to the bound, it would shed the next part in its next round.
