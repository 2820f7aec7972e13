#pragma once

// Messages between controllers, outside the log. They may be lost, so a sender repeats what it
// needs.

#include "controller/state/log_command.hpp"

namespace ras {

/// The result of a request. As a peer message it is ignored: only the log decides a request.
struct RequestAnswer {
  std::string request_id;
  CommandResult result;

  RAS_FIELDS(request_id, result)
};

/// To every peer.
struct CoverageReport {
  /// How many substations the sender hears; 0 if it cannot lead.
  std::uint32_t heard_substation_count = 0;
  /// The count of a peer that has for a while heard much more than the sender; otherwise 0.
  std::uint32_t relayed_count = 0;
  /// When the sender started; present only during its AlarmParameters::warm_up_time.
  std::optional<TimePoint> started_at;
  /// By key: the raised times of the sender's alarms that precede the recipient's started_at.
  std::map<std::string, TimePoint> alarm_times;
  /// See uses::ColdStart.
  std::optional<std::uint64_t> command_count_at_cold_start;

  RAS_FIELDS(heard_substation_count, relayed_count, started_at, alarm_times,
             command_count_at_cold_start)
};

/// To every peer, shortly before the report deadline: the sender knows these targets to be open.
struct TripRelay {
  EventId event;
  std::vector<FeederId> feeders;
  UnitSet units;

  RAS_FIELDS(event, feeders, units)
};

/// To the leader: the sender has seen an acknowledged occurrence of an alarm end.
struct OccurrenceEnd {
  std::string alarm_key;
  TimePoint acknowledged_at{};
  /// Absent from an earlier build.
  std::optional<TimePoint> ended_at;

  RAS_FIELDS(alarm_key, acknowledged_at, ended_at)
};

/// To every peer: the newest revision of the users file that the sender knows.
struct AccountReport {
  std::uint64_t revision = 0;
  /// In reply to a report of an earlier revision.
  std::optional<AccountList> accounts;
  /// See AccountList::file_id.
  std::string file_id;

  RAS_FIELDS(revision, accounts, file_id)
};

/// A follower forwards OperatorRequests, and the RecordTrips that the leader seems not to have
/// received itself. The index of an alternative is its wire type: append only.
using PeerMessage = std::variant<OperatorRequest, RequestAnswer, RecordTrips, CoverageReport,
                                 TripRelay, OccurrenceEnd, AccountReport>;

Bytes encode_peer_message(const PeerMessage& message);
std::optional<PeerMessage> decode_peer_message(ByteView bytes);

}  // namespace ras
