#include "arming/import_limit/import_verdict.hpp"

#include <fmt/core.h>

#include <cmath>
#include <numeric>

#include "arming/estimation/operating_point.hpp"
#include "arming/types/alarm_text.hpp"

namespace ras {
namespace {

/// Of the load. A larger change of the load, or of its sheddable part, needs a new search.
constexpr double max_basis_change = 0.02;
constexpr Duration max_limit_age = 120s;

bool is_same_basis(ImportBasis earlier, const ImportBasis& present) {
  for (const auto member : {&ImportBasis::load_mw, &ImportBasis::sheddable_mw}) {
    if (std::abs(earlier.*member - present.*member) <= max_basis_change * present.load_mw) {
      earlier.*member = present.*member;
    }
  }
  return earlier == present;
}

/// The table has verified the main island's branches and deficit after such a line, if it is armed.
bool only_separates_load(const ComputedTable& computed, ContingencyId id) {
  const ContingencyDetails& single = computed.details.contingencies[id];
  const bool is_armed = computed.table.common.contingencies[id].state == ContingencyState::armed;
  return single.insecurity == Insecurity::split && single.radial_supply_mw != 0 &&
         (is_armed || single.feeder_count == 0) &&
         single.armed_mw - single.radial_supply_mw <= computed.details.safe_surplus_mw;
}

ImportConstraint describe_single(const GridModel& model, const ComputedTable& computed,
                                 ContingencyId id) {
  const ContingencyDetails& single = computed.details.contingencies[id];
  const AcResult ac_result = computed.details.ac.get_finding(id).result;
  ImportConstraint constraint{ImportConstraintKind::contingency, id};
  if (!single.overloads.empty()) {
    constraint.branch = single.overloads.front().branch;
  } else if (ac_result.verdict == AcVerdict::overload) {
    constraint.branch = ac_result.branch;
  }
  std::string effect = "would take the frequency out of its band";
  if (constraint.branch) {
    effect = "would overload " + describe_branch(model, *constraint.branch);
  } else if (single.is_secure()) {
    effect = "needs a shed that is not armed, or at a substation that is not heard";
  } else if (single.get_insecurity() == Insecurity::shortfall) {
    const std::vector<float>& zone_mw = computed.details.zone_sheddable_mw;
    effect = std::reduce(zone_mw.begin(), zone_mw.end()) > 0 ? "needs more shed than is available"
                                                             : "needs a shed";
  } else if (single.insecurity == Insecurity::voltage) {
    effect = "would leave a low voltage";
  } else if (single.insecurity == Insecurity::split) {
    effect = "would split the grid";
  }
  constraint.description =
      fmt::format("the loss of contingency {} ({}) {}", id, model.contingencies[id].name, effect);
  return constraint;
}

}  // namespace

std::optional<ImportConstraint> find_import_violation(const GridModel& model,
                                                      const ComputedTable& computed) {
  const TableDetails& details = computed.details;
  if (!details.base_overloads.empty()) {
    const std::uint32_t branch =
        std::ranges::max(details.base_overloads, {}, [&](const BaseOverload& overload) {
          return overload.flow_mw / model.branches[overload.branch].emergency_rating_mw;
        }).branch;
    return ImportConstraint{.kind = ImportConstraintKind::base_case,
                            .branch = branch,
                            .description = describe_branch(model, branch) +
                                           " would be at its rating with no contingency"};
  }
  const Topology topology = make_operating_point(model, details).topology;
  std::vector<ContingencyId> insecure;
  for (const ContingencySet& alarmed : details.alarmed_cases.list_cases()) {
    if (alarmed.size() == 1 && topology.is_in_service(model.contingencies[alarmed[0]]) &&
        !only_separates_load(computed, alarmed[0])) {
      insecure.push_back(alarmed[0]);
    }
  }
  if (insecure.empty()) {
    return std::nullopt;
  }
  return describe_single(model, computed, std::ranges::max(insecure, {}, [&](ContingencyId id) {
                           return details.contingencies[id].shortfall_mw;
                         }));
}

ImportBasis make_import_basis(const TableDetails& details, InputRevisions revisions,
                              bool is_secure) {
  return {revisions.settings,
          revisions.model,
          details.open_branches,
          details.open_generators,
          float(std::reduce(details.feeder_kw.begin(), details.feeder_kw.end(), 0.0) / 1000),
          std::reduce(details.zone_sheddable_mw.begin(), details.zone_sheddable_mw.end()),
          is_secure};
}

void publish_import_limit(const GridModel& model, const ImportLimit& searched,
                          InputRevisions revisions, TimePoint snapshot_time,
                          ComputedTable& computed) {
  TableDetails& details = computed.details;
  ImportBasis basis = make_import_basis(details, revisions, searched.basis.is_secure);
  const bool is_current = !searched.is_pending() && is_same_basis(searched.basis, basis) &&
                          std::chrono::abs(snapshot_time - searched.snapshot_time) <= max_limit_age;
  // Only a search can tell whether the import causes a low voltage in the base case.
  const bool is_voltage_secure =
      std::ranges::count(details.alarms, ArmingAlarmKind::ac_base_case, &ArmingAlarm::kind) == 0 ||
      (is_current && searched.is_secure && details.import_mw <= searched.limit_mw);
  const bool is_secure = is_voltage_secure && !find_import_violation(model, computed);
  basis.is_secure = is_secure;
  const bool is_exceeded =
      !is_secure && !searched.is_pending() && searched.limit_mw < details.import_mw;
  // The import can have fallen below a limit, with the grid insecure for another reason.
  const bool is_contradicted = !is_secure && searched.is_secure && !is_exceeded;
  ImportLimit& limit = details.import_limit = searched;
  if (!is_current || is_contradicted || searched.basis.is_secure != is_secure) {
    limit = {.is_secure = is_secure, .snapshot_time = snapshot_time, .basis = basis};
  }
  // The table has verified its own import.
  if (is_secure) {
    limit.limit_mw = std::max(limit.limit_mw, details.import_mw);
  }
  details.safe_import_limit_mw = limit.limit_mw;
  if (is_exceeded) {
    add_alarm_item(details.alarms, ArmingAlarmKind::import_limit_exceeded, [&] {
      return fmt::format("import {:.0f} MW, limit {:.0f} MW: {}", details.import_mw, limit.limit_mw,
                         limit.constraint.description);
    });
  }
}

}  // namespace ras
