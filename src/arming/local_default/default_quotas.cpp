#include "arming/local_default/default_quotas.hpp"

#include <cmath>
#include <numeric>
#include <utility>

#include "arming/calculation/compute_table.hpp"
#include "arming/network/surplus_limit.hpp"
#include "arming/optimization/relief_bound.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// An element's power shows the load level if it changes by this part of itself over the range.
constexpr double min_power_range_fraction = 0.15;
/// Of the largest surplus. The rest absorbs the rounding at loads that were not studied.
constexpr double budget_fraction = 0.95;
constexpr double max_reduction_factor = 0.95;

bool shows_load_level(std::span<const StudiedLoad> levels, ContingencyId id) {
  const double light_kw = levels.front().losses[id].power_kw.value_or(0);
  const double peak_kw = levels.back().losses[id].power_kw.value_or(0);
  return light_kw * peak_kw > 0 &&
         std::abs(peak_kw - light_kw) >=
             min_power_range_fraction * std::max(std::abs(light_kw), std::abs(peak_kw));
}

/// By SubstationId; null for one with no feeder to shed.
std::vector<DefaultSubstation*> index_substations(const GridModel& model,
                                                  LocalDefault& local_default) {
  std::vector<DefaultSubstation*> substations(model.substations.size());
  for (DefaultZone& zone : local_default.zones) {
    for (DefaultSubstation& substation : zone.substations) {
      substations[substation.substation] = &substation;
    }
  }
  return substations;
}

Settings inhibit_unlisted_feeders(Settings settings, const LocalDefault& local_default) {
  std::vector<bool> is_listed(local_default.common.feeder_count);
  for (const DefaultZone& zone : local_default.zones) {
    for (const DefaultSubstation& substation : zone.substations) {
      for (const DefaultFeeder& listed : substation.feeders) {
        is_listed[listed.feeder] = true;
      }
    }
  }
  settings.zone_caps_mw.clear();
  settings.inhibited_feeders.clear();
  for (FeederId feeder = 0; feeder < is_listed.size(); ++feeder) {
    if (!is_listed[feeder]) {
      settings.inhibited_feeders.push_back(feeder);
    }
  }
  return settings;
}

/// Limits the contingency's total at each level to the fraction of its largest total. Each quota
/// rounds up to a feeder, so a few whole quotas shed less than many reduced ones: the largest stay.
void reduce_quotas(ContingencyId id, double fraction, LocalDefault& local_default) {
  std::vector<std::span<std::int32_t>> quotas_kw;
  std::vector<double> totals_kw = {0};
  for (DefaultZone& zone : local_default.zones) {
    for (DefaultSubstation& substation : zone.substations) {
      for (DefaultQuota& quota :
           std::ranges::equal_range(substation.quotas, id, {}, &DefaultQuota::contingency)) {
        quotas_kw.emplace_back(quota.amounts_kw);
        totals_kw.resize(quota.amounts_kw.size());
        std::ranges::transform(totals_kw, quota.amounts_kw, totals_kw.begin(), std::plus{});
      }
    }
  }
  const double max_total_kw = fraction * std::ranges::max(totals_kw);
  for (std::size_t level = 0; level < totals_kw.size(); ++level) {
    std::ranges::stable_sort(quotas_kw, std::greater{},
                             [&](auto amounts) { return amounts[level]; });
    double room_kw = max_total_kw;
    for (const std::span<std::int32_t> amounts_kw : quotas_kw) {
      amounts_kw[level] = static_cast<std::int32_t>(std::min<double>(amounts_kw[level], room_kw));
      room_kw -= amounts_kw[level];
    }
  }
}

/// By level.
std::vector<double> list_sheds_mw(std::span<const StudiedLoad> levels,
                                  const LocalDefault& local_default, ContingencyId id) {
  std::vector<double> sheds_mw;
  for (const StudiedLoad& level : levels) {
    sheds_mw.push_back(level.compute_load_mw(level.get_entry(local_default, {&id, 1})));
  }
  return sheds_mw;
}

/// By level: what the contingency's quotas open by themselves.
std::vector<double> list_reliefs_mw(std::span<const StudiedLoad> levels,
                                    LocalDefault& local_default, ContingencyId id) {
  std::int32_t& max_loss_kw = local_default.common.contingencies[id].max_loss_kw;
  const std::int32_t original_kw = std::exchange(max_loss_kw, 0);
  std::vector<double> reliefs_mw = list_sheds_mw(levels, local_default, id);
  max_loss_kw = original_kw;
  return reliefs_mw;
}

