#include "arming/reporting/table_report.hpp"

#include <fmt/format.h>

#include "arming/network/radial_losses.hpp"
#include "arming/reporting/explain.hpp"
#include "arming/types/alarm_text.hpp"

namespace ras {
namespace {

constexpr std::size_t max_overload_count = 8;
/// Measurements are not simultaneous, so a flow may differ from the model's by this much.
constexpr double mismatch_rating_fraction = 0.1;

/// With no gain, and with the governors at their limits for the deficit that the entry leaves.
std::vector<BranchOverload> list_overloads(const DraftTable& draft, ContingencyId id,
                                           const Outage& outage, double deficit_mw) {
  const OutageModel& outages = draft.get_outages();
  const SingleEntry& single = draft.get_singles()[id];
  std::vector<BranchOverload> overloads;
  OverloadSearch search(outages, draft.get_order());
  std::vector<Loading> loadings;
  while (const auto loading = search.find_excess(outage, single.shed.members, single.shed.effect,
                                                 outages.get_limits(), loadings)) {
    loadings.push_back(*loading);
    const MonitoredBranch& monitored = outages.get_monitored(*loading);
    const float effect = outages.get_capacity_effect().compute_effect(
        outage.make_row_sum(loading->row), float(deficit_mw));
    const double flow_mw = monitored.limit_mw * std::abs(single.flows[loading->row] + effect);
    overloads.push_back({monitored.branch, float(flow_mw), float(flow_mw - monitored.limit_mw)});
  }
  std::ranges::stable_sort(overloads, std::greater{}, &BranchOverload::overload_mw);
  overloads.resize(std::min(overloads.size(), max_overload_count));
  return overloads;
}

ContingencyDetails describe_contingency(const GridModel& model, const FlowSolution& solution,
                                        const BalanceConstraint& balance, const DraftTable& draft,
                                        ContingencyId id, bool is_secure) {
  const RadialLines& radial_lines = balance.get_radial_lines();
  const double supply_mw = get_lost_supply_mw(model, radial_lines, solution, id);
  const SingleEntry& single = draft.get_singles()[id];
  const double flow_mw = get_element_flow_mw(model.contingencies[id], solution);
  const std::vector<Rank> ranks = single.shed.members.list_ranks();
  const double armed_mw = draft.get_order().compute_load_mw(ranks);
  ContingencyDetails details{float(std::abs(flow_mw)),
                             float(single.initial_mw + single.plan.optimum_mw), float(armed_mw), 0,
                             static_cast<std::uint32_t>(ranks.size())};
  const OutageModel& outages = draft.get_outages();
  if (const UnitTrips* const trips = outages.get_unit_trips()) {
    details.unit_mw = float(trips->sum_output_mw(trips->get_selection(id)));
  }
  details.radial_supply_mw = radial_lines.is_radial(id) ? float(supply_mw) : 0;
  if (is_secure) {
    if (balance.separates_load(id)) {
      details.shortfall_mw = std::max(0.0F, -details.radial_supply_mw);
      details.insecurity = Insecurity::split;
    }
    return details;
  }
  // A contingency of another island has taken no part in the calculation.
  if (const Outage outage(outages, {id}, false);
      outage.splits_grid() ||
      draft.get_common().contingencies[id].state == ContingencyState::out_of_service) {
    details.shortfall_mw = details.flow_mw;
    details.insecurity = Insecurity::split;
  } else {
    double deficit_mw = supply_mw + details.unit_mw - armed_mw;
    for (const Rank rank : ranks) {
      const RankedFeeder& feeder = draft.get_order().feeders[rank];
      deficit_mw += radial_lines.is_bus_behind(feeder.bus, id) ? feeder.load_mw : 0;
    }
    const double headroom_mw = draft.get_common().balance_headroom * draft.get_order().unit_mw;
    details.overloads = list_overloads(draft, id, outage, deficit_mw);
    const double overload_mw =
        details.overloads.empty() ? 0 : details.overloads.front().overload_mw;
    details.shortfall_mw =
        float(std::max(0.0, deficit_mw - headroom_mw) + std::max(0.0, overload_mw));
    details.insecurity = details.overloads.empty() ? Insecurity::frequency : Insecurity::margin;
    details.required_mw = details.armed_mw + details.shortfall_mw;
    details.blocked_relief_mw = float(single.blocked_relief_mw);
  }
  return details;
}

/// The table cannot vouch for a substation that it does not hear.
bool needs_silent_feeder(const DraftTable& draft, ContingencyId id) {
  return std::ranges::any_of(draft.get_singles()[id].shed.members.list_ranks(),
                             [&](Rank rank) { return draft.get_order().feeders[rank].is_silent; });
}

/// The power flow can make a unit export although its meter does not show that.
bool is_unsafe_export(const GridModel& model, const FlowSolution& solution,
                      const RadialLines& radial_lines, const DraftTable& draft,
                      const TableDetails& details, ContingencyId id) {
  if (get_lost_supply_mw(model, radial_lines, solution, id) >= 0) {
    return false;
  }
  std::vector<FeederId> feeders;
  for (const Rank rank : draft.get_singles()[id].shed.members.list_ranks()) {
    feeders.push_back(draft.get_order().feeders[rank].feeder);
  }
  return assess_entry(model, details, {&id, 1}, feeders).exceeds_frequency_limit;
}

}  // namespace

void report_table(const GridModel& model, const Settings& settings, const FlowSolution& solution,
                  const BalanceConstraint& balance, const DraftTable& draft,
                  const VerificationSummary& summary, TableDetails& details) {
  for (const std::uint32_t row : draft.get_outages().get_base_overloads()) {
    const MonitoredBranch& monitored = draft.get_outages().get_monitored({row});
    const std::uint32_t branch = monitored.branch;
    details.base_overloads.push_back(
        {branch, float(std::abs(solution.branch_flow_mw[branch])), float(monitored.limit_mw)});
  }
  std::ranges::sort(details.base_overloads, {}, &BaseOverload::branch);
  std::vector<ContingencySet> alarmed_cases = summary.insecure_cases;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const bool is_secure = !std::ranges::binary_search(summary.insecure_cases, ContingencySet{id});
    const ContingencyDetails& contingency = details.contingencies.emplace_back(
        describe_contingency(model, solution, balance, draft, id, is_secure));
    const bool is_armed = settings.modes[id] == ContingencyMode::armed;
    if ((!is_armed && (contingency.feeder_count > 0 || contingency.unit_mw > 0)) ||
        needs_silent_feeder(draft, id) || balance.separates_load(id)) {
      alarmed_cases.push_back({id});
    }
  }
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    if (details.contingencies[id].is_secure() &&
        is_unsafe_export(model, solution, balance.get_radial_lines(), draft, details, id)) {
      details.contingencies[id].insecurity = Insecurity::frequency;
      alarmed_cases.push_back({id});
    }
  }
  const Topology topology = make_operating_point(model, details).topology;
  const auto is_in_service = [&](ContingencyId id) {
    return topology.is_in_service(model.contingencies[id]);
  };
  for (const ContingencySet& insecure : summary.insecure_cases) {
    if (insecure.size() > 1 && std::ranges::all_of(insecure, is_in_service)) {
      add_alarm_item(details.alarms, ArmingAlarmKind::insecure_combination, [&] {
        std::vector<std::string_view> names;
        for (const ContingencyId id : insecure) {
          names.emplace_back(model.contingencies[id].name);
        }
        return fmt::format("{}", fmt::join(names, " + "));
      });
    }
  }
  if (const auto alarm = std::ranges::find(details.alarms, ArmingAlarmKind::insecure_combination,
                                           &ArmingAlarm::kind);
      summary.is_overdue && alarm != details.alarms.end()) {
    alarm->detail +=
        "; the calculation was overdue, and alarmed the sets that it had no time to correct";
  }
  details.alarmed_cases = CaseList(alarmed_cases);
  details.verified_case_count = summary.case_count;
  details.balance_headroom_mw =
      float(draft.get_common().balance_headroom * draft.get_order().unit_mw);
}

void report_flow_mismatches(const GridModel& model, const GridSnapshot& snapshot,
                            const FlowSolution& solution, std::vector<ArmingAlarm>& alarms) {
  for (std::uint32_t branch = 0; branch < model.branches.size(); ++branch) {
    const PointState& measured = snapshot.branches[branch];
    const double rating_mw = model.branches[branch].emergency_rating_mw;
    const double computed_mw = solution.branch_flow_mw[branch];
    if (measured.is_trusted && rating_mw > 0 &&
        std::abs(measured.mw - computed_mw) > mismatch_rating_fraction * rating_mw) {
      add_alarm_item(alarms, ArmingAlarmKind::flow_mismatch,
                     [&] {
                       return fmt::format("{}: measured {:.0f} MW, computed {:.0f} MW",
                                          describe_branch(model, branch), measured.mw, computed_mw);
                     },
                     {{ElementKind::branch, branch}});
    }
  }
}

}  // namespace ras
