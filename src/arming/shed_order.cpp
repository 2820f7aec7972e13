#include "arming/shed_order.hpp"

#include <map>
#include <numeric>
#include <set>

#include "arming/harmful_feeders.hpp"

namespace ras {
namespace {

constexpr double units_per_feeder = 16;
constexpr double tie_break_cost = 1e-3;

/// A segment is a run of one zone. The credited feeders are in segments of size 0.
void assign_segments(ShedOrder& order) {
  double cumulative_mw = 0;
  std::uint32_t threshold = 0;
  for (Rank rank = 0; rank < order.feeders.size(); ++rank) {
    RankedFeeder& feeder = order.feeders[rank];
    const bool starts_run = rank == 0 || feeder.zone != order.feeders[rank - 1].zone;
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
  std::vector<std::optional<std::size_t>> group_indices(2 * model.buses.size());
  for (Rank rank = 0; rank < available.size(); ++rank) {
    const RankedFeeder& feeder = available[rank];
    auto& group_index = group_indices[2 * feeder.bus + (feeder.is_estimated ? 1 : 0)];
    if (!group_index) {
      group_index = order.groups.size();
      const double position = zone_positions[feeder.zone] / zone_sizes[feeder.zone];
      const double surcharge = feeder.is_estimated ? max_zone_cost : 0;
      const double tie_break = tie_break_cost * rank / static_cast<double>(available.size());
      order.groups.push_back(
          {feeder.bus, zone_costs[feeder.zone] + surcharge + tie_break, position, feeder.zone});
    }
    ++zone_positions[feeder.zone];
    order.groups[*group_index].load_mw += feeder.load_mw;
    order.groups[*group_index].ranks.push_back(rank);
  }
}

}  // namespace

double ShedOrder::compute_load_mw(std::span<const Rank> shed_ranks) const {
  double load_mw = 0;
  for (const Rank rank : shed_ranks) {
    load_mw += feeders[rank].load_mw;
  }
  return load_mw;
}

void ShedOrder::list_shed_loads(const RankSet& members, std::vector<ShedLoad>& loads) const {
  loads.clear();
  members.visit_words([&](std::size_t index, std::uint64_t word) {
    for (; word != 0; word &= word - 1) {
      const RankedFeeder& feeder = feeders[index * RankSet::word_size + std::countr_zero(word)];
      if (loads.empty() || loads.back().bus != feeder.bus) {
        loads.push_back({feeder.bus, feeder.zone});
      }
      loads.back().load_mw += feeder.load_mw;
    }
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
                          std::span<const FeederUse> uses, double max_depth_mw) {
  ShedOrder order;
  std::vector<RankedFeeder> credited;
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    const RankedFeeder ranked{feeder, model.feeders[feeder].bus, model.get_feeder_zone(feeder),
                              static_cast<float>(feeder_mw[feeder]),
                              uses[feeder] == FeederUse::estimated};
    if (is_available(uses[feeder])) {
      order.feeders.push_back(ranked);
      order.available_mw += ranked.load_mw;
    } else if (uses[feeder] == FeederUse::credited) {
      credited.push_back(ranked);
    }
  }
  const auto get_sort_key = [&](const RankedFeeder& feeder) {
    return std::tuple(feeder.is_estimated, settings.zone_priorities[feeder.zone], feeder.zone,
                      feeder.bus, feeder.feeder);
  };
  std::ranges::sort(order.feeders, {}, get_sort_key);
  std::ranges::sort(credited, {}, get_sort_key);
  defer_harmful_feeders(outages, max_depth_mw, order.feeders);
  order.available_count = order.feeders.size();
  if (order.available_count > 0) {
    order.unit_mw = order.available_mw / double(order.available_count) / units_per_feeder;
  }
  order.feeders.insert(order.feeders.end(), credited.begin(), credited.end());

  order.ranks.resize(model.feeders.size());
  for (Rank rank = 0; rank < order.feeders.size(); ++rank) {
    order.ranks[order.feeders[rank].feeder] = rank;
  }
  assign_segments(order);
  group_by_bus(model, compute_zone_costs(settings), order);
  return order;
}

void Shed::add_feeders(const OutageModel& outages, const ShedOrder& order,
                       std::span<const Rank> ranks) {
  outages.get_sensitivities().add_effect(add_members(order, ranks), effect);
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
