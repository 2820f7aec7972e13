# Torn writes

**Problem.** The shim's power loss undid every unsynced write, and the deterministic simulator applies a write whole
or not at all. Both assumed what should be tested: that the real stores turn a torn write into one of those outcomes.

## Where to tear

| option | why not, or why |
| --- | --- |
| Bytes in the deterministic simulator | Its disk holds Raft's structures, not SQLite's pages. It would test a model of the store. |
| Power loss in cluster scenarios alone | A controller has unsynced data for about a millisecond in each write, so a scenario's few power losses almost never tear anything. |
| **The real stores under the shim, killed at a chosen disk operation** | Chosen. About 15 ms for each crash. |

The undo log already had each write's previous bytes, so any intermediate version of a file can be rebuilt. Each
sector then takes its content from a version of its own. A directory's names survive all together or not at all:
choosing each name separately can leave a rename's source and target as two links to one file, which a journalling
file system never does, and the next write to the temporary name would then destroy the real file.

## What was found

I expected damage to SQLite's write-ahead log or checkpoint. There was none: no torn sector lost a committed write or
made a store unreadable. Both losses were syncs that our code omitted.

| code | failed loads in 720 runs: Raft store | journal |
| --- | --- | --- |
| As it was | 57 | 52 |
| The data directory's creation synced | 0 | 3 |
| What is loaded is synced first (12,000 runs) | 0 | 0 |

- **The data directory was created, but its parent was not synced.** The whole store could vanish after writes that had
  been reported durable. The shim had treated `mkdir` as durable at once.
- **A restart trusted unsynced data.** A process killed between its write and its sync leaves the write in the page
  cache. Its successor loads it and acts on it: a controller counts the entries as stored, and a substation recloses
  on those operation counts. A power loss then takes them back. SQLite's recovery does not sync the log that it reads.

The second needs a kill at one particular operation, then a restart that writes nothing, then a power loss. For the
Raft store, 720 random runs missed it and 7,200 found it once. So two tests now try that sequence at every operation;
they failed at 2 of 50 operations for the Raft store, and 2 of 16 for the journal.

## The method and its result

### Power loss

`tests/power_loss` runs the controller's store (Raft log, hard state and snapshots, which hold the history) and the
substation's journal under the fault shim. It kills the writer at a chosen disk operation,
and half of the time tears what was not synced. Each load must return the last state that was reported durable or
loaded, or that of a write in progress. `RAS_POWER_LOSS_SCALE=N` multiplies the number of seeds. With 25, which is
24,300 runs of the writer, no load failed.

The deterministic simulation relies on this atomicity: there, a write in progress is either lost or complete.

### Fault shim

The runner preloads `libras_shim_preload.so` into the nodes that a scenario gives clock or disk
faults. It reads the current faults from a shared file, so they change while the node runs.

| action | effect |
| --- | --- |
| `skew_clock` | Shifts `CLOCK_REALTIME`, `gettimeofday`, `time` and the kernel's receive timestamps. Monotonic time is unchanged. |
| `slow_disk` | Each `fsync` and `fdatasync` under the data directory sleeps first. |
| `fill_disk` | Each write under the data directory fails with `ENOSPC`. |
| `power_loss` | Undoes every write, creation, rename and removal that was not synced. |
| `power_loss` with `torn_writes` | Leaves a part of what was not synced, chosen by the scenario's seed. A file keeps none of its unsynced writes, all of them, a prefix with the last one torn, or a different prefix in each 512-byte sector. A directory keeps all or none of its unsynced creations, renames and removals. |

The shim does not see writes through `mmap` or C stdio, which the daemons do not use for their data.
