#include "controller/tables/delta_policy.hpp"

#include <algorithm>
#include <array>
#include <utility>

namespace ras {
namespace {

/// At the target size, the controllers' repair budgets serve that share within half a period.
constexpr std::size_t multicast_lag_divisor = 32;
/// Without multicast, a whole push costs as much as the repairs of that share.
constexpr std::size_t unicast_lag_divisor = 3;
/// A site's two detectors.
constexpr std::size_t min_tolerated_count = 2;
/// Before the next whole push, by the number of whole pushes since the nodes last kept up.
constexpr std::array min_delta_counts = {0, 5, 10, 20};

bool is_lagging(const NodeHealth& node, const TableImage& base) {
  const Heartbeat& heartbeat = node.heartbeat;
  // The base can still be on its way, and a substation reports it only in its next heartbeat.
  const bool may_hold_base = heartbeat.newest_table.version + 1 == base.id.version &&
                             heartbeat.sent_at < base.header.activation_time;
  return !node.is_retired && !node.is_silent && heartbeat.newest_table < base.id && !may_hold_base;
}

}  // namespace

bool DeltaPolicy::has_many_lagging(const std::vector<NodeHealth>& nodes,
                                   const TableImage& base) const {
  const std::size_t divisor = has_multicast_ ? multicast_lag_divisor : unicast_lag_divisor;
  return std::cmp_greater(
      std::ranges::count_if(nodes, [&](const NodeHealth& node) { return is_lagging(node, base); }),
      std::max(min_tolerated_count, nodes.size() / divisor));
}

void DeltaPolicy::review_delta(TableImage& image, const History& history,
                               const FieldHealth& health) {
  const auto base = std::ranges::find_if(history.tables, [&](const auto& table) {
    return image.delta && table.first.digest_prefix == image.delta->base_digest_prefix;
  });
  if (base != history.tables.end()) {
    const bool are_many_lagging = has_many_lagging(health.detectors, base->second->image) ||
                                  has_many_lagging(health.substations, base->second->image);
    whole_push_count_ = are_many_lagging ? whole_push_count_ : 0;
    if (!are_many_lagging || delta_count_ < min_delta_counts.at(whole_push_count_)) {
      delta_count_ = std::min(delta_count_ + 1, min_delta_counts.back());
      return;
    }
  }
  image.delta.reset();
  delta_count_ = 0;
  whole_push_count_ = std::min(whole_push_count_ + 1, min_delta_counts.size() - 1);
}

}  // namespace ras