double compute_relief_mw(std::span<const StudiedLoad> levels, LocalDefault& local_default,
                         ContingencyId id) {
  return std::ranges::max(list_reliefs_mw(levels, local_default, id));
}

/// The most by which the outage, with no shed, takes a flow above its rating and its earlier value.
double compute_added_overload_mw(const GridModel& model, const StudiedLoad& level,
                                 ContingencyId id) {
  Topology topology = level.point.topology;
  topology.set_in_service(model.contingencies[id], false);
  const FlowSolution after =
      PowerFlow(model, std::move(topology))
          .solve_disturbed(level.point.feeder_mw, level.solution.generator_output_mw);
  double overload_mw = 0;
  for (std::size_t branch = 0; branch < model.branches.size(); ++branch) {
    if (const double rating_mw = model.branches[branch].emergency_rating_mw; rating_mw > 0) {
      const double limit_mw = std::max(rating_mw, std::abs(level.solution.branch_flow_mw[branch]));
      overload_mw = std::max(overload_mw, std::abs(after.branch_flow_mw[branch]) - limit_mw);
    }
  }
  return overload_mw;
}

/// The quotas come from bounded entries, but they round up to feeders and apply at other loads too.
/// Returns the result of compute_relief_mw.
double apply_relief_bound(const GridModel& model, const Settings& settings,
                          std::span<const StudiedLoad> levels, ContingencyId id,
                          LocalDefault& local_default) {
  std::vector<double> reliefs_mw = list_reliefs_mw(levels, local_default, id);
  for (std::size_t index = 0; index < levels.size(); ++index) {
    const ReliefBound bound(settings, levels[index].point.feeder_mw);
    if (reliefs_mw[index] <= bound.get_min_mw()) {
      continue;
    }
    const double max_mw =
        bound.compute_max_mw({&id, 1}, compute_added_overload_mw(model, levels[index], id));
    while (reliefs_mw[index] > max_mw) {
      reduce_quotas(id, max_reduction_factor, local_default);
      reliefs_mw = list_reliefs_mw(levels, local_default, id);
    }
  }
  return std::ranges::max(reliefs_mw);
}

double compute_budget_mw(const GridModel& model, std::span<const StudiedLoad> levels) {
  double budget_mw = std::numeric_limits<double>::max();
  for (const StudiedLoad& level : levels) {
    budget_mw =
        std::min(budget_mw, budget_fraction * compute_quiet_surplus_mw(model, level.snapshot));
  }
  return budget_mw;
}

using LargestValues = std::array<double, ContingencySet::max_size>;

LargestValues list_largest(const std::vector<double>& reliefs_mw) {
  LargestValues largest_mw{};
  std::ranges::partial_sort_copy(reliefs_mw, largest_mw, std::greater{});
  return largest_mw;
}

/// The most by which the shares' whole feeders exceed a summed loss of up to three supplies.
double compute_rounding_surplus_mw(std::span<const StudiedLoad> levels,
                                   const LocalDefault& local_default) {
  std::vector<double> losses_kw;
  losses_kw.reserve(local_default.common.contingencies.size());
  for (const DefaultContingency& contingency : local_default.common.contingencies) {
    losses_kw.push_back(contingency.loss_permille > 0 ? contingency.max_power_kw : 0);
  }
  const LargestValues largest_kw = list_largest(losses_kw);
  const auto max_loss_kw = std::llround(std::reduce(largest_kw.begin(), largest_kw.end()));
  std::int64_t surplus_kw = 0;
  for (const StudiedLoad& level : levels) {
    std::vector<DueFeeder> due_feeders;
    for (const DefaultZone& zone : local_default.zones) {
      std::ranges::copy(list_due_feeders(local_default.common, zone, level.feeder_kw),
                        std::back_inserter(due_feeders));
    }
    std::ranges::sort(due_feeders);
    std::int64_t shed_kw = 0;
    for (auto due = due_feeders.begin(); due != due_feeders.end() && due->loss_kw < max_loss_kw;
         ++due) {
      shed_kw += level.feeder_kw[due->feeder];
      surplus_kw = std::max(surplus_kw, shed_kw - due->loss_kw);
    }
  }
  return static_cast<double>(surplus_kw) / 1000;
}

