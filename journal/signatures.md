# The cost of checking an event's signature

## Problem

With every repeat delivered on time, the three largest events on 80 ms paths took 115 ms in one profiled run. In
that burst, libsodium had 370 ms of 1,050 ms of processor time: 88 us for each of 1,396 nodes and three
events. Only 471 substations had anything to open.

## Options

| option | result | kept |
| --- | --- | --- |
| libdecaf's Ed25519 | 76 us in a loop on Zen 5, against libsodium's 68 | no |
| libsecp256k1's Schnorr | 49 us in the same run. A change of key type for a third of the cost. | no |
| OpenSSL's P-256 and Ed25519 | 56 and 89 us in `openssl speed` | no |
| Our own Ed25519 check with AVX-512 IFMA, commit 097cbc5 | 26.5 us against 60 in a loop, three alternations; about 43 against 88 in the burst. Three simultaneous events: 23.5 to 14.8 ms of overhead, one run each on a shared host. | no |
| Check later where the notice can open no feeder | below | yes |

The vector code agreed with libsodium on every test, small-order and non-canonical points included. It was
removed because curve arithmetic of our own would be all that stands between a forged datagram and a trip.
The quiet benchmark host then turned out to have no IFMA, so it would have gained nothing there.

Rejected on paper: RSA and hash-based signatures add 190 to 500 bytes, which is 0.3 to 0.8 ms on two
links. A MAC for each zone lets one stolen substation key forge events.

## Deferral

Worst overhead in ms, on 80 ms paths with 5% loss, alternating on an idle Zen 3 host:

| load | check at once | defer |
| --- | --- | --- |
| three events within 20 ms, no real-time priority | 21.1, 25.6, 23.2 | 12.4, 12.9, 14.7 |
| three events at one instant | 24.0, 25.8, 24.6 | 15.6, 18.7, 13.9 |

I had estimated a fifth of the burst for this, and had refused it because unverified input would reach the
safety logic. It reaches only the decision to wait. The substation evaluates the union of the known and the
claimed events, all on one table, and the entry rule is monotone. So a forged notice can only end a wait.
Any other WAN input is handled after the deferred notices. A substation with its own computer gains nothing.

**The first version was wrong.** It evaluated the pin as sent, but a substation corrects the pin of a
detector that has missed tables. The event opened nothing under the old pin, and the trip under the corrected
one came 44 ms late. The deterministic simulator found it within 300 seeds, because it runs the same queue.

**Across a table switch nothing was deferred**, since the events pin different tables. Whichever of them are
genuine, the episode's table is the pin of the first, so each pinned table is now evaluated for the earliest event
that pins it and all later ones. [trip-path.md](trip-path.md) has the figures, as attempt 30.

## Expired copies

A notice older than 400 ms took the full path, so that it would be counted. On an overloaded host each late
repeat then cost a signature check, which made the next ones later still. An expired copy that has no new
record is now counted unchecked. Together with a longer sleep in the repeat thread, this took the repeats'
p99 lateness in a growth cascade from 3.4, 2.4 and 2.4 s to 2.0, 1.2 and 1.0 s, in separate runs.
