# A functional test failed on a large substation

**Found by** an independent tester (a model).

**How it showed.** With 681 targets at one substation, a test ended as `failed` for 233 of them. All were commanded within 86 ms.

**Cause.** Each retry sent only the newest 112 records, and the retries backed off to 2 s. The leader took the missing records for missing commands.

**Fix.** A retry sends every record, in bursts of eight datagrams that are 40 ms apart. The leader waits 1 ms longer for each target before it fails one.

**Cost.** Without a quorum, a substation with over 112 unacknowledged records repeats all of them every 2 s.

**Tests.** `ConfirmationQueue.SendsEveryTripOfALargeShedInPacedBursts`.