/// Makes the shares round down more, until their surplus fits in the budget. Returns that surplus.
double bound_share_rounding(std::span<const StudiedLoad> levels, double budget_mw,
                            LocalDefault& local_default) {
  double surplus_mw = compute_rounding_surplus_mw(levels, local_default);
  for (std::int32_t min_permille = 49; min_permille < 1000 && surplus_mw > budget_mw;
       min_permille += 50) {
    for (DefaultZone& zone : local_default.zones) {
      for (DefaultSubstation& substation : zone.substations) {
        substation.rounding_permille = std::max(substation.rounding_permille, min_permille);
      }
    }
    surplus_mw = compute_rounding_surplus_mw(levels, local_default);
  }
  return surplus_mw;
}

/// The highest common limit with which the three largest fit in the budget.
double compute_relief_limit_mw(const LargestValues& largest_mw, double budget_mw) {
  return std::max(
      {budget_mw - largest_mw[1] - largest_mw[2], (budget_mw - largest_mw[2]) / 2, budget_mw / 3});
}

}  // namespace

void add_default_quotas(const GridModel& model, const Settings& settings,
                        std::span<const StudiedLoad> levels, ComputeOptions options,
                        LocalDefault& local_default) {
  const Settings listed_settings = inhibit_unlisted_feeders(settings, local_default);
  std::map<std::pair<ContingencyId, SubstationId>, std::vector<std::int32_t>> amounts_kw;
  for (std::size_t index = 0; index < levels.size(); ++index) {
    const StudiedLoad& level = levels[index];
    std::vector<std::vector<FeederId>> share_entries;
    share_entries.reserve(model.contingencies.size());
    for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
      share_entries.push_back(level.get_entry(local_default, {&id, 1}));
    }
    options.initial_entries = share_entries;
    const ComputedTable computed = compute_table(model, level.snapshot, listed_settings, options);
    for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
      for (const FeederId feeder : get_test_entry(computed.table, id)) {
        if (!std::ranges::binary_search(share_entries[id], feeder)) {
          const std::pair key(id, model.get_feeder_substation(feeder));
          amounts_kw.try_emplace(key, levels.size()).first->second[index] +=
              level.feeder_kw[feeder];
        }
      }
    }
  }
  const std::vector<DefaultSubstation*> substations = index_substations(model, local_default);
  for (auto& [key, amounts] : amounts_kw) {
    const auto [id, substation] = key;
    if (!shows_load_level(levels, id) ||
        local_default.common.contingencies[id].light_power_kw == 0) {
      amounts = {std::ranges::max(amounts)};
    }
    substations[substation]->quotas.push_back({id, std::move(amounts)});
  }
}

void bound_default_quotas(const GridModel& model, const Settings& settings,
                          std::span<const StudiedLoad> levels, LocalDefault& local_default) {
  std::vector<DefaultContingency>& contingencies = local_default.common.contingencies;
  double budget_mw = compute_budget_mw(model, levels);
  budget_mw = std::max(0.0, budget_mw - bound_share_rounding(levels, budget_mw, local_default));
  for (const auto& [id, cap_mw] : settings.contingency_caps_mw) {
    while (std::ranges::max(list_sheds_mw(levels, local_default, id)) > cap_mw) {
      reduce_quotas(id, max_reduction_factor, local_default);
      contingencies[id].max_loss_kw =
          static_cast<std::int32_t>(max_reduction_factor * contingencies[id].max_loss_kw);
    }
  }
  std::vector<double> reliefs_mw(contingencies.size());
  for (ContingencyId id = 0; id < contingencies.size(); ++id) {
    reliefs_mw[id] = apply_relief_bound(model, settings, levels, id, local_default);
  }
  const double limit_mw = compute_relief_limit_mw(list_largest(reliefs_mw), budget_mw);
  for (ContingencyId id = 0; id < contingencies.size(); ++id) {
    while (reliefs_mw[id] > limit_mw) {
      reduce_quotas(id, std::min(max_reduction_factor, limit_mw / reliefs_mw[id]), local_default);
      reliefs_mw[id] = compute_relief_mw(levels, local_default, id);
    }
  }
  const LargestValues largest_mw = list_largest(reliefs_mw);
  const double largest_sum_mw = std::reduce(largest_mw.begin(), largest_mw.end());
  for (ContingencyId id = 0; id < contingencies.size(); ++id) {
    const double in_flight_mw = largest_sum_mw - std::max(reliefs_mw[id], largest_mw.back());
    contingencies[id].relief_kw = convert_to_default_kw(reliefs_mw[id]);
    contingencies[id].allowance_kw =
        std::max(0, convert_to_default_kw(budget_mw - reliefs_mw[id] - in_flight_mw));
  }
}

}  // namespace ras
