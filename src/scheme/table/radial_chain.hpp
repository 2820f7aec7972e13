#pragma once

#include <vector>

#include "base/ids.hpp"

namespace ras {

/// Calls visit with each radial line that the contingency is behind, the nearest first, until it
/// returns true. Returns whether it has. A Rule is a ContingencyRule or a DefaultContingency.
template <typename Rule, typename Visitor>
bool visit_radial_lines(const std::vector<Rule>& rules, ContingencyId id, const Visitor& visit) {
  // The count ends a cycle, which no controller writes.
  for (std::size_t count = 0; id < rules.size() && count < rules.size(); ++count) {
    const auto& line = rules[id].radial_line;
    if (!line) {
      break;
    }
    id = *line;
    if (visit(id)) {
      return true;
    }
  }
  return false;
}

template <typename Rule>
bool is_behind(const std::vector<Rule>& rules, ContingencyId id, ContingencyId line) {
  return visit_radial_lines(rules, id, [&](ContingencyId other) { return other == line; });
}

}  // namespace ras
