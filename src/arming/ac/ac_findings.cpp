#include "arming/ac/ac_findings.hpp"

#include <fmt/format.h>

#include "arming/ac/table_subset.hpp"
#include "arming/reporting/generator_advice.hpp"
#include "arming/types/alarm_text.hpp"
#include "base/parallel_for.hpp"
#include "base/phase_marks.hpp"
#include "base/sort_unique.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// Lets the same feeders meet an inherited requirement after their load has drifted down.
constexpr double inherited_share = 0.98;
/// Of a zone's load. After a larger change, the relief that an entry needed says little.
constexpr double max_guarded_change_share = 0.1;

/// Whether only drift separates the states: no element or feeder has switched, and no zone's loads
/// or unit's output has moved by more than the fraction tolerance.
bool is_same_state(const GridModel& model, const OperatingPoint& checked,
                   const OperatingPoint& present, double tolerance) {
  std::vector<double> zone_excesses_mw(model.zones.size());
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    const double checked_mw = checked.feeder_mw[feeder];
    const double present_mw = present.feeder_mw[feeder];
    if ((checked_mw == 0) != (present_mw == 0)) {
      return false;
    }
    zone_excesses_mw[model.get_feeder_zone(feeder)] +=
        std::abs(present_mw - checked_mw) - tolerance * std::abs(checked_mw);
  }
  // Meter noise on an element with no load or capacity.
  constexpr double noise_mw = 0.1;
  for (std::size_t unit = 0; unit < model.generators.size(); ++unit) {
    const double size_mw =
        std::max(model.generators[unit].capacity_mw, std::abs(checked.generator_mw[unit]));
    if (std::abs(present.generator_mw[unit] - checked.generator_mw[unit]) >
        tolerance * size_mw + noise_mw) {
      return false;
    }
  }
  return checked.topology == present.topology && std::ranges::max(zone_excesses_mw) <= noise_mw;
}

std::string describe_ac_failure(const GridModel& model, const AcResult& result) {
  switch (result.verdict) {
    case AcVerdict::overload:
      return fmt::format("{} at {:.1f}% of its MVA rating", describe_branch(model, result.branch),
                         result.loading_percent);
    case AcVerdict::low_voltage:
      return describe_voltage(model, result.bus, result.voltage_pu);
    case AcVerdict::deficit:
      return "the losses take the frequency to the first under-frequency stage";
    default:
      return "the AC power flow has no solution";
  }
}

Insecurity classify_ac_failure(AcVerdict verdict) {
  return verdict == AcVerdict::overload || verdict == AcVerdict::deficit ? Insecurity::shortfall
                                                                         : Insecurity::voltage;
}

void add_alarmed_cases(std::vector<ContingencySet> cases, TableDetails& details) {
  if (!cases.empty()) {
    append(cases, details.alarmed_cases.list_cases());
    details.alarmed_cases = CaseList(cases);
  }
}

