#include "arming/optimization/zone_caps.hpp"

namespace ras {
namespace {

/// The zone's feeders in groups, of which the first are the most useful: its parts of the entries
/// that relieve a branch, which no other zone can replace, and then each feeder alone.
std::vector<std::vector<Rank>> list_groups(const DraftTable& table, ZoneId zone) {
  const ShedOrder& order = table.get_order();
  std::vector<std::vector<Rank>> groups;
  for (const SingleEntry& single : table.get_singles()) {
    if (!single.plan.binding_branches.empty()) {
      std::erase_if(groups.emplace_back(single.shed.members.list_ranks()),
                    [&](Rank rank) { return order.feeders[rank].zone != zone; });
    }
  }
  std::ranges::stable_sort(groups, {},
                           [&](const auto& ranks) { return order.compute_load_mw(ranks); });
  for (Rank rank = 0; rank < order.feeders.size(); ++rank) {
    if (order.feeders[rank].zone == zone) {
      groups.push_back({rank});
    }
  }
  return groups;
}

}  // namespace

double compute_committed_mw(const GridModel& model, const GridSnapshot& snapshot,
                            const std::vector<FeederUse>& uses, ZoneId zone) {
  double load_mw = 0;
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if (model.get_feeder_zone(feeder) == zone &&
        (!snapshot.feeders[feeder].is_closed ||
         (!uses.empty() && uses[feeder] == FeederUse::credited))) {
      const PointState& state = snapshot.feeders[feeder];
      load_mw += std::max<double>({0, model.feeders[feeder].load_mw, state.mw, state.max_mw});
    }
  }
  return load_mw;
}

void apply_zone_caps(const GridModel& model, const GridSnapshot& snapshot, const Settings& settings,
                     const DraftTable& uncapped_table, std::vector<FeederUse>& uses) {
  const ShedOrder& order = uncapped_table.get_order();
  RankSet kept(order.feeders.size());
  for (const auto& [zone, cap_mw] : settings.zone_caps_mw) {
    double free_mw = cap_mw - compute_committed_mw(model, snapshot, uses, zone);
    for (std::vector<Rank>& group : list_groups(uncapped_table, zone)) {
      std::erase_if(
          group, [&](Rank rank) { return kept.contains(rank) || order.feeders[rank].is_credited; });
      if (const double load_mw = order.compute_load_mw(group); load_mw <= free_mw) {
        free_mw -= load_mw;
        std::ranges::for_each(group, [&](Rank rank) { kept.insert(rank); });
      }
    }
  }
  for (Rank rank = 0; rank < order.feeders.size(); ++rank) {
    const RankedFeeder& feeder = order.feeders[rank];
    if (settings.zone_caps_mw.contains(feeder.zone) && !kept.contains(rank) &&
        !feeder.is_credited) {
      uses[feeder.feeder] = FeederUse::unavailable;
    }
  }
}

}  // namespace ras
