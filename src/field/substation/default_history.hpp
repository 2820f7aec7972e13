#pragma once

#include "scheme/protocol/balance_step.hpp"
#include "scheme/table/default_state.hpp"

namespace ras {

struct CountedLoss {
  ContingencyId contingency = 0;
  TimePoint detected_at{};
  DefaultState added;
  StepKind kind = StepKind::opening;

  RAS_FIELDS(contingency, detected_at, added, kind)
};

/// Which events a substation's summed loss includes, so that none is added twice.
struct DefaultHistory {
  /// The snapshot time of the table that covers all earlier events.
  TimePoint base_time{};
  /// The latest, in the order in which they were counted.
  std::vector<CountedLoss> losses;
  /// The substation's share without that table's gaps; absent if the table has none.
  std::optional<StackInterval> interval;
  /// The ID of the layout that interval is of.
  std::optional<std::uint32_t> gap_layout;

  RAS_FIELDS(base_time, losses, interval, gap_layout)
};

}  // namespace ras
