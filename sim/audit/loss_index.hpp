#pragma once

#include "sim/audit/run_records.hpp"

namespace ras::sim::audit {

/// Maps the scheme's event IDs to physical losses. The scheme numbers its events itself: two
/// detectors can number one loss differently, and a number can recur.
class LossIndex {
 public:
  /// Call in time order.
  void add_loss(Loss& loss) { losses_[loss.contingency].push_back(&loss); }

  /// The latest loss up to the time that has the ID, and otherwise the latest of its contingency.
  Loss* find_loss(const std::string& event_id, TimePoint time);
  /// As find_loss, for a record which shows that the scheme has reported the loss.
  const Loss* name_loss(const std::string& event_id, TimePoint time);

  /// Sets Loss::history. Each event of the history takes at most one loss.
  void assign_history(const std::vector<HistoryEpisode>& history,
                      const std::map<Version, Table>& tables);
  const Loss* find_history_loss(const std::string& event_id) { return history_losses_[event_id]; }

 private:
  /// The loss of the ID's contingency that is nearest to the time, and is in no episode yet.
  Loss* find_free_loss(const std::string& event_id, TimePoint time, bool needs_same_id);

  std::map<ContingencyId, std::vector<Loss*>> losses_;
  std::map<std::string, const Loss*> history_losses_;
};

}  // namespace ras::sim::audit
