#pragma once

#include "controller/types/context.hpp"
#include "controller/types/opening.hpp"

namespace ras {

/// Load that the log has committed the scheme to shed: an episode's entry, or a manual shed.
/// Its commands are those of the entry or the operator, and of every replacement.
struct ShedDemand : CommandedShed {
  /// Exactly one of these is set.
  std::vector<EventPointer> episode;
  std::shared_ptr<const OperatorAction> action;
  /// The version that the feeders were chosen from. Null if it is no longer held.
  TablePointer table;
  double required_mw = 0;
  /// Its commands are followed until this time.
  TimePoint ends_at{};
  TimePoint last_command_at{};
  /// Of its latest order; the epoch if it has none.
  TimePoint last_order_at{};
  /// What earlier versions committed for the carried events, beyond their part of this entry.
  double carried_surplus_mw = 0;
  /// The entry's, without those of an element that has returned or has been disarmed since.
  UnitOutputs required_units;
};

/// The demands that have not ended, and those that overlapped them; oldest first.
std::vector<ShedDemand> list_shed_demands(const EstimateContext& context, TimePoint now);

std::vector<const CommandedShed*> list_commanded_sheds(std::span<const ShedDemand> demands);

/// The demand of a manual shed of any age.
ShedDemand make_manual_demand(const StateContext& context,
                              std::shared_ptr<const OperatorAction> action);

/// Whether the order's cause still stands, so that it is repeated to the substations that have not
/// executed it.
bool is_order_needed(const TelemetryContext& context, const TripOrder& order, TimePoint now);

/// Null at level_0, and for a manual shed.
const LoopAction* find_loop_action(const History& history, const TripOrder& order);

/// Whether the substations shed from the episode's recorded version. Otherwise its entry says
/// nothing of the shed, and the local default commits no amount, so nothing is replaced.
bool uses_real_version(std::span<const EventPointer> episode);

/// The latest event of each recent episode whose relief is waiting for the frequency.
std::vector<EventPointer> list_deferring_events(const History& history);

/// Whether the event or its table, which may be null, has the contingency as a radial line that
/// supplies the main island.
bool is_radial_supply(const StateContext& context, const TablePointer& table,
                      const EventRecord& event);

}  // namespace ras
