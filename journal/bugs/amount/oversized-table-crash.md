# One accepted gain put every controller in a crash loop

**Found by** an independent tester of the shed amount (a model).

**How it showed.** With `gain_scale` 3 on a grid of 6,000 feeders in two zones, all five controllers aborted, and again after a
restart.

**Cause.** The encoder had no size limit and the decoder had one, so an undecodable default was committed. Any exception in a
calculation also ended the process.

**Fix.** Amendments stop at a hard size, and a table is decoded before it is proposed. A failed calculation raises
`computation_failed` and is tried again. In the rerun, all five controllers stayed up.

**Cost.** One more decoding of each table. Sets beyond the size are alarmed.

**Tests.** `SmallGrid.TableThatItsReadersWouldRefuseIsNotEncoded`, `ComputationFailure.*` and `ParallelFor.*`.
