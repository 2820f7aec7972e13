# Provisioning, key rotation and the operator's files

## Problem

The test bed provisions 1,400 nodes for every run, and each substation has 8 MB. In the field, a node must hold no secret but
its own, and keys must change with no gap in protection. The figures are in the last section.

## Files

One TOML file for each node would repeat 200 public keys and the address book 1,200 times. The files are split by who shares them,
and equal content is hard-linked: 24 MB on disk for 1,403 nodes. Public keys are binary, since nobody edits them. Addresses stay TOML, as ranges.
Nothing is synced until the end, and the test bed skips that too.

Each epoch's public keys are a file of their own that never changes. A step then replaces one file, `secrets.toml`, atomically, and a node can be
reloaded at any instant of a rotation.

A wrong guess: I checked a secret against the node's public key, to catch a directory copied to the wrong machine. The test for it failed,
because a substation holds no substation keys, so the check did nothing on the role with the most machines. `secrets.toml` now names its owner.

## Rotation

Two steps cannot work: a node that sends under the new key is not heard by one that has not loaded it. With accept, send and retire, nodes one step apart
always share a key. The remaining risk is an operator who takes a step too early, so heartbeats carry the epochs and `rasctl keys` refuses until every
node reports the last step. The test reloads half of the nodes at each step, trips the largest contingency, and compares the breakers with the entry.

## Registers

| question | options | choice |
| --- | --- | --- |
| Encoding | Detect it, or be told. | Be told. A wrong guess would change names without an error. |
| A zone written as `3` | An ID or a name. | A name. A case's "Zone 3" can have ID 2, so falling back to IDs would move the wrong zone. IDs have a column of their own. |
| `1,234` and `1.234` | Guess from the delimiter, or refuse. | Accept if another cell of the column settles it, and otherwise refuse. My first rule read `1.400` in a semicolon file as 1.4. |

Of 169 variants of the three registers as spreadsheets save them, 114 gave the same result, 3 kept a name as typed, and 52 were refused with
the file and the cause. Those are mostly bad values, plus total rows, unit rows and negatives in brackets.

The first example deployment failed with "no generator has a positive participation". The importer had made the largest unit an interconnector, as it does
when it derives contingencies, and that guess survived the operator's own list. On a large case it would have removed that unit's governor and inertia from
the model with only a note. With a contingency list, the importer now guesses nothing.

## Procedures

Every command block of `docs/operations.md` was extracted from the page and run in a Debian 12 virtual machine, from the packages, on the example deployment. One controller, one
detector and one substation ran under the real units, and the other nodes as plain processes on the same machine. It is not part of the test suite.

The first attempt stopped at the backup, because the scheme was not armed. That was correct: there was no equipment, so no telemetry and no new table. The
second attempt added simulated equipment. Reading the upgrade again showed that `status --wait-healthy` could pass on the last heartbeat of the old process, even if the
new one had crashed. The procedure now waits out the silence timeout first.

## Recorded measurements

### Rated size

From `build/bin/api-benchmark`, on a loaded 32-core AMD EPYC virtual machine: provisioning the rated grid's 1,403 nodes takes 0.9 s, the local default
included and the final sync not. A substation loads its configuration in 0.4 ms.
