#pragma once

#include "controller/state/unit_outputs.hpp"
#include "scheme/protocol/messages.hpp"

namespace ras {

/// The units that replace an episode's failed ones.
struct UnitOrder {
  /// The episode's latest event, which their trips name.
  EventRecord event;
  /// With their measured outputs.
  UnitOutputs units;
  /// The contingencies whose whole supply they are.
  std::vector<ContingencyId> commanded_losses;

  RAS_FIELDS(event, units, commanded_losses)
};

/// Breakers to open on the controllers' initiative: a loop's action or a manual shed.
struct TripOrder {
  TripCause cause = TripCause::makeup;
  std::vector<FeederId> feeders;
  TimePoint issued_at{};
  TimePoint expires_at{};
  /// Only at level_0, which stores a loop's trips under the episode's latest event.
  std::optional<EventRecord> event;
  /// Of a loop's order: the version whose entry bounds it.
  Version version = default_version;
  /// Manual shed only: the operator's request.
  std::string request_id;
  /// See BreakerOrder::min_frequency_hz.
  float min_frequency_hz = 0;
  /// Of a replacement: the latest event of the episode whose commands have failed.
  std::optional<EventId> replaced_event;
  /// Only in a replacement, from format level 1.
  std::optional<UnitOrder> unit_order;

  UnitSet list_units() const { return unit_order ? list_unit_ids(unit_order->units) : UnitSet{}; }
  bool is_empty() const { return feeders.empty() && !unit_order; }

  std::optional<EventId> get_replaced_event() const {
    return event ? std::optional(event->id) : replaced_event;
  }
  RAS_FIELDS(cause, feeders, issued_at, expires_at, event, version, removed_field, request_id,
             min_frequency_hz, replaced_event, unit_order)
};

struct MeasuredOverload {
  std::uint32_t branch = 0;
  /// Of its emergency rating.
  float loading_percent = 0;

  RAS_FIELDS(branch, loading_percent)
};

/// One order of the replacement loop (TripCause::makeup) or of the relief loop (TripCause::relief),
/// with its evidence. Its feeders' trips name no event.
struct LoopAction {
  /// From 1, in the order of their commits.
  std::uint64_t id = 0;
  TripOrder order;
  /// The measured load of the order's feeders.
  double planned_mw = 0;
  /// Of a replacement, in ascending order: those shown to have left all or some load connected.
  std::vector<FeederId> failed_feeders;
  /// Of a relief.
  std::vector<MeasuredOverload> overloads;
  /// Of a replacement: those shown to be still generating.
  UnitSet failed_units;

  RAS_FIELDS(id, order, planned_mw, failed_feeders, overloads, failed_units)
};

/// What an operator can shed against the measured overloads that the relief loop may not relieve.
struct ReliefProposal {
  TimePoint planned_at{};
  std::vector<MeasuredOverload> overloads;
  /// In ascending order. Empty if no available feeder relieves them.
  std::vector<FeederId> feeders;
  double load_mw = 0;
  /// Whether the feeders end every overload.
  bool is_sufficient = false;
};

}  // namespace ras
