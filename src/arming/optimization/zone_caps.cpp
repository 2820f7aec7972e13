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

struct Reservation {
  std::set<FeederId> feeders;
  /// What the cap leaves for any other feeders.
  double free_mw = 0;
};

/// Returns false, and changes nothing, unless the group fits beside each reservation.
bool try_take_load(const ShedOrder& order, std::span<const Rank> group,
                   std::span<Reservation> reservations) {
  std::vector<double> loads_mw;
  for (const Reservation& reservation : reservations) {
    double& load_mw = loads_mw.emplace_back();
    for (const Rank rank : group) {
      load_mw += reservation.feeders.contains(order.feeders[rank].feeder)
                     ? 0
                     : order.feeders[rank].load_mw;
    }
    if (load_mw > std::max(0.0, reservation.free_mw)) {
      return false;
    }
  }
  for (std::size_t index = 0; index < reservations.size(); ++index) {
    reservations[index].free_mw -= loads_mw[index];
  }
  return true;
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
    const double free_mw = cap_mw - compute_committed_mw(model, snapshot, uses, zone);
    // The default and the previous table can shed before or after this one, so their feeders keep
    // their part of the cap.
    std::set<FeederId> feeders = list_default_feeders(model, local_default, zone, cap_mw);
    std::vector<Reservation> reservations = {{{}, free_mw}};
    const auto reserve_feeders = [&] {
      Reservation& reservation = reservations.emplace_back(Reservation{feeders, free_mw});
      for (const FeederId feeder : feeders) {
        reservation.free_mw -=
            uses[feeder] == FeederUse::credited ? 0 : std::max(0.0F, snapshot.feeders[feeder].mw);
      }
    };
    reserve_feeders();
    for (const FeederId feeder : snapshot.capped_feeders) {
      if (model.get_feeder_zone(feeder) == zone) {
        feeders.insert(feeder);
      }
    }
    reserve_feeders();
    for (std::vector<Rank>& group : list_groups(uncapped_table, zone)) {
      std::erase_if(
          group, [&](Rank rank) { return kept.contains(rank) || order.feeders[rank].is_credited; });
      if (try_take_load(order, group, reservations)) {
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
