#pragma once

#include "controller/state/history.hpp"

namespace ras {

/// Bounds on the history, and thereby on a controller's memory, disk and restart time. They must
/// be the same on every controller.
struct RetentionLimits {
  std::size_t event_count = 10'000;
  /// Trips and entry feeders, over all events.
  std::size_t feeder_record_count = 600'000;
  std::size_t other_trip_count = 20'000;
  /// The newest versions are kept for events whose confirmations are late.
  std::size_t recent_table_count = 32;
  /// Earlier tables are kept up to this size too, for events that a partition has delayed.
  std::size_t recent_table_bytes = std::size_t{4} << 20;
  /// For the older tables that episodes used, newest first.
  std::size_t episode_table_bytes = std::size_t{16} << 20;
  std::size_t settings_revision_count = 256;
  std::size_t action_count = 4096;
  /// Besides revision 0.
  std::size_t model_revision_count = 32;
  /// For the tables that functional tests used, newest first.
  std::size_t test_table_bytes = std::size_t{1} << 20;
  /// For the versions that silent detectors hold, from the latest silence backwards.
  std::size_t silence_table_bytes = std::size_t{4} << 20;
  /// For the newest trace segments.
  std::size_t trace_bytes = std::size_t{8} << 20;
  std::size_t closing_count = 100'000;
};

/// What one command has moved out of the history, oldest first.
struct ExpiredRecords {
  std::vector<EventPointer> events;
  std::vector<TripRecord> other_trips;
  std::vector<std::shared_ptr<const SettingsRevision>> settings;
  std::vector<std::shared_ptr<const OperatorAction>> actions;
  /// ModelRevision::grid is null after a snapshot.
  std::vector<ModelPointer> models;
  std::vector<StoredOpening> uncommanded_openings;
  std::vector<Closing> closings;

  bool is_empty() const {
    return events.empty() && other_trips.empty() && settings.empty() && actions.empty() &&
           models.empty() && uncommanded_openings.empty() && closings.empty();
  }
  RAS_FIELDS(events, other_trips, settings, actions, models, uncommanded_openings, closings)
};

/// By the log index of the command.
using ExpiredBatches = std::map<std::uint64_t, std::shared_ptr<const ExpiredRecords>>;

/// Call at the commit of each version.
void record_silences(History& history, std::span<const std::uint32_t> silent_detectors);

/// Names each kind of record that has reached 90% of its limit.
std::vector<std::string_view> list_full_record_kinds(const History& history,
                                                     const RetentionLimits& limits);

/// Removes the oldest records, and whole episodes only, until the history is within the limits.
ExpiredRecords apply_retention(History& history, const RetentionLimits& limits);

}  // namespace ras
