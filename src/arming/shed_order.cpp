#include "arming/shed_order.hpp"

#include <bit>
#include <map>
#include <numeric>
#include <set>

namespace ras {
namespace {

/// The balance list may load a branch up to this fraction of its limit, or a little beyond its
/// present flow if that is higher. The rest is left for the contingencies.
constexpr float max_list_loading = 0.85F;
constexpr float max_list_increase = 0.05F;
constexpr double units_per_feeder = 16;
constexpr double tie_break_cost = 1e-3;

/// Moves the feeders of harmful buses to the end, keeping the order otherwise.
void defer_harmful_feeders(const OutageModel& outages, double max_depth_mw,
                           std::vector<RankedFeeder>& feeders) {
  // The last load level is the highest.
  const double scale = outages.get_levels().back().feeder_scale;
  FlowVector flows = outages.get_base_flows().tail(outages.get_base_flows().size() /
                                                   std::ssize(outages.get_levels()));
  const Eigen::ArrayXf bounds = (flows.array().abs() + max_list_increase).max(max_list_loading);

  std::vector<RankedFeeder> accepted;
  std::vector<RankedFeeder> deferred;
  FlowVector trial;
  double depth_mw = 0;
  auto begin = feeders.begin();
  while (begin != feeders.end() && depth_mw < max_depth_mw) {
    float load_mw = 0;
    auto end = begin;
    for (; end != feeders.end() && end->bus == begin->bus; ++end) {
      load_mw += end->load_mw;
    }
    trial = flows + float(scale * load_mw) * outages.get_bus_column(begin->bus).head(flows.size());
    const bool is_harmful = trial.size() > 0 && (trial.array().abs() - bounds).maxCoeff() > 0;
    if (!is_harmful) {
      flows.swap(trial);
      depth_mw += load_mw;
    }
    auto& destination = is_harmful ? deferred : accepted;
    destination.insert(destination.end(), begin, end);
    begin = end;
  }
  accepted.insert(accepted.end(), begin, feeders.end());
  accepted.insert(accepted.end(), deferred.begin(), deferred.end());
  feeders = std::move(accepted);
}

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
          {feeder.bus, zone_costs[feeder.zone] + surcharge + tie_break, position});
    }
    ++zone_positions[feeder.zone];
    order.groups[*group_index].ranks.push_back(rank);
  }
}

void compute_checkpoints(const OutageModel& outages, double max_depth_mw, ShedOrder& order) {
  constexpr std::size_t interval = ShedOrder::checkpoint_interval;
  const std::size_t max_depth = order.get_depth(std::uint64_t(max_depth_mw / order.unit_mw));
  order.checkpoints.push_back(outages.make_zero_vector());
  for (std::size_t end = interval; end <= max_depth; end += interval) {
    order.checkpoints.push_back(order.checkpoints.back());
    EffectAccumulator accumulator(outages, order.checkpoints.back());
    for (std::size_t rank = end - interval; rank < end; ++rank) {
      accumulator.add_load(order.feeders[rank].bus, order.feeders[rank].load_mw);
    }
  }
}

}  // namespace

std::vector<Rank> RankSet::list_ranks() const {
  std::vector<Rank> ranks;
  for (std::size_t index = 0; index < words.size(); ++index) {
    for (std::uint64_t word = words[index]; word != 0; word &= word - 1) {
      ranks.push_back(index * word_size + std::countr_zero(word));
    }
  }
  return ranks;
}

double ShedOrder::compute_load_mw(std::span<const Rank> shed_ranks) const {
  double load_mw = 0;
  for (const Rank rank : shed_ranks) {
    load_mw += feeders[rank].load_mw;
  }
  return load_mw;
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
  compute_checkpoints(outages, max_depth_mw, order);
  return order;
}

void Shed::add_feeders(const OutageModel& outages, const ShedOrder& order,
                       std::span<const Rank> ranks) {
  EffectAccumulator accumulator(outages, effect);
  for (const Rank rank : ranks) {
    if (!members.contains(rank)) {
      members.insert(rank);
      accumulator.add_load(order.feeders[rank].bus, order.feeders[rank].load_mw);
    }
  }
}

void EffectAccumulator::flush() {
  const auto scale_column = [&](std::size_t index) {
    return runs_[index].load_mw * outages_.get_bus_column(runs_[index].bus);
  };
  if (run_count_ == runs_.size()) {
    effect_ = effect_ + scale_column(0) + scale_column(1) + scale_column(2) + scale_column(3);
  } else {
    for (std::size_t index = 0; index < run_count_; ++index) {
      effect_ += scale_column(index);
    }
  }
  run_count_ = 0;
}

}  // namespace ras
