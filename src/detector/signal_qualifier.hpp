#pragma once

#include "common/points.hpp"

namespace ras {

struct Detection {
  EventId id;
  TimePoint detected_at{};
};

/// Decides from one relay's samples whether its element has really tripped: the contact is open,
/// the flow is gone, and the breaker has counted a new operation. One false input trips nothing.
class SignalQualifier {
 public:
  /// Returns each operation once. covered_count is the highest that a table has covered, and
  /// received_at is the kernel's receive time, used only if is_time_confirmed.
  std::optional<Detection> qualify(const PointSample& sample, std::uint32_t covered_count,
                                   TimePoint received_at, bool is_time_confirmed);

  /// Whether the last sample had an open contact with flow, or with no new operation.
  bool is_unqualified() const { return is_unqualified_; }
  /// Whether the relay has recently contradicted itself, the tables or this node's clock.
  bool has_disagreement(TimePoint now) const;

 private:
  std::uint32_t closed_count_ = 0;
  std::uint32_t reported_count_ = 0;
  TimePoint last_closed_at_{};
  TimePoint last_disagreement_at_{};
  bool is_unqualified_ = false;
};

}  // namespace ras
