#pragma once

#include "scheme/protocol/messages.hpp"

namespace ras {

/// Chooses the HeldExemptions of a substation's heartbeats.
class ExemptionReporter {
 public:
  /// For this many heartbeats, every second one reports a replaced local default that had further
  /// exemptions. The replacement can come from a restored backup, before the leader has received a
  /// report.
  static constexpr std::uint32_t retained_report_count = 60;

  /// Call for each local default that the substation adopts.
  void adopt_default(HeldExemptions exemptions);
  /// Call once the heartbeat has its failed_paths.
  void add_report(Heartbeat& heartbeat);

 private:
  HeldExemptions current_;
  HeldExemptions replaced_;
  std::uint32_t remaining_report_count_ = 0;
  /// The positions of the rotations through current_ and replaced_.
  std::array<std::size_t, 2> next_indices_{};
};

}  // namespace ras
