#include "arming/local_default/compute_default.hpp"

#include <fmt/format.h>

#include <utility>

#include "arming/calculation/compute_table.hpp"
#include "arming/local_default/default_quotas.hpp"
#include "arming/local_default/default_shares.hpp"
#include "arming/types/alarm_text.hpp"
#include "base/parallel_for.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

constexpr std::size_t quota_level_count = 5;
/// The levels of the quotas, and those halfway between them.
constexpr std::size_t checked_level_count = 2 * quota_level_count - 1;

/// The overload that the outage and the shed add to any that the intact grid has.
double compute_overload_mw(const GridModel& model, const FlowSolution& before,
                           const FlowSolution& after) {
  double overload_mw = 0;
  for (std::size_t branch = 0; branch < model.branches.size(); ++branch) {
    const double rating_mw = model.branches[branch].emergency_rating_mw;
    if (rating_mw > 0 && std::abs(before.branch_flow_mw[branch]) <= rating_mw) {
      overload_mw += std::max(0.0, std::abs(after.branch_flow_mw[branch]) - rating_mw);
    }
  }
  return overload_mw;
}

/// The largest overload and uncovered loss that a single leaves at any of the levels.
double compute_shortfall_mw(const GridModel& model, const PowerFlow& intact,
                            std::span<const StudiedLoad> levels, const LocalDefault& local_default,
                            ContingencyId id) {
  const Contingency& contingency = model.contingencies[id];
  Topology topology = intact.get_topology();
  topology.set_in_service(contingency, false);
  const PowerFlow outage = intact.with_topology(std::move(topology));
  double max_shortfall_mw = 0;
  for (const StudiedLoad& level : levels) {
    const std::vector<FeederId> entry = level.get_entry(local_default, {&id, 1});
    std::vector<double> feeder_mw = level.point.feeder_mw;
    for (const FeederId feeder : entry) {
      feeder_mw[feeder] = 0;
    }
    double shortfall_mw =
        compute_overload_mw(model, level.solution,
                            outage.solve_disturbed(feeder_mw, level.solution.generator_output_mw));
    const double shed_mw = level.compute_main_island_mw(model, {&id, 1}, entry);
    if ((contingency.kind != ContingencyKind::line || level.radial_lines.is_radial(id)) &&
        level.compute_nadir_hz(model, {&id, 1}, shed_mw) <= model.frequency.get_first_stage_hz()) {
      shortfall_mw +=
          std::abs(get_lost_supply_mw(model, level.radial_lines, level.solution, id) - shed_mw);
    }
    max_shortfall_mw = std::max(max_shortfall_mw, shortfall_mw);
  }
  return max_shortfall_mw;
}

/// Replaces what the details of the live table at nominal load say about its entries.
void describe_entries(const GridModel& model, std::span<const StudiedLoad> levels,
                      const LocalDefault& local_default, std::size_t thread_count,
                      ComputedTable& computed) {
  TableDetails& details = computed.details;
  const PowerFlow intact(model, Topology(model));
  run_parallel_for(model.contingencies.size(), thread_count, [&](ContingencyId id) {
    const std::vector<FeederId> entry = get_test_entry(computed.table, id);
    ContingencyDetails& contingency = details.contingencies[id];
    const auto shortfall_mw = float(compute_shortfall_mw(model, intact, levels, local_default, id));
    contingency = {.flow_mw = contingency.flow_mw,
                   .required_mw = contingency.required_mw,
                   .armed_mw = float(get_total_mw(details, entry)),
                   .shortfall_mw = shortfall_mw,
                   .feeder_count = static_cast<std::uint32_t>(entry.size()),
                   .insecurity = contingency.insecurity == Insecurity::split && shortfall_mw == 0
                                     ? Insecurity::split
                                     : Insecurity::none,
                   .blocked_relief_mw = shortfall_mw > 0 ? contingency.blocked_relief_mw : 0,
                   .radial_supply_mw = contingency.radial_supply_mw};
  });
  std::erase_if(details.alarms,
                [](const ArmingAlarm& alarm) { return alarm.kind == ArmingAlarmKind::shortfall; });
  std::vector<ContingencySet> alarmed_cases = details.alarmed_cases.list_cases();
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    if (const float shortfall_mw = details.contingencies[id].shortfall_mw; shortfall_mw > 0) {
      alarmed_cases.push_back({id});
      add_alarm_item(details.alarms, ArmingAlarmKind::shortfall,
                     [&] { return fmt::format("contingency {} by {:.1f} MW", id, shortfall_mw); });
    }
  }
  details.alarmed_cases = CaseList(alarmed_cases);
  details.constraints.assign(model.contingencies.size(), {});
  details.max_verified_size = 1;
  details.verified_case_count = model.contingencies.size();
}

