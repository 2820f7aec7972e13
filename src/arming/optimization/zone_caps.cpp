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

double compute_unreserved_mw(const ShedOrder& order, std::span<const Rank> group,
                             const Reservation& reservation) {
  double load_mw = 0;
  for (const Rank rank : group) {
    load_mw +=
        reservation.feeders.contains(order.feeders[rank].feeder) ? 0 : order.feeders[rank].load_mw;
  }
  return load_mw;
}

/// The first is the cap itself, and the second the previous table's. That table and the default
/// can shed before or after this one, so their feeders keep their part of the cap.
std::vector<Reservation> list_reservations(const GridModel& model, const GridSnapshot& snapshot,
                                           const std::vector<FeederUse>& uses,
                                           const LocalDefault* local_default, ZoneId zone,
                                           double cap_mw) {
  std::vector<Reservation> reservations(4);
  for (const FeederId feeder : snapshot.capped_feeders) {
    if (model.get_feeder_zone(feeder) == zone) {
      reservations[1].feeders.insert(feeder);
    }
  }
  reservations[2].feeders = reservations[3].feeders =
      list_default_feeders(model, local_default, zone, cap_mw);
  reservations[3].feeders.insert(reservations[1].feeders.begin(), reservations[1].feeders.end());
  const double free_mw = cap_mw - compute_committed_mw(model, snapshot, uses, zone);
  for (Reservation& reservation : reservations) {
    reservation.free_mw = free_mw;
    for (const FeederId feeder : reservation.feeders) {
      reservation.free_mw -=
          uses[feeder] == FeederUse::credited || snapshot.feeders[feeder].may_be_shed
              ? 0
              : std::max(0.0F, snapshot.feeders[feeder].mw);
    }
  }
  return reservations;
}

/// Returns whether the group may be armed. An urgent one displaces the default's feeders. If only
/// the previous table's are in its way, it takes its load unarmed, so that the next table has room.
bool try_take_load(const ShedOrder& order, std::span<const Rank> group, bool is_urgent,
                   std::span<Reservation> reservations) {
  const auto has_room = [&](const Reservation& reservation) {
    return compute_unreserved_mw(order, group, reservation) <= std::max(0.0, reservation.free_mw);
  };
  const bool is_armed =
      std::ranges::all_of(is_urgent ? reservations.first(2) : reservations, has_room);
  if (is_armed || (is_urgent && has_room(reservations.front()))) {
    for (Reservation& reservation : reservations) {
      reservation.free_mw -= compute_unreserved_mw(order, group, reservation);
    }
  }
  return is_armed;
}

}  // namespace

double compute_committed_mw(const GridModel& model, const GridSnapshot& snapshot,
                            const std::vector<FeederUse>& uses, ZoneId zone) {
  double load_mw = 0;
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if (model.get_feeder_zone(feeder) == zone &&
        (!snapshot.feeders[feeder].is_closed || snapshot.feeders[feeder].may_be_shed ||
         (!uses.empty() && uses[feeder] == FeederUse::credited))) {
      const PointState& state = snapshot.feeders[feeder];
      load_mw += std::max<double>({0, model.feeders[feeder].load_mw, state.mw, state.max_mw});
    }
  }
  return load_mw;
}

void apply_zone_caps(const GridModel& model, const GridSnapshot& snapshot, const Settings& settings,
                     const DraftTable& uncapped_table, const LocalDefault* local_default,
                     std::span<const std::vector<FeederId>> urgent_entries,
                     std::vector<FeederUse>& uses) {
  const ShedOrder& order = uncapped_table.get_order();
  RankSet kept(order.feeders.size());
  for (const auto& [zone, cap_mw] : settings.zone_caps_mw) {
    std::vector<Reservation> reservations =
        list_reservations(model, snapshot, uses, local_default, zone, cap_mw);
    const auto keep_group = [&, capped_zone = zone](std::vector<Rank> group, bool is_urgent) {
      std::erase_if(group, [&](Rank rank) {
        return kept.contains(rank) || order.feeders[rank].is_credited ||
               order.feeders[rank].zone != capped_zone;
      });
      if (try_take_load(order, group, is_urgent, reservations)) {
        std::ranges::for_each(group, [&](Rank rank) { kept.insert(rank); });
      }
    };
    for (const std::vector<FeederId>& entry : urgent_entries) {
      std::vector<Rank> group;
      for (const FeederId feeder : entry) {
        if (const std::optional<Rank> rank = order.ranks[feeder]) {
          group.push_back(*rank);
        }
      }
      keep_group(std::move(group), true);
    }
    for (std::vector<Rank>& group : list_groups(uncapped_table, zone)) {
      keep_group(std::move(group), false);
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
