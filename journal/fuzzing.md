# Fuzzing and sanitizers

**Problem.** Every decoder runs on bytes from a network or a user, and the test suites feed them mostly valid input.

## Reaching the code

Mutation cannot pass a signature, a checksum or zstd, so a fuzzer on raw datagrams tests only the outermost check.
Each such layer has two targets: one on the raw bytes, and one that applies the layer to the fuzzer's input. The state
machines take a MessagePack script of timed messages, and every message that they emit is sealed, which checks that
it fits in a datagram. Seeds come from the project's encoders at run time, so no corpus is committed or goes stale.

Mutated packets are not fed to the consensus core. It aborts by design when an authenticated peer breaks the
protocol, so each finding would be that assumption.

## What was found

- **A read past the end of a datagram, before authentication**, after 11,160 inputs. msgpack-cxx converts a string to
  `std::array<unsigned char, N>` by copying N bytes whatever the string's length. A table fragment is decoded
  before its signature is checked, and its signature is such an array. We had assumed that the library checked
  sizes. `common/codec.hpp` now has its own adaptor, which requires binary of exactly N bytes.
- **Two classes named `ras::Substation`**, the grid's record and the state machine, found when one fuzz program needed
  both. No file had included both headers, so it compiled, but `ras-substation` linked both. The state machine
  is now `SubstationNode`.
- **A property test that read an empty vector**, reported by both sanitizers: `RC_ASSERT(a || b)` evaluates `b` even
  when `a` holds.

Our own BER, IEC 104, MATPOWER and CSV code gave nothing in two to four minutes each. The one memory
error was in the layer that a library was chosen to make safe.

## The second pass

A list of every `decode`, `parse` and `load` function against the targets showed that these had none: the API's
routes, the controller's snapshot and log, the stored local default, the public key files, the emulators' batches,
the two files of a run on several hosts, and the audit's records. Two message types had no seed, so a test now
requires one for each.

The fuzzers found nothing in them, nor in wire version 2. One fault came from reading a decoder in order to write its
target: the emulator checked a forwarded packet's source, but aborted on an unknown destination.

The API's target starts a controller for each input, so that a request which is accepted goes on into a table. That
limits it to about 175 inputs a second, and mutation seldom turns `1.2` into a limit of its range. So 1,518 generated
requests with such limits were replayed through it once: settings, sheds of 5e-324 to 1e308 MW, and the largest IDs.
None failed.

Two reported timeouts, of 34 s in `table_file` and 13 s in `table`, were false: the inputs replay in 1 and 5 ms. The
shared host suspends batch jobs, and libFuzzer counts wall time.

`decode_body` then began to keep its parser between datagrams, so a truncated one could have affected the next. Its
target now compares every result with a new parser's, and found no difference in 620,000 inputs.

The code changed faster than the instrumented builds finished, so each result has its commit:

| commit | run | result |
| --- | --- | --- |
| bf601f0 | Both sanitizer suites | 592 unit tests passed in each. 51 and 52 cluster tests passed, and the rest were skipped. No report. |
| 5c10623 | All 32 fuzz targets | No fault. |
| 42ec505 | Address and undefined, the whole suite | 629 and 60 passed. No report. |
| 067a49b | The targets for datagrams, nodes, tables, the API and the stored state | No fault in the product. |
| cf42a71 | Thread: the unit tests, and 31 cluster tests before it was stopped | 650 of 651 unit tests passed. |
| 5f2a383 | Address and undefined: the unit tests | 651 passed and one failed. |
| f2a2878 | `envelope` | No fault. |

The failure at cf42a71 and 5f2a383, and the only report, was in the fuzzers' own driver. A controller had begun to ask
the field for the time, the driver did not answer, and so it had no table to read. It answers now, and had that fix for
the figures at 067a49b.

## Sanitizers on the whole test bed

g++ 12 with AddressSanitizer and UndefinedBehaviorSanitizer compiled 71 of 365 files in 9 minutes on the loaded host,
and was abandoned for clang. Three things then kept the runner and the shim out of the sanitizer builds:

