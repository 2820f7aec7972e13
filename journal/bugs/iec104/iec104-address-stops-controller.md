# An unavailable IEC 104 address stopped the controller

**Found by** an independent tester of the field interfaces (a model).

**How it showed.** A controller whose optional IEC 104 address could not be bound exited at its start.

**Cause.** The server's constructor threw.

**Fix.** The server logs `iec104_listen_failed` once, and retries.

**Tests.** `test_controller_runs_while_its_address_is_in_use`.
