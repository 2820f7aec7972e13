# Testing the upgrade

Every stored format had changed since release 0.1.0. Unit tests decoded its files, but nothing ran
the daemons on a deployment that it had written.

| option | cost | result |
| --- | --- | --- |
| Build the release from git, and record in the test | A second build, and 4 min of real-time history | Too slow for the ordinary tests. |
| An archive that the release wrote | 586 kB; about 35 kB without SQLite's free pages | Chosen. The test provisions new keys. |

The release takes a snapshot after 10,000 entries. The recorder makes its history twice, with 10,000
refused rollbacks between, so each kind of record is in the snapshot and in the log.

## What it found

The files all decoded. The faults came from the log holding commands, not results: a replay runs
today's rules.

- An event on the local default replayed as 200 MW on 4 feeders, where the release had recorded
  500 MW on 10. Its standing contingencies had been dropped from the record. Released events now
  keep them, and replay by the released rule.
- Replayed operator actions gained element names in their text.
- A replaced version read as empty while the detectors were silent, because their present state was
  applied to every version.
- Not fixed: an event that is only in one substation's journal is ignored once its element has
  returned. The release confirmed it by the relay's count, which no longer reaches the controllers.
  Accepting it unconfirmed would let one substation invent events.
- In the two tables after 750 MW was restored, the line's entry had 50 and 0 of the 120 MW that it
  needs. [bounded-shed.md](bounded-shed.md#a-single-gave-way-to-its-pair) has the cause and the fix.

## A limit that depended on timing

The test once saw five 50 MW feeders open for a 200 MW import. A make-up was suspected. Printing each
live table showed that the three versions after an earlier loss have no headroom, and arm the whole
import rounded up to feeders. Meter noise of 0.01% then decides between 200 and 250 MW. Rounding the
loss to the nearest unit would only move that edge. The test now waits for a table with headroom, and
keeps its limit.

## A wrong guess

The first recording read the API with the field running. The release then showed a jammed breaker as
`tripped`, because a later event had opened it. That came from telemetry and was never stored, so the
recorder reads from controllers that run alone.