- **Every process under the shim hung at start-up.** AddressSanitizer's allocator reads the clock under its lock. That
  reached the shim's `clock_gettime`, whose first call ran `dlsym`, which allocated. The shim now resolves that symbol
  when it is initialized, and makes the system call until then. Its disk hooks are instrumented; its clock hooks
  are not, since the runtime calls them.
- **ThreadSanitizer takes any `clone` for a fork**, so a child that shared the runner's memory reset the runner's
  sanitizer state. That build starts its children without `CLONE_VM`.
- **`ras-sim` did not link**, because clang 19 and Debian's fmt disagree on one symbol of `fmt::format_to`. It had one
  caller.

The only report was ThreadSanitizer's, on the guarded static in which the shim cached each `dlsym` result. The guard
should order those accesses, but was not seen to inside an interceptor. The cache is now an atomic. The symbolizer
then failed too, because it inherited the instrumented shim, so the shim removes itself from the environment.

## Recorded measurements

### Fuzzing

`run-fuzzers` builds one libFuzzer program with clang 19, AddressSanitizer and UndefinedBehaviorSanitizer
(`-DRAS_BUILD_FUZZER=ON`), and runs `JOBS` targets at a time. A crash, a sanitizer report, an input that takes
10 s, or any exception but `InputError` fails it. The corpus, the log and any failing input are in
`build/fuzz/runs/TARGET`. To replay an input, run `RAS_FUZZ_TARGET=TARGET build/fuzz/bin/ras-fuzz FILE`.
The targets make their own seeds, and the unit tests check that each seed is accepted.

With `tests/fuzz/run-fuzzers 120` on AMD EPYC virtual machines, no target found a fault:

| targets | input | inputs run |
| --- | --- | --- |
| `goose` | Ethernet frames and routable datagrams, on into a subscriber | 1.9 million |
| `iec104` | A master's byte stream, with timers and changing points | 0.25 million |
| `envelope` | WAN datagrams, before authentication; the reused parser is compared with a new one | 0.62 million |
| `detector`, `substation` | Sequences of messages, tables and samples, as if authenticated, and a stored journal | 0.71 and 0.84 million |
| `controller` | Whatever a field node can send with its own key, on into tables and make-up | 0.11 million |
| `api` | A request behind the HTTP library, on into a controller and its next table | 36,000 |
| `table`, `table_file` | Table sections and details, on into the entry rule; a stored local default | 1.8 million each |
| `stored_state` | A controller's snapshot and log entries | 1.1 million |
| `raft_link` | Packets between controllers, and the messages that they carry | 0.49 million |
| `event_stream` | Server-sent events | 1.4 million |
| `matpower`, `grid`, `settings`, `scenario` | Those files | 0.22 to 0.40 million each |
| `node_file`, `scheme_file`, `secrets_file`, `public_keys`, `users_file`, `profile_file`, `station_lan_file`, `iec104_file`, `inventory` | Configuration files | 0.27 to 0.48 million each |
| `feeder_csv`, `contingency_csv`, `priority_csv` | The operator's registers | 0.37 to 0.53 million each |
| `trunk`, `host_inventory`, `host_faults` | The datagrams and files of a run on several hosts | 0.63 to 2.3 million each |
| `run_records` | The records that the audit reads | 35,000 |

Two minutes a target finds shallow faults only. Not fuzzed: the HTTP library and the login, the test bed's control
messages and breaker positions, and the consensus core and the application of its log, which assume that authenticated
peers are correct. toml++, libcsv and zstd are linked without instrumentation.

### Sanitizers

`make test-asan` uses AddressSanitizer and UndefinedBehaviorSanitizer, and `make test-tsan` ThreadSanitizer. Each
builds everything with clang 19 in `build/asan` or `build/tsan`, the runner and the shim's disk hooks included. It then
runs the unit tests, the operator and multi-host tests, and nine fault scenarios on small clusters of real processes.
A failed test fails it, and so does a report from any process, which is kept in that directory's `reports`. `JOBS`
limits the parallelism.

At commit 339946a, with `JOBS=16` on a 32-core AMD EPYC, each build passed all 669 unit tests and 60 cluster
tests with no report, in 4 minutes. The system's libraries are linked without instrumentation.
