#pragma once

#include "controller/backup_shed/shed_demand.hpp"

namespace ras {

struct Shortfall {
  ShedDemand demand;
  /// Of demand.table.
  std::shared_ptr<const TableDetails> details;
  /// Negative if more than the committed amount has been shed.
  double missing_mw = 0;
  std::vector<FeederId> failed_feeders;
  /// The uncommanded openings that missing_mw counts. They need not relieve any branch.
  double uncommanded_mw = 0;
  /// The load of the feeders that demand.table takes as open, and that closed by the event.
  double reclosed_mw = 0;
  /// What the next event on the newest table would open for this episode. Its detector does not
  /// know the make-up, which therefore takes these first.
  std::vector<FeederId> top_up_feeders;
};

struct MakeupInputs {
  std::vector<Shortfall> shortfalls;
  /// From take_shed_snapshot.
  GridSnapshot state;
  /// Replaces the load in state for each commanded feeder that is not known to have opened.
  std::map<FeederId, double> connected_mw;
  std::shared_ptr<const SettingsRevision> settings;
  std::shared_ptr<const TableDetails> newest_details;
  /// The surplus that the active and the next table allow new events.
  double promised_surplus_mw = 0;
  /// See BreakerOrder::min_frequency_hz.
  float min_frequency_hz = 0;
};

/// Whether the episode has so few open events that its table states the flows after their entry.
bool is_verified(const Shortfall& shortfall);
/// Whether a feeder of the episode has failed, or more is missing than drift and noise explain.
bool is_short(const Shortfall& shortfall);

/// The order for the first shortfall that needs one, without its times. With none, a change of some
/// episode's verdict, or nullopt. Takes a few milliseconds for each shortfall at rated size.
std::optional<CommitMakeup> plan_makeup(const GridModel& model, const MakeupInputs& inputs);

}  // namespace ras
