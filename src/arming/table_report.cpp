#include "arming/table_report.hpp"

#include <fmt/format.h>

#include "arming/alarm_text.hpp"

namespace ras {
namespace {

/// The shortfall of an insecure single for which the linear program has no figure.
constexpr double min_shortfall_mw = 0.1;
/// Measurements are not simultaneous, so a flow may differ from the model's by this much.
constexpr double mismatch_rating_fraction = 0.1;

ContingencyDetails describe_contingency(const DraftTable& draft, const SingleEntry& single,
                                        double flow_mw, bool is_secure) {
  const std::vector<Rank> ranks = single.shed.members.list_ranks();
  const double armed_mw = draft.get_order().compute_load_mw(ranks);
  const double shortfall_mw = is_secure ? 0 : std::max(single.plan.shortfall_mw, min_shortfall_mw);
  const double required_mw =
      is_secure ? single.initial_mw + single.plan.optimum_mw : armed_mw + shortfall_mw;
  return {float(std::abs(flow_mw)), float(required_mw), float(armed_mw), float(shortfall_mw),
          static_cast<std::uint32_t>(ranks.size())};
}

/// All imports are taken to rise and fall in proportion.
void report_import_limit(const GridModel& model, const Settings& settings,
                         const FlowSolution& solution, double available_mw, TableDetails& details) {
  double capacity_mw = 0;
  for (std::size_t index = 0; index < model.generators.size(); ++index) {
    if (model.generators[index].is_interconnector && solution.generator_output_mw[index] > 0) {
      details.import_mw += float(solution.generator_output_mw[index]);
      capacity_mw +=
          std::max(model.generators[index].capacity_mw, solution.generator_output_mw[index]);
    }
  }
  double limit_mw = capacity_mw;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const ContingencyDetails& contingency = details.contingencies[id];
    if (model.contingencies[id].kind != ContingencyKind::interconnector ||
        contingency.flow_mw <= 0) {
      continue;
    }
    const bool is_armed = settings.modes[id] == ContingencyMode::armed;
    double covered_mw = (details.balance_headroom_mw + (is_armed ? available_mw : 0)) /
                        (settings.gains[id] * settings.gain_scale);
    if (contingency.shortfall_mw > 0) {
      covered_mw =
          std::clamp<double>(contingency.flow_mw - contingency.shortfall_mw, 0, covered_mw);
    }
    limit_mw = std::min(limit_mw, details.import_mw * covered_mw / contingency.flow_mw);
  }
  details.safe_import_limit_mw = float(limit_mw);
  if (details.import_mw > limit_mw * (1 + 1e-5)) {
    add_alarm_item(details.alarms, ArmingAlarmKind::import_limit_exceeded, [&] {
      return fmt::format("import {:.0f} MW, limit {:.0f} MW", details.import_mw, limit_mw);
    });
  }
}

}  // namespace

void report_table(const GridModel& model, const Settings& settings, const FlowSolution& solution,
                  const DraftTable& draft, const VerificationSummary& summary,
                  TableDetails& details) {
  for (const std::uint32_t branch : draft.get_outages().get_base_overloads()) {
    add_alarm_item(details.alarms, ArmingAlarmKind::base_overload,
                   [&] { return describe_branch(model, branch); });
  }
  std::vector<ContingencySet> alarmed_cases = summary.insecure_cases;
  if (!draft.get_outages().get_base_overloads().empty()) {
    alarmed_cases.emplace_back();
  }
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const bool is_secure = !std::ranges::binary_search(summary.insecure_cases, ContingencySet{id});
    const ContingencyDetails& contingency = details.contingencies.emplace_back(
        describe_contingency(draft, draft.get_singles()[id],
                             get_element_flow_mw(model.contingencies[id], solution), is_secure));
    const bool is_armed = settings.modes[id] == ContingencyMode::armed;
    if (!is_armed && contingency.feeder_count > 0) {
      alarmed_cases.push_back({id});
    }
    if (!is_secure && is_armed) {
      add_alarm_item(details.alarms, ArmingAlarmKind::shortfall, [&] {
        return fmt::format("contingency {} by {:.1f} MW", id, contingency.shortfall_mw);
      });
    }
  }
  for (const ContingencySet& insecure : summary.insecure_cases) {
    if (insecure.size() > 1) {
      add_alarm_item(details.alarms, ArmingAlarmKind::insecure_combination,
                     [&] { return fmt::format("contingencies {}", fmt::join(insecure, "+")); });
    }
  }
  if (const auto alarm = std::ranges::find(details.alarms, ArmingAlarmKind::insecure_combination,
                                           &ArmingAlarm::kind);
      summary.is_overdue && alarm != details.alarms.end()) {
    alarm->detail += "; the calculation was overdue, and alarmed the sets that it had not verified";
  }
  details.alarmed_cases = CaseList(alarmed_cases);
  details.verified_case_count = summary.case_count;
  details.max_verified_size = summary.max_verified_size;
  details.balance_headroom_mw =
      float(draft.get_common().balance_headroom * draft.get_order().unit_mw);
  report_import_limit(model, settings, solution, draft.get_order().available_mw, details);
}

void report_flow_mismatches(const GridModel& model, const GridSnapshot& snapshot,
                            const FlowSolution& solution, std::vector<ArmingAlarm>& alarms) {
  for (std::uint32_t branch = 0; branch < model.branches.size(); ++branch) {
    const PointState& measured = snapshot.branches[branch];
    const double rating_mw = model.branches[branch].emergency_rating_mw;
    const double computed_mw = solution.branch_flow_mw[branch];
    if (measured.is_trusted && rating_mw > 0 &&
        std::abs(measured.mw - computed_mw) > mismatch_rating_fraction * rating_mw) {
      add_alarm_item(alarms, ArmingAlarmKind::flow_mismatch, [&] {
        return fmt::format("{}: measured {:.0f} MW, computed {:.0f} MW",
                           describe_branch(model, branch), measured.mw, computed_mw);
      });
    }
  }
}

std::string describe_branch(const GridModel& model, std::uint32_t branch) {
  const auto get_name = [&](BusIndex bus) -> const std::string& {
    return model.substations[model.buses[bus].substation].name;
  };
  return fmt::format("branch {} ({} - {})", branch, get_name(model.branches[branch].from_bus),
                     get_name(model.branches[branch].to_bus));
}

}  // namespace ras
