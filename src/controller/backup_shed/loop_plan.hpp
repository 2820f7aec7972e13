#pragma once

// What the plans of the two loops have in common. A plan is a function of its inputs, and runs on
// any thread. It takes a few milliseconds at rated size.

#include "arming/estimation/operating_point.hpp"
#include "controller/state/log_command.hpp"

namespace ras {

struct PlanInputs {
  /// From take_shed_snapshot.
  GridSnapshot state;
  std::shared_ptr<const SettingsRevision> settings;
  std::shared_ptr<const TableDetails> newest_details;
  /// The surplus that the active and the next table allow new events.
  double promised_surplus_mw = 0;
};

struct LoopPlan {
  /// Without its ID and its order's times. The order is empty if none is needed.
  LoopAction action;
  /// Changes of what the episodes state of their shed. Their orders have only an event.
  std::vector<CommitMakeup> verdicts;
  std::optional<ReliefProposal> proposal;
};

/// The event's verdict as it stands.
CommitMakeup make_verdict(const StoredEvent& event);

/// The feeders that an order may open, in priority order. A zone's cap holds within the feeders
/// that one table makes available, so bounding_details must make them available too.
std::vector<FeederId> list_order_candidates(const GridModel& model, const PlanInputs& inputs,
                                            const TableDetails& bounding_details,
                                            std::optional<ZoneId> zone = {});
/// The feeders whose breakers have failed before. No table has counted them against a zone's cap.
std::vector<FeederId> list_last_resorts(const GridModel& model, const PlanInputs& inputs);

/// Gives the action the first of feeders, up to max_mw. Returns the load of the others.
double assign_feeders(std::span<const FeederId> feeders, std::span<const double> feeder_mw,
                      double max_mw, LoopAction& action);

/// The flows before the losses. An overload among them is relieved no further.
std::vector<double> compute_base_flows_mw(const GridModel& model, const TableDetails& details);

}  // namespace ras
