# The identity of an event in the history

## Problem

Of 14,400 random runs, 18 lacked an acknowledged trip in the final history, 75 lacked some trip, 22 lacked a loss, 144 had more
events than losses, and 52 had a trip that had not happened.

My first guess was that Raft had lost entries. No sampled run showed that. For 26 runs with too many events, I listed the physical
losses of each contingency beside the stored events. All but one had a clock error of 1 s or more.

| cause | effect |
| --- | --- |
| A node that had just started dated a loss on its wall clock, and confirmed that date long after its time had been corrected. | A second event, 1 s, 37 s or 1 h away. |
| A report with a known ID and an earlier time was taken for the same loss on a wrong clock. | An earlier loss with a reused number was acknowledged and never stored. |
| Events from before a backward step of the time were not found by their time. | One more event for each number in the journals. |
| A follower forwarded trips under IDs that only it had assigned. Found by reading the code. | Trips stored under another loss. |
| A detector dropped its partner's losing report before it read the number. | The two stayed one apart, so each ID named two losses. |

The audit also confused reused IDs, which accounts for an unknown share of the counts above.

## Options

| option | verdict |
| --- | --- |
| Always derive the number from the time. | Removes nearly all reuse, but not the duplicates, and every ID gets nine digits. Used only for a contingency whose numbers are derived already. |
| A random identifier for each report. | Two detectors still need the time to agree on one loss. |
| The controller dates a report by its arrival. | A replay or a paused controller then makes a new event. |
| The sender corrects its own dates, and the controller accepts only senders on its own time. | Chosen. A node knows the size of its own step exactly, and repeats until it is acknowledged. |

Only the last was built. A corrected record keeps the signed time, because a journal that was written before the correction still
has it. That match allows 85 ms and not 1 s, since a wrong date can fall on another real loss of the element.

At first a node shifted every unacknowledged event. That moved a correctly signed event an hour away from its own table when the
whole scheme restarted on wrong clocks, so only events that were signed on unconfirmed time move now.

The next 7,200 new runs had 0 missing acknowledged trips, 9 missing trips, 1 missing loss and 11 extra events. Detectors had
stopped signing on unchecked time in the same build, and the audit's matching had changed, so the gain of each change alone was
not measured.

## One witness

An event that one substation reported was ignored unless its element was still open, so that a stolen key could not cause a
make-up. This lost real trips: the detectors had restarted, and the element had returned. Such an event is now stored after 10 s,
when no make-up can follow. It is alarmed, and claims no feeder for a restoration. The price is that a stolen key can fill the history.

## Which version

A report with no table took the active version. That version may never have reached the field, for example when its leader died
before the push. The history now takes the version that the trips name, and the reports take the newest that a heartbeat has named.
I rejected storing every event on its trips' version, which would split overlapping events into separate episodes.

## Inferred trips

Telemetry shows that a breaker is open, and not since when. A restarted controller took its first sample for the opening, so it
credited events with feeders that under-frequency had opened. My first fix trusted the table that its targets had been closed, and
the next sweep still had such runs: a table is up to 10 s old. A trip is now inferred only by a controller that was running before the event.

## The lost power after a start

A detector that first hears a relay during a loss sees an open breaker and a lagging analogue value. It votes when that value falls,
up to 250 ms later. Four of 14,400 runs reported a value from the decay, such as 27 MW for 108 MW. Rejecting that value made three of
them worse: the voter fell back on the present value, which it checked against the time of the vote, and reported 0.1 MW for 216 MW.
Both values now need a reading from before the loss began. Without one the report has no power, and the table's applies.

## Detectable after a start

A relay counted as ready from the detector's start, although its vote needs 250 ms of observed power and the report a checked clock.
Counting every suspended relay as not ready would be exact, but would mark the element unprotected at each restoration. So only the
start counts. A relay with an analogue value that has never been heard still counts as ready for 10 s.

## Not done

In 4 of 14,400 runs an episode has a version that none of its trips used. `mixed_versions` is raised in each. The history derives the
version from the reports that it holds, and the substations probably had other reports or tables. Storing the trips' version would let one
substation's first confirmation change the entry that a make-up is sized by, so it needs a quorum rule and a full sweep.

Detectors keep no journal. A loss that opens no feeder is lost if they all restart while no quorum exists.
