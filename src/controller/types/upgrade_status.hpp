#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace ras {

/// What one controller knows about the releases that the nodes in service run.
struct UpgradeStatus {
  // Each list is in ascending order.
  /// Their latest report is of a level below newest_format_level. They may be silent since.
  std::vector<NodeId> outdated_nodes;
  std::vector<NodeId> silent_nodes;
  /// An episode or an operator's command is in progress, and must end at the level that it began
  /// at.
  bool is_scheme_busy = false;
  /// When the level rises, unless something prevents that in the meantime.
  std::optional<TimePoint> finishes_at;

  bool is_outdated(NodeId node) const { return std::ranges::binary_search(outdated_nodes, node); }
  bool is_silent(NodeId node) const { return std::ranges::binary_search(silent_nodes, node); }
};

}  // namespace ras
