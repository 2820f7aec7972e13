#include "controller/tables/delta_policy.hpp"

#include <algorithm>
#include <utility>

#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// At the target size, the controllers' repair budgets serve that share within half a period.
constexpr std::size_t nodes_per_lagging_node = 32;
/// A site's two detectors.
constexpr std::size_t min_tolerated_count = 2;
constexpr int max_whole_push_count = 4;
constexpr int periods_per_whole_push = 8;

bool is_lagging(const NodeHealth& node, const TableImage& base) {
  const Heartbeat& heartbeat = node.heartbeat;
  // A detector acknowledges a table at once, but a substation only in its next heartbeat.
  const bool may_hold_base = node.node.role == Role::substation &&
                             heartbeat.newest_table.version + 1 == base.id.version &&
                             heartbeat.sent_at < base.header.activation_time;
  return !node.is_retired && !node.is_silent && heartbeat.newest_table < base.id && !may_hold_base;
}

bool has_many_lagging(const std::vector<NodeHealth>& nodes, const TableImage& base) {
  return std::cmp_greater(
      std::ranges::count_if(nodes, [&](const NodeHealth& node) { return is_lagging(node, base); }),
      std::max(min_tolerated_count, nodes.size() / nodes_per_lagging_node));
}

}  // namespace

void DeltaPolicy::review_delta(TableImage& image, const History& history, const FieldHealth& health,
                               TimePoint now) {
  if (!image.delta) {
    return;
  }
  const auto base = std::ranges::find(history.tables, image.delta->base_digest_prefix,
                                      [](const auto& table) { return table.first.digest_prefix; });
  if (base == history.tables.end()) {
    return image.delta.reset();
  }
  const Duration refill_time = periods_per_whole_push * timing::table_period;
  // The time can have been set back.
  refilled_at_ = std::clamp(refilled_at_, now, now + max_whole_push_count * refill_time);
  if (refilled_at_ <= now + (max_whole_push_count - 1) * refill_time &&
      (has_many_lagging(health.detectors, base->second->image) ||
       has_many_lagging(health.substations, base->second->image))) {
    refilled_at_ += refill_time;
    image.delta.reset();
  }
}

}  // namespace ras
