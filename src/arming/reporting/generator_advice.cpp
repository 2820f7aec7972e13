#include "arming/reporting/generator_advice.hpp"

#include <fmt/format.h>

#include <cmath>

#include "arming/analysis/entry_physics.hpp"
#include "arming/optimization/relief_program.hpp"
#include "arming/reporting/table_report.hpp"
#include "arming/types/alarm_text.hpp"
#include "base/parallel_for.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// Of a limit: with room for a margin if that is possible, and otherwise barely within it.
constexpr std::array target_fractions = {0.97, 0.999};
constexpr double min_change_mw = 0.001;
constexpr std::size_t max_listed_overload_count = 8;
constexpr std::size_t max_named_unit_count = 3;

/// "unit 3 (Alder) by 40 MW, unit 9 (Birch) by 12 MW", for the changes that have the sign.
std::string describe_changes(const GridModel& model, std::span<const GeneratorChange> changes,
                             float sign) {
  std::vector<std::string> parts;
  std::size_t other_count = 0;
  double other_mw = 0;
  for (const auto [generator, change_mw] : changes) {
    if (sign * change_mw <= 0) {
      continue;
    }
    if (parts.size() == max_named_unit_count) {
      ++other_count;
      other_mw += sign * change_mw;
      continue;
    }
    const SubstationId substation = model.buses[model.generators.at(generator).bus].substation;
    parts.push_back(fmt::format("unit {} ({}) by {:.0f} MW", generator,
                                model.substations[substation].name, std::ceil(sign * change_mw)));
  }
  if (other_count > 0) {
    parts.push_back(fmt::format("{} more by {:.0f} MW", other_count, std::ceil(other_mw)));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::vector<BranchOverload> list_base_overloads(const TableDetails& details,
                                                std::span<const double> ratings_mw) {
  std::vector<BranchOverload> overloads;
  overloads.reserve(details.base_overloads.size());
  for (const BaseOverload& base : details.base_overloads) {
    overloads.push_back({base.branch, base.flow_mw, float(base.flow_mw - ratings_mw[base.branch])});
  }
  return overloads;
}

void report_base_overloads(const GridModel& model, const PowerFlow& power_flow,
                           const ComputeOptions& options, TableDetails& details) {
  for (const BaseOverload& overload : details.base_overloads) {
    add_alarm_item(details.alarms, ArmingAlarmKind::base_overload,
                   [&] { return describe_branch(model, overload.branch); },
                   {{ElementKind::branch, overload.branch}});
  }
  if (details.base_overloads.empty() || !options.includes_combinations) {
    return;
  }
  const std::vector<double> ratings_mw =
      list_branch_limits_mw(model, {}, options.get_ac_limits_mw());
  const std::vector<BranchOverload> overloads = list_base_overloads(details, ratings_mw);
  const EntryPhysics intact(model, details, power_flow, {}, {});
  details.base_generator_changes = plan_generator_changes(
      model, intact.get_power_flow(), intact.solve_after_shed({}), ratings_mw, overloads);
  std::ranges::find(details.alarms, ArmingAlarmKind::base_overload, &ArmingAlarm::kind)->detail +=
      ": " + describe_advice(model, overloads, details.base_generator_changes);
}

/// A single or a named group that its entry leaves insecure.
struct Shortfall {
  std::string name;
  std::vector<ContingencyId> contingencies;
  ContingencyDetails* entry = nullptr;
  bool raises_alarm = true;
};

std::vector<Shortfall> list_shortfalls(const GridModel& model, ComputedTable& computed) {
  const Topology topology = make_operating_point(model, computed.details).topology;
  std::vector<Shortfall> shortfalls;
  for (ContingencyId id = 0; id < computed.details.contingencies.size(); ++id) {
    if (ContingencyDetails& entry = computed.details.contingencies[id]; !entry.is_secure()) {
      shortfalls.push_back(
          {fmt::format("contingency {} ({})", id, model.contingencies[id].name),
           {id},
           &entry,
           get_contingency_state(computed.table.common, id) == ContingencyState::armed &&
               topology.is_in_service(model.contingencies[id])});
    }
  }
  for (std::size_t index = 0; index < computed.details.groups.size(); ++index) {
    if (GroupDetails& group = computed.details.groups[index]; !group.entry.is_secure()) {
      shortfalls.push_back(
          {"group " + model.groups[index].name, group.contingencies, &group.entry});
    }
  }
  // An alarm names only its first few items.
  std::ranges::stable_sort(shortfalls, std::greater{},
                           [](const Shortfall& item) { return item.entry->shortfall_mw; });
  return shortfalls;
}

}  // namespace

std::vector<double> list_branch_limits_mw(const GridModel& model,
                                          std::span<const BaseOverload> base_overloads,
                                          std::span<const double> ac_limits_mw) {
  std::vector<double> limits_mw(model.branches.size());
  for (std::size_t branch = 0; branch < limits_mw.size(); ++branch) {
    const double limit_mw =
        ac_limits_mw.empty() ? model.branches[branch].emergency_rating_mw : ac_limits_mw[branch];
    limits_mw[branch] = limit_mw > 0 ? limit_mw : std::numeric_limits<double>::infinity();
  }
  for (const BaseOverload& overload : base_overloads) {
    limits_mw.at(overload.branch) = overload.limit_mw;
  }
  return limits_mw;
}

std::vector<BranchOverload> list_branch_overloads(std::span<const double> flows_mw,
                                                  std::span<const double> limits_mw) {
  std::vector<BranchOverload> overloads;
  for (std::uint32_t branch = 0; branch < flows_mw.size(); ++branch) {
    if (const double flow_mw = std::abs(flows_mw[branch]); flow_mw > limits_mw[branch]) {
      overloads.push_back({branch, float(flow_mw), float(flow_mw - limits_mw[branch])});
    }
  }
  std::ranges::stable_sort(overloads, std::greater{}, &BranchOverload::overload_mw);
  overloads.resize(std::min(overloads.size(), max_listed_overload_count));
  return overloads;
}

std::vector<GeneratorChange> plan_generator_changes(const GridModel& model,
                                                    const PowerFlow& power_flow,
                                                    const FlowSolution& solution,
                                                    std::span<const double> limits_mw,
                                                    std::span<const BranchOverload> overloads) {
  ReliefProblem problem{.flows_mw = solution.branch_flow_mw};
  std::vector<GeneratorChange> changes;
  for (std::uint32_t index = 0; index < model.generators.size(); ++index) {
    const Generator& unit = model.generators[index];
    if (power_flow.get_topology().generators[index] && !unit.is_interconnector &&
        power_flow.get_island(unit.bus) == 0) {
      const double output_mw = solution.generator_output_mw[index];
      problem.actions.push_back({unit.bus, 1, std::max(0.0, unit.capacity_mw - output_mw)});
      problem.actions.push_back({unit.bus, -1, std::max(0.0, output_mw)});
      changes.push_back({index});
    }
  }
  for (const double fraction : target_fractions) {
    problem.targets_mw.clear();
    std::ranges::transform(limits_mw, problem.flows_mw, std::back_inserter(problem.targets_mw),
                           [&](double limit_mw, double flow_mw) {
                             return get_relief_target_mw(flow_mw, limit_mw, fraction);
                           });
    for (const BranchOverload& overload : overloads) {
      problem.targets_mw[overload.branch] = fraction * limits_mw[overload.branch];
    }
    if (const auto amounts_mw = solve_relief_problem(model, power_flow, problem)) {
      for (std::size_t index = 0; index < changes.size(); ++index) {
        changes[index].change_mw = float((*amounts_mw)[2 * index] - (*amounts_mw)[2 * index + 1]);
      }
      std::erase_if(changes,
                    [](const auto& unit) { return std::abs(unit.change_mw) < min_change_mw; });
      std::ranges::stable_sort(changes, {}, [](const GeneratorChange& unit) {
        return std::pair(unit.change_mw > 0, -std::abs(unit.change_mw));
      });
      return changes;
    }
  }
  return {};
}

std::string describe_advice(const GridModel& model, std::span<const BranchOverload> overloads,
                            std::span<const GeneratorChange> changes) {
  if (overloads.empty()) {
    return {};
  }
  const BranchOverload worst = std::ranges::max(overloads, {}, &BranchOverload::overload_mw);
  return fmt::format(
      "{} stays {}; {}", describe_branch(model, worst.branch),
      worst.overload_mw > 0 ? fmt::format("{:.1f} MW above its limit", worst.overload_mw)
                            : "too close to its limit",
      changes.empty() ? "no generator change was found that cures it"
                      : fmt::format("lower {}, and raise {}", describe_changes(model, changes, -1),
                                    describe_changes(model, changes, 1)));
}

void report_shortfalls(const GridModel& model, const PowerFlow& power_flow,
                       const ComputeOptions& options, ComputedTable& computed,
                       std::span<const ContingencyId> advised_singles) {
  TableDetails& details = computed.details;
  report_base_overloads(model, power_flow, options, details);
  const std::vector<Shortfall> shortfalls = list_shortfalls(model, computed);
  const std::vector<double> limits_mw =
      list_branch_limits_mw(model, details.base_overloads, options.get_ac_limits_mw());
  run_parallel_for(shortfalls.size(), options.thread_count, [&](std::size_t index) {
    const std::vector<ContingencyId>& ids = shortfalls[index].contingencies;
    ContingencyDetails& entry = *shortfalls[index].entry;
    const bool is_advised = ids.size() == 1 && &entry == &details.contingencies[ids[0]] &&
                            std::ranges::binary_search(advised_singles, ids[0]);
    if (options.includes_combinations && !entry.overloads.empty() && !is_advised) {
      const CommonSection& common = computed.table.common;
      const EntryPhysics physics(
          model, details, power_flow, ids,
          ids.size() == 1 ? get_test_units(common, ids[0]) : get_unit_entry(common, ids));
      const FlowSolution solution =
          physics.solve_after_shed(ids.size() == 1 ? get_test_entry(computed.table, ids[0])
                                                   : get_entry(computed.table, ids));
      entry.generator_changes = plan_generator_changes(model, physics.get_power_flow(), solution,
                                                       limits_mw, entry.overloads);
    }
  });
  for (const Shortfall& shortfall : shortfalls) {
    const ContingencyDetails& entry = *shortfall.entry;
    const auto describe_shortfall = [&] {
      const bool has_advice = options.includes_combinations && !entry.overloads.empty();
      return shortfall.name +
             (entry.shortfall_mw > 0 ? fmt::format(" by {:.1f} MW", entry.shortfall_mw) : "") +
             (entry.get_insecurity() == Insecurity::shortfall
                  ? ""
                  : fmt::format(" for {}", entry.get_insecurity_name())) +
             (entry.blocked_relief_mw > 0
                  ? fmt::format(" (allows_large_relief would arm {:.0f} MW)",
                                entry.blocked_relief_mw)
                  : "") +
             (has_advice
                  ? " [" + describe_advice(model, entry.overloads, entry.generator_changes) + "]"
                  : "");
    };
    if (shortfall.raises_alarm) {
      add_alarm_item(details.alarms, ArmingAlarmKind::shortfall, describe_shortfall,
                     {{ElementKind::contingency, shortfall.contingencies.front()}});
    }
  }
}

}  // namespace ras