LocalDefault plan_default(const GridModel& model, const Settings& settings,
                          std::span<const StudiedLoad> levels, const ComputeOptions& options) {
  LocalDefault local_default = plan_default_shares(
      model, settings, options.uses_level_1_rule() ? levels.front().radial_lines : RadialLines(),
      levels, compute_table(model, levels.front().snapshot, settings, options),
      compute_table(model, levels.back().snapshot, settings, options));
  add_default_quotas(model, settings, solve_load_range(model, settings, quota_level_count), options,
                     local_default);
  bound_default_quotas(model, settings, levels, local_default);
  return local_default;
}

/// A line that the model has out of service can be lost only after its return. So it gets its rule
/// and its quotas from the grid with every monitored line in service.
void add_returned_lines(GridModel model, const Settings& settings, const ComputeOptions& options,
                        LocalDefault& local_default) {
  std::vector<ContingencyId> lines;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const Contingency& line = model.contingencies[id];
    if (line.kind == ContingencyKind::line && !line.is_retired &&
        !model.branches[line.element].is_retired &&
        !std::exchange(model.branches[line.element].is_in_service, true)) {
      lines.push_back(id);
    }
  }
  if (lines.empty()) {
    return;
  }
  const LocalDefault intact = plan_default(
      model, settings, solve_load_range(model, settings, checked_level_count), options);
  for (const ContingencyId id : lines) {
    local_default.common.contingencies[id] = intact.common.contingencies[id];
  }
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    if (const auto line = intact.common.contingencies[id].radial_line;
        line && std::ranges::binary_search(lines, *line)) {
      local_default.common.contingencies[id].radial_line = line;
    }
  }
  for (DefaultZone& zone : local_default.zones) {
    const std::vector<DefaultSubstation>& sources = intact.zones[zone.zone].substations;
    for (DefaultSubstation& substation : zone.substations) {
      const auto source =
          std::ranges::find(sources, substation.substation, &DefaultSubstation::substation);
      if (source != sources.end()) {
        std::ranges::copy_if(source->quotas, std::back_inserter(substation.quotas),
                             [&](const DefaultQuota& quota) {
                               return std::ranges::binary_search(lines, quota.contingency);
                             });
        std::ranges::sort(substation.quotas, {}, &DefaultQuota::contingency);
      }
    }
  }
}

}  // namespace

ComputedTable compute_default_table(const GridModel& model, const Settings& settings,
                                    std::size_t thread_count, FormatLevel format_level) {
  const ComputeOptions options{
      .thread_count = thread_count, .includes_combinations = false, .format_level = format_level};
  const std::vector<StudiedLoad> levels = solve_load_range(model, settings, checked_level_count);
  LocalDefault local_default = plan_default(model, settings, levels, options);
  add_returned_lines(model, settings, options, local_default);
  if (!options.uses_level_1_rule()) {
    local_default.common.secure_deficit_kw = 0;
  }

  ComputedTable computed{
      make_nominal_table(local_default),
      compute_table(model, make_nominal_snapshot(model), settings, options).details};
  describe_entries(model, levels, local_default, thread_count, computed);
  computed.local_default = std::move(local_default);
  return computed;
}

}  // namespace ras
