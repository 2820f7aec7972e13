#include "arming/optimization/shed_order.hpp"

#include <cmath>
#include <map>
#include <numeric>
#include <ranges>
#include <set>
#include <utility>

#include "arming/optimization/harmful_feeders.hpp"

namespace ras {
namespace {

/// The entry rule takes two entries within one segment to overlap, and sheds too much if they do
/// not. So a segment is one feeder, or at most this part of the list. See journal/bounded-shed.md.
constexpr std::size_t min_segment_count = 128;
/// A credit is rounded in each segment, so a unit is small against both a feeder and a segment.
constexpr std::size_t min_units_per_feeder = 16;
constexpr std::size_t min_unit_count = 128 * min_segment_count;
constexpr double max_units = 4e9;
constexpr double tie_break_cost = 1e-3;
/// In multiples of the highest zone cost, for a measured, an estimated, a silent and a failed
/// feeder.
constexpr std::array<double, 4> surcharges = {0, 1, 3, 1000};

std::size_t get_surcharge_index(const RankedFeeder& feeder) {
  return feeder.has_failed ? 3 : feeder.is_silent ? 2 : std::size_t(feeder.is_estimated);
}

/// Moves those of credited that the list reaches into it, each at the depth at which it opens.
void interleave_credited(std::span<const CreditedFeeder> due_feeders,
                         std::map<FeederId, RankedFeeder>& credited, ShedOrder& order) {
  const std::vector<RankedFeeder> commanded = std::exchange(order.feeders, {});
  auto next = commanded.begin();
  double depth_mw = 0;
  for (const auto [deficit_mw, feeder] : due_feeders) {
    for (; next != commanded.end() && depth_mw < deficit_mw; ++next) {
      depth_mw += order.feeders.emplace_back(*next).load_mw;
    }
    const auto ranked = credited.find(feeder);
    if (ranked != credited.end() && depth_mw + ranked->second.load_mw >= deficit_mw) {
      depth_mw += order.feeders.emplace_back(ranked->second).load_mw;
      order.available_mw += ranked->second.load_mw;
      credited.erase(ranked);
    }
  }
  order.feeders.insert(order.feeders.end(), next, commanded.end());
}

/// A segment is a run within one zone, with the credited feeders in between. Those after the
/// balance list are in a segment of size 0.
void assign_segments(ShedOrder& order) {
  double cumulative_mw = 0;
  std::uint32_t threshold = 0;
  std::optional<ZoneId> run_zone;
  const std::size_t max_length =
      std::max<std::size_t>(1, order.available_count / min_segment_count);
  for (Rank rank = 0; rank < order.feeders.size(); ++rank) {
    RankedFeeder& feeder = order.feeders[rank];
    const bool starts_run =
        (!feeder.is_credited && std::exchange(run_zone, feeder.zone) != feeder.zone) ||
        (rank % max_length == 0 && rank < order.available_count);
    if (rank == order.available_count ||
        (starts_run && order.segment_sizes.size() + 1 < CommonSection::max_segment_count)) {
      order.segment_sizes.push_back(0);
    }
    feeder.segment = order.segment_sizes.size() - 1;
    if (rank < order.available_count) {
      order.thresholds.push_back(threshold);
      cumulative_mw += feeder.load_mw;
      threshold = static_cast<std::uint32_t>(cumulative_mw / order.unit_mw);
      order.segment_sizes.back() += threshold - order.thresholds.back();
    }
  }
}

void group_by_bus(const GridModel& model, const std::vector<float>& zone_costs, ShedOrder& order) {
  const auto available = std::span(order.feeders).first(order.available_count);
  std::vector<double> zone_sizes(model.zones.size());
  for (const RankedFeeder& feeder : available) {
    ++zone_sizes[feeder.zone];
  }
  const double max_zone_cost = std::ranges::max(zone_costs);
  std::vector<double> zone_positions(model.zones.size());
  std::vector<std::optional<std::size_t>> group_indices(surcharges.size() * model.buses.size());
  for (Rank rank = 0; rank < available.size(); ++rank) {
    RankedFeeder& feeder = available[rank];
    if (feeder.is_credited) {
      continue;
    }
    auto& group_index = group_indices[surcharges.size() * feeder.bus + get_surcharge_index(feeder)];
    if (!group_index) {
      group_index = order.groups.size();
      const double position = zone_positions[feeder.zone] / zone_sizes[feeder.zone];
      const double surcharge = max_zone_cost * surcharges.at(get_surcharge_index(feeder));
      const double tie_break = tie_break_cost * rank / static_cast<double>(available.size());
      order.groups.push_back(
          {feeder.bus, zone_costs[feeder.zone] + surcharge + tie_break, position, feeder.zone});
    }
    ++zone_positions[feeder.zone];
    feeder.group = *group_index;
    order.groups[*group_index].load_mw += feeder.load_mw;
    order.groups[*group_index].ranks.push_back(rank);
  }
}

/// The feeders that the table does not list go last.
void sort_as_table(const GridModel& model, const ArmingTable& table,
                   std::vector<RankedFeeder>& feeders) {
  std::vector<std::uint32_t> thresholds(model.feeders.size(), UINT32_MAX);
  for (const ZoneSection& zone : table.zones) {
    for (const ArmedFeeder& armed : zone.balance_feeders) {
      thresholds.at(zone.feeders[armed.feeder_index]) = armed.threshold;
    }
  }
  std::ranges::stable_sort(feeders, {},
                           [&](const RankedFeeder& item) { return thresholds[item.feeder]; });
}

}  // namespace

std::vector<Rank> ShedOrder::find_commanded_ranks(std::span<const FeederId> feeder_ids) const {
  std::vector<Rank> found;
  found.reserve(feeder_ids.size());
  for (const FeederId feeder : feeder_ids) {
    if (feeder < ranks.size() && ranks[feeder] && !feeders[*ranks[feeder]].is_credited) {
      found.push_back(*ranks[feeder]);
    }
  }
  std::ranges::sort(found);
  return found;
}

std::vector<FeederId> ShedOrder::list_feeder_ids(std::span<const Rank> shed_ranks) const {
  std::vector<FeederId> feeder_ids(shed_ranks.size());
  std::ranges::transform(shed_ranks, feeder_ids.begin(),
                         [&](Rank rank) { return feeders[rank].feeder; });
  return feeder_ids;
}

double ShedOrder::compute_load_mw(std::span<const Rank> shed_ranks) const {
  double load_mw = 0;
  for (const Rank rank : shed_ranks) {
    load_mw += feeders[rank].load_mw;
  }
  return load_mw;
}

double ShedOrder::compute_load_mw(const RankSet& members) const {
  return compute_shared_load_mw(members, members);
}

double ShedOrder::compute_shared_load_mw(const RankSet& first, const RankSet& second) const {
  double load_mw = 0;
  first.visit_words([&](std::size_t index, std::uint64_t word) {
    const double* sums_mw = &cumulative_mw[index * RankSet::word_size];
    for (word &= second.get_word(index); word != 0;) {
      // The carry clears the lowest run of ones, and sets the bit after it.
      const std::uint64_t carried = word + (word & -word);
      load_mw += sums_mw[std::countr_zero(carried)] - sums_mw[std::countr_zero(word)];
      word &= carried;
    }
  });
  return load_mw;
}

std::uint32_t ShedOrder::round_up_to_units(double power_mw) const {
  return static_cast<std::uint32_t>(std::clamp(std::ceil(power_mw / unit_mw), 0.0, max_units));
}

std::uint32_t ShedOrder::round_down_to_units(double power_mw) const {
  return static_cast<std::uint32_t>(std::clamp(power_mw / unit_mw, 0.0, max_units));
}

void ShedOrder::list_shed_loads(const RankSet& members, std::vector<ShedLoad>& loads) const {
  loads.clear();
  members.visit_words([&](std::size_t index, std::uint64_t word) {
    visit_bus_runs(index, word, 0, [&](Rank rank, double load_mw) {
      const RankedFeeder& feeder = feeders[rank];
      if (loads.empty() || loads.back().bus != feeder.bus) {
        loads.push_back({feeder.bus, feeder.zone});
      }
      loads.back().load_mw += float(load_mw);
    });
  });
}

std::size_t ShedOrder::get_depth(std::uint64_t level) const {
  return std::ranges::lower_bound(thresholds, level) - thresholds.begin();
}

std::vector<float> compute_zone_costs(const Settings& settings) {
  const std::set distinct(settings.zone_priorities.begin(), settings.zone_priorities.end());
  const double step = settings.priority_weight_percent / 100 /
                      std::max(1.0, static_cast<double>(distinct.size()) - 1);
  std::vector<float> costs;
  for (const std::uint32_t priority : settings.zone_priorities) {
    const auto index = std::distance(distinct.begin(), distinct.find(priority));
    costs.push_back(static_cast<float>(1 + step * static_cast<double>(index)));
  }
  return costs;
}

ShedOrder make_shed_order(const GridModel& model, const OutageModel& outages,
                          const Settings& settings, std::span<const double> feeder_mw,
                          std::span<const FeederUse> uses, double max_depth_mw,
                          const ArmingTable* previous_table,
                          std::span<const CreditedFeeder> credited_feeders) {
  ShedOrder order{.min_relief = settings.min_relief_percent / 100};
  std::vector<RankedFeeder> silent;
  std::map<FeederId, RankedFeeder> credited;
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    const bool has_failed = uses[feeder] == FeederUse::failed;
    const RankedFeeder ranked{feeder,
                              model.feeders[feeder].bus,
                              model.get_feeder_zone(feeder),
                              static_cast<float>(feeder_mw[feeder]),
                              uses[feeder] == FeederUse::estimated,
                              uses[feeder] == FeederUse::silent || has_failed,
                              uses[feeder] == FeederUse::credited,
                              0,
                              has_failed};
    if (is_available(uses[feeder])) {
      order.feeders.push_back(ranked);
      order.available_mw += ranked.load_mw;
    } else if (ranked.is_silent) {
      silent.push_back(ranked);
    } else if (ranked.is_credited) {
      credited.emplace(feeder, ranked);
    }
  }
  const auto get_sort_key = [&](const RankedFeeder& feeder) {
    return std::tuple(get_surcharge_index(feeder), settings.zone_priorities[feeder.zone],
                      feeder.zone, feeder.bus, feeder.feeder);
  };
  std::ranges::sort(order.feeders, {}, get_sort_key);
  std::ranges::sort(silent, {}, get_sort_key);
  if (previous_table != nullptr) {
    sort_as_table(model, *previous_table, order.feeders);
  } else {
    defer_harmful_feeders(outages, max_depth_mw, order.feeders);
  }
  interleave_credited(credited_feeders, credited, order);
  if (!order.feeders.empty()) {
    order.unit_mw = order.available_mw /
                    double(std::max(min_unit_count, min_units_per_feeder * order.feeders.size()));
  }
  order.feeders.insert(order.feeders.end(), silent.begin(), silent.end());
  order.available_count = order.feeders.size();
  std::ranges::copy(std::views::values(credited), std::back_inserter(order.feeders));

