// A list's thresholds are its cumulative relief, so the weight of a pair is about the overload that
// the pair causes, and the weights of the pairs within a larger set add up as overloads do.

#include "arming/optimization/relief_list.hpp"

#include <cmath>
#include <numeric>

namespace ras {
namespace {

/// The cost of BusGroup::position.
constexpr double nesting_weight = 1;
constexpr std::size_t max_list_size = 400;
/// A list ends once it can relieve this multiple of the branch's limit.
constexpr double max_relief_fraction = 1.5;
/// The unit of a threshold, as a fraction of the branch's limit.
constexpr double unit_fraction = 0.005;
/// A previous threshold stays while it is within one unit plus this share of the new one. Drift
/// changes the loads by less.
constexpr double threshold_tolerance = 0.03;

}  // namespace

std::size_t DraftConstraint::compute_max_depth() const {
  std::uint64_t max_level = 0;
  // The three largest weights of pairs, in ascending order.
  std::array<std::uint64_t, 3> largest{};
  for (const auto& [term, level] : terms) {
    max_level = std::max(max_level, level);
    if (term.contingencies.size() == 2 && term.weight > largest[0]) {
      largest[0] = term.weight;
      std::ranges::sort(largest);
    }
  }
  return get_depth(std::max(max_level, std::reduce(largest.begin(), largest.end())));
}

DraftConstraint make_explicit_entry(const ContingencySet& contingencies, std::vector<Rank> ranks,
                                    std::vector<std::uint32_t> branches) {
  std::vector<std::uint32_t> thresholds(ranks.size());
  return {std::move(ranks), std::move(thresholds), {{{contingencies, 1}, 1}}, std::move(branches)};
}

const DraftConstraint& ReliefLists::find_list(const ContingencySet& contingencies,
                                              const Loading& loading) {
  const ContingencyId dominant = std::ranges::max(contingencies, {}, [&](ContingencyId member) {
    return loading.direction * singles_[member].flows[loading.row];
  });
  return *find_list({outages_.get_monitored(loading).branch, loading.direction > 0, dominant});
}

const DraftConstraint* ReliefLists::find_list(const ReliefListKey& key) {
  const std::optional<std::uint32_t> row = outages_.find_row(key.branch);
  if (!row) {
    return nullptr;
  }
  Shard& shard = shards_[key.dominant];
  const auto known = shard.known_slots.find(key);
  const auto add_slot = [&]() -> Slot& {
    const std::scoped_lock lock(shard.mutex);
    return shard.new_slots[key];
  };
  const Slot& slot = known != shard.known_slots.end() ? known->second : add_slot();
  return &slot.list.get_or_compute([&] {
    DraftConstraint list = build_list(key, {*row, key.is_forward ? 1.0F : -1.0F});
    slot.thresholds = apply_previous_thresholds(slot.previous_thresholds, list);
    return list;
  });
}

void ReliefLists::set_previous_thresholds(const ListThresholds& thresholds) {
  for (const auto& [key, previous] : thresholds) {
    if (key.dominant < shards_.size()) {
      shards_[key.dominant].known_slots[key].previous_thresholds = previous;
    }
  }
}

std::vector<FeederThreshold> ReliefLists::apply_previous_thresholds(
    std::span<const FeederThreshold> previous, DraftConstraint& list) const {
  std::vector<FeederThreshold> thresholds;
  thresholds.reserve(list.ranks.size());
  // The order has hardly changed, so a feeder mostly follows the one that was found last.
  auto next = previous.begin();
  for (std::size_t index = 0; index < list.ranks.size(); ++index) {
    const FeederId feeder = order_.feeders[list.ranks[index]].feeder;
    const auto found = next != previous.end() && next->feeder == feeder
                           ? next
                           : std::ranges::find(previous, feeder, &FeederThreshold::feeder);
    std::uint32_t& threshold = list.thresholds[index];
    if (found != previous.end()) {
      next = found + 1;
      const double change = std::abs(double(found->threshold) - threshold);
      if (index > 0 && change <= 1 + threshold_tolerance * threshold) {
        threshold = found->threshold;
      }
    }
    threshold = std::max(threshold, index > 0 ? list.thresholds[index - 1] : 0);
    thresholds.push_back({feeder, threshold});
  }
  return thresholds;
}

ListThresholds ReliefLists::take_thresholds() {
  ListThresholds thresholds;
  for (Shard& shard : shards_) {
    for (auto* const slots : {&shard.known_slots, &shard.new_slots}) {
      for (auto& [key, slot] : *slots) {
        if (!slot.thresholds.empty()) {
          thresholds[key] = std::move(slot.thresholds);
        }
      }
    }
  }
  return thresholds;
}

DraftConstraint ReliefLists::build_list(const ReliefListKey& key, const Loading& loading) const {
  const ContingencyId dominant = key.dominant;
  const auto sensitivity = Outage(outages_, {dominant}).make_sensitivity(loading);
  std::vector<std::pair<double, const BusGroup*>> scores;
  for (const BusGroup& group : order_.groups) {
    if (const double relief = sensitivity.get_relief(group.bus); relief >= order_.min_relief) {
      scores.emplace_back(relief / (group.cost + nesting_weight * group.position), &group);
    }
  }
  // A list mostly ends long before the last group.
  std::ranges::make_heap(scores);

  const MonitoredBranch& monitored = outages_.get_monitored(loading);
  DraftConstraint list{.branches = {monitored.branch}, .key = key};
  double relief_fraction = 0;
  while (!scores.empty() && relief_fraction <= max_relief_fraction &&
         list.ranks.size() < max_list_size) {
    const BusGroup* const group = scores.front().second;
    std::ranges::pop_heap(scores);
    scores.pop_back();
    const double relief = sensitivity.get_relief(group->bus);
    for (const Rank rank : group->ranks) {
      if (!singles_[dominant].shed.members.contains(rank)) {
        list.ranks.push_back(rank);
        list.thresholds.push_back(static_cast<std::uint32_t>(relief_fraction / unit_fraction));
        relief_fraction += relief * order_.feeders[rank].load_mw / monitored.limit_mw;
      }
    }
  }
  return list;
}

}  // namespace ras
