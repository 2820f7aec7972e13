#pragma once

// The payloads of the replicated log.

#include "history/records.hpp"

namespace ras {

/// A version, or a new local default.
struct CommitTable {
  StoredTable table;

  RAS_FIELDS(table)
};

struct RecordTrips {
  /// Each replaces any stored record of its event.
  std::vector<EventRecord> events;
  /// One whose event is neither stored nor in events is ignored.
  std::vector<StoredTrip> trips;

  RAS_FIELDS(events, trips)
};

/// Feeders to open on the controllers' initiative: a make-up or a manual shed.
struct TripOrder {
  TripCause cause = TripCause::makeup;
  std::vector<FeederId> feeders;
  TimePoint issued_at{};
  TimePoint expires_at{};
  /// Make-up only: the episode's latest event, and its version.
  std::optional<EventRecord> event;
  Version version = default_version;
  /// Make-up only: the targets that were known to be closed and that feeders replace.
  std::vector<FeederId> replaced_feeders;

  RAS_FIELDS(cause, feeders, issued_at, expires_at, event, version, replaced_feeders)
};

struct CommitMakeup {
  /// How many feeders the episode had excluded or ordered when this was planned. A command that
  /// finds another count is void, so that two plans for one deficit cannot both take effect.
  std::uint64_t expected_feeder_count = 0;
  std::vector<FeederId> excluded_feeders;
  TripOrder order;
  /// False if a power flow shows that the order does not give back the lost relief.
  bool is_sufficient = true;
  /// See StoredEvent::presumed_feeders.
  std::vector<FeederId> presumed_feeders;
  /// See StoredEvent::withdrawn_feeders.
  std::vector<FeederId> withdrawn_feeders;

  RAS_FIELDS(expected_feeder_count, excluded_feeders, order, is_sufficient, presumed_feeders,
             withdrawn_feeders)
};

/// Telemetry has shown these feeders closed, each at the given time.
struct RecordClosedFeeders {
  std::map<FeederId, TimePoint> closed_at;

  RAS_FIELDS(closed_at)
};

/// A request that the leader has accepted, with the feeders that it chose.
struct CommitOperatorRequest {
  OperatorRequest request;
  CommandResult result;
  TimePoint decided_at{};

  RAS_FIELDS(request, result, decided_at)
};

/// The index of an alternative is stored: append only.
using LogCommand = std::variant<CommitTable, RecordTrips, CommitMakeup, RecordClosedFeeders,
                                CommitOperatorRequest>;

Bytes encode_log_command(const LogCommand& command);
/// Throws InputError for a command of a later release: skipping it would make replicas diverge.
LogCommand decode_log_command(ByteView payload);

}  // namespace ras