  order.ranks.resize(model.feeders.size());
  order.bus_starts = RankSet(order.feeders.size());
  for (Rank rank = 0; rank < order.feeders.size(); ++rank) {
    if (rank > 0 && order.feeders[rank].bus != order.feeders[rank - 1].bus) {
      order.bus_starts.insert(rank);
    }
    order.ranks[order.feeders[rank].feeder] = rank;
    const double load_mw = order.feeders[rank].load_mw;
    order.cumulative_mw.push_back(order.cumulative_mw.back() + load_mw);
    order.max_overshoot_mw = std::max(order.max_overshoot_mw, load_mw);
  }
  assign_segments(order);
  group_by_bus(model, compute_zone_costs(settings), order);
  return order;
}

void Shed::add_feeders(const OutageModel& outages, const ShedOrder& order,
                       std::span<const Rank> ranks) {
  outages.get_sensitivities().add_effect(add_members(order, ranks), effect);
}

void Shed::remove_feeders(const OutageModel& outages, const ShedOrder& order,
                          std::span<const Rank> ranks) {
  std::vector<BusInjection> injections;
  injections.reserve(ranks.size());
  for (const Rank rank : ranks) {
    members.erase(rank);
    injections.push_back({order.feeders[rank].bus, -order.feeders[rank].load_mw});
  }
  outages.get_sensitivities().add_effect(injections, effect);
}

std::vector<BusInjection> Shed::add_members(const ShedOrder& order, std::span<const Rank> ranks) {
  std::vector<BusInjection> injections;
  for (const Rank rank : ranks) {
    if (!members.contains(rank)) {
      members.insert(rank);
      injections.push_back({order.feeders[rank].bus, order.feeders[rank].load_mw});
    }
  }
  return injections;
}

}  // namespace ras
