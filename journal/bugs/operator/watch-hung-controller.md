# `rasctl watch` missed an event when its controller hung

**Found by** an independent tester of the API (a model).

**Cause.** The client waited 15 s for the silent stream, and the next controller replays only 10 s.

**Fix.** `rasctl` leaves a stream that is silent for 3 s. A healthy one sends a status each second.

**Test.** `test_watch_prints_an_event_just_after_its_controller_hangs`.
