#pragma once

// A local default that drops exemptions can come from a restored backup, and the substation cannot
// tell whether the leader has heard it since. So it goes on reporting those exemptions. The leader
// ignores the ones that its history shows as lifted.

#include "scheme/protocol/messages.hpp"

namespace ras {

/// Chooses the HeldExemptions of a substation's heartbeats.
class ExemptionReporter {
 public:
  /// The exemptions that earlier replacements have dropped are forgotten.
  static constexpr std::size_t max_dropped_count = 8;

  /// Call for each local default that the substation adopts. Returns whether get_dropped changed.
  bool adopt_default(HeldExemptions exemptions);
  /// For each replaced default, oldest first: its exemptions that no later one has had.
  const std::vector<HeldExemptions>& get_dropped() const { return dropped_; }
  /// Takes the value of get_dropped that the journal has.
  void restore_dropped(std::vector<HeldExemptions> dropped);
  /// Call once the heartbeat has its failed_paths.
  void add_report(Heartbeat& heartbeat);

 private:
  HeldExemptions current_;
  std::vector<HeldExemptions> dropped_;
  std::size_t report_count_ = 0;
};

}  // namespace ras
