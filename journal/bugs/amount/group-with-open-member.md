# A named group with one member out shed nothing

**Found by** an independent tester of the core (a model).

**How it showed.** One of five circuits was out for maintenance. The loss of the other four was shown as verified, shed nothing,
and left 143%.

**Cause.** An open element stays armed in case it returns, and the group's feeders needed an event of every armed member.

**Fix.** A group consists of its members that are in service.

**Tests.** `SmallGrid.GroupWithAnOpenMemberShedsForTheOthers`.
