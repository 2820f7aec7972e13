# Two checks of the audit ignored the timing settings

**Found** by an independent tester of the core (a model).

**Symptom.** With a table period of 10 s, a correct run failed P6 for having no table in 8 s. With a delay of 250 ms and a deadline of
400 ms, the repeats of a command to a jammed breaker failed P8.

**Cause.** Both limits were constants, and the run's description lacked the table period.

**Fix.** The limits grow with the settings. At the defaults they are unchanged.

**Tests.** `longest_table_period.toml` and `AgeLimitOfARepeatedCommandFollowsTheTiming`.