void report_findings(const GridModel& model, const Settings& settings, const AcFindings& findings,
                     const OperatingPoint& point, std::size_t thread_count,
                     ComputedTable& computed) {
  const bool is_current = findings.point && is_same_state(model, *findings.point, point,
                                                          settings.branch_margin_percent / 100);
  TableDetails& details = computed.details;
  const std::vector<double>& limits_mw = findings.corrections.branch_limits_mw;
  details.ac = {{limits_mw.begin(), limits_mw.end()}, findings.singles};
  append(details.alarms, findings.alarms);
  const ArmingTable singles = is_current ? copy_small_terms(computed.table, 1) : ArmingTable{};
  run_parallel_for(findings.singles.size(), thread_count, [&](ContingencyId id) {
    details.ac.singles[id].is_stale =
        !is_current ||
        !findings.corrections.is_checked(id, get_test_units(computed.table.common, id)) ||
        get_test_entry(singles, id) != findings.corrections.checked_entries[id];
  });
  std::vector<ContingencySet> alarmed_cases;
  for (ContingencyId id = 0; id < findings.singles.size(); ++id) {
    AcFinding& finding = details.ac.singles[id];
    if (!point.topology.is_in_service(model.contingencies[id])) {
      finding = {};
      continue;
    }
    if (finding.result.has_failed() && details.contingencies[id].is_secure()) {
      alarmed_cases.push_back({id});
      ContingencyDetails& single = details.contingencies[id];
      single.insecurity = classify_ac_failure(finding.result.verdict);
      single.shortfall_mw = finding.result.shortfall_mw;
      if (const auto advice = findings.advice.find(id); advice != findings.advice.end()) {
        single.overloads = advice->second.overloads;
        single.generator_changes = advice->second.generator_changes;
      }
      if (settings.modes[id] == ContingencyMode::armed) {
        add_alarm_item(details.alarms, ArmingAlarmKind::ac_insecure,
                       [&] {
                         const std::string advice =
                             describe_advice(model, single.overloads, single.generator_changes);
                         return fmt::format("{}: {}{}", model.contingencies[id].name,
                                            describe_ac_failure(model, finding.result),
                                            advice.empty() ? "" : " [" + advice + "]");
                       },
                       {{ElementKind::contingency, id}});
      }
    }
  }
  add_alarmed_cases(std::move(alarmed_cases), details);
  alarm_failed_pairs(model, findings.failed_pairs, details);
}

}  // namespace

void alarm_failed_pairs(const GridModel& model, const std::map<ContingencySet, AcResult>& pairs,
                        TableDetails& details) {
  std::vector<ContingencySet> cases;
  for (const auto& failed : pairs) {
    const ContingencySet& pair = cases.emplace_back(failed.first);
    add_alarm_item(details.alarms, ArmingAlarmKind::insecure_combination, [&] {
      return fmt::format("{} + {} [{}]", model.contingencies[pair[0]].name,
                         model.contingencies[pair[1]].name,
                         describe_ac_failure(model, failed.second));
    });
  }
  add_alarmed_cases(std::move(cases), details);
}

AcFindings inherit_ac_findings(const GridModel& model, const ComputedTable& computed) {
  const TableDetails& details = computed.details;
  const std::vector<float>& limits_mw = details.ac.branch_limits_mw;
  AcFindings findings{.corrections = {{limits_mw.begin(), limits_mw.end()}},
                      .singles = details.ac.singles};
  const ArmingTable singles = copy_small_terms(computed.table, 1);
  findings.corrections.requirements.resize(findings.singles.size());
  for (ContingencyId id = 0; id < findings.singles.size(); ++id) {
    const UnitSet& units =
        findings.corrections.checked_units.emplace_back(get_test_units(computed.table.common, id));
    if (findings.singles[id].is_corrected) {
      const std::vector<FeederId> entry = get_test_entry(singles, id);
      ShedRequirement requirement{std::vector<float>(model.buses.size()),
                                  inherited_share * get_total_mw(details, entry)};
      for (const FeederId feeder : entry) {
        requirement.bus_relief[model.feeders[feeder].bus] = 1;
      }
      findings.corrections.set_requirements(id, units, {std::move(requirement)});
    }
  }
  std::ranges::copy_if(
      details.alarms, std::back_inserter(findings.alarms),
      [](const ArmingAlarm& alarm) { return alarm.kind == ArmingAlarmKind::ac_base_case; });
  return findings;
}

ComputedTable compute_corrected_table(const GridModel& model, const GridSnapshot& snapshot,
                                      const Settings& settings, ComputeOptions options,
                                      const AcFindings& findings) {
  const OperatingPoint point = make_operating_point(model, snapshot);
  const bool uses_guards = findings.guarded_corrections && findings.point &&
                           is_same_state(model, *findings.point, point, max_guarded_change_share);
  options.ac_corrections = uses_guards ? &*findings.guarded_corrections : &findings.corrections;
  ComputedTable computed = compute_table(model, snapshot, settings, options);
  mark_phase_end("cleanup");
  report_findings(model, settings, findings, point, options.thread_count, computed);
  mark_phase_end("ac_report");
  return computed;
}

}  // namespace ras
