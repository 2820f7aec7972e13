#pragma once

// How a loss stays one event of the history when the clocks that dated it were wrong.
//
// The controllers identify a loss by its contingency and its time, so they take times only from a
// node whose time agrees with theirs. A node that steps its time first moves everything that it
// still has to confirm by the same step. The time that the detector signed remains recoverable, and
// identifies the copies that a restart has left uncorrected.

#include "scheme/protocol/messages.hpp"

namespace ras {

/// Two reports that are each misdated by at most this much are still one loss.
inline constexpr Duration max_dating_error = timing::loss_window / 2;

/// Whether detected_at differs from the time that the detector signed.
bool is_time_corrected(const EventRecord& event);
/// Adds step to detected_at and to clock_correction. An event that was signed on confirmed time
/// keeps that time, which is also its table's.
void shift_event_time(EventRecord& event, Duration step);
/// Adds step to the times of the trip and of the event that it names, unless the event keeps
/// its time.
void shift_trip_times(TripRecord& trip, std::optional<EventRecord>& event, Duration step);

/// Whether two real reports are of one loss by the times that their detectors signed. A wrong time
/// can coincide with another loss, so this tolerates a smaller difference than is_same_loss.
bool has_same_signed_time(const EventRecord& first, const EventRecord& second);
/// Whether two records are copies of one report, whatever their IDs and time corrections.
bool is_same_report(const EventRecord& first, const EventRecord& second);

}  // namespace ras
