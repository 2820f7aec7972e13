#include "arming/optimization/zone_caps.hpp"

#include <set>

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

/// The zone's feeders that the local default can open; none if it predates cap_mw.
std::set<FeederId> list_default_feeders(const GridModel& model, const LocalDefault* local_default,
                                        ZoneId zone, double cap_mw) {
  if (local_default == nullptr || zone >= local_default->zones.size()) {
    return {};
  }
  std::set<FeederId> feeders;
  double load_mw = 0;
  for (const DefaultSubstation& substation : local_default->zones[zone].substations) {
    for (const auto& item : substation.feeders) {
      feeders.insert(item.feeder);
      load_mw += model.feeders[item.feeder].load_mw;
    }
  }
  return load_mw <= cap_mw ? feeders : std::set<FeederId>{};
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
                     const DraftTable& uncapped_table, const LocalDefault* local_default,
                     std::vector<FeederUse>& uses) {
  const ShedOrder& order = uncapped_table.get_order();
  RankSet kept(order.feeders.size());
  for (const auto& [zone, cap_mw] : settings.zone_caps_mw) {
    double free_mw = cap_mw - compute_committed_mw(model, snapshot, uses, zone);
    // The controllers can fail after this table's trips, so the default's feeders keep their share.
    const std::set<FeederId> default_feeders =
        list_default_feeders(model, local_default, zone, cap_mw);
    double unreserved_mw = free_mw;
    for (const FeederId feeder : default_feeders) {
      unreserved_mw -=
          uses[feeder] == FeederUse::credited ? 0 : std::max(0.0F, snapshot.feeders[feeder].mw);
    }
    for (std::vector<Rank>& group : list_groups(uncapped_table, zone)) {
      std::erase_if(
          group, [&](Rank rank) { return kept.contains(rank) || order.feeders[rank].is_credited; });
      std::vector<Rank> others = group;
      std::erase_if(
          others, [&](Rank rank) { return default_feeders.contains(order.feeders[rank].feeder); });
      const double load_mw = order.compute_load_mw(group);
      const double other_mw = order.compute_load_mw(others);
      if (load_mw <= free_mw && (others.empty() || other_mw <= unreserved_mw)) {
        unreserved_mw -= other_mw;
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
