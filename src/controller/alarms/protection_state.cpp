#include "controller/alarms/protection_state.hpp"

#include "arming/analysis/export_losses.hpp"
#include "arming/estimation/operating_point.hpp"
#include "controller/alarms/alarm_conditions.hpp"
#include "controller/alarms/detection_health.hpp"
#include "controller/alarms/path_alarms.hpp"
#include "controller/state/feeder_set.hpp"
#include "controller/state/replicated_state.hpp"
#include "grid/detector_sites.hpp"
#include "grid/radial_lines.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

constexpr const char* insecure_entry_reason =
    "it would trip, but its entry leaves the grid insecure";

bool has_lost_any_site(const NodeHealth& substation, std::span<const std::uint32_t> sites) {
  return std::ranges::any_of(sites,
                             [&](std::uint32_t site) { return has_lost_site(substation, site); });
}

Protection assess_targets(const GridModel& model, const FieldHealth& field,
                          ContingencyId contingency, std::span<const FeederId> targets) {
  const auto sites = list_contingency_sites(model.contingencies[contingency]);
  Protection protection;
  for (const FeederId feeder : targets) {
    const NodeHealth& node = field.substations.at(model.get_feeder_substation(feeder));
    const std::string& name = model.substations[node.node.index].name;
    if (node.is_silent) {
      return {ProtectionState::unprotected, fmt::format("its target {} is not heard", name)};
    }
    if (has_lost_any_site(node, sites)) {
      return {ProtectionState::unprotected, fmt::format("its events do not reach {}", name)};
    }
    if (node.has_alarm(FieldAlarm::degraded) && protection.reason.empty()) {
      protection = {ProtectionState::on_default, fmt::format("its target {} is degraded", name)};
    }
  }
  return protection;
}

/// Nothing replaces a unit at a degraded substation, since the local default trips none.
bool is_unit_unreachable(const GridModel& model, const FieldHealth& field,
                         std::span<const std::uint32_t> sites, UnitId unit) {
  const NodeHealth& node = field.substations.at(get_actuator_substation(model, unit));
  return node.is_silent || node.has_alarm(FieldAlarm::degraded) || has_lost_any_site(node, sites) ||
         field.breaker_failures.contains(unit);
}

Protection assess_contingency(const GridModel& model, const ControllerView& view,
                              const ComputedTable& computed, ContingencyId contingency,
                              const ArmingMatrix::Row& row) {
  const std::vector<FeederId>& targets = row.feeders;
  if (is_out_of_service(model, computed, contingency)) {
    return {ProtectionState::out_of_service,
            model.contingencies[contingency].is_retired ? "it is retired" : ""};
  }
  if (get_contingency_state(computed.table.common, contingency) != ContingencyState::armed) {
    return {ProtectionState::unprotected, "its mode is not armed"};
  }
  if (is_undetectable(model, *view.field, contingency)) {
    return {ProtectionState::unprotected,
            "no working detector and relays are heard at one of its sites"};
  }
  Protection delivery = assess_targets(model, *view.field, contingency, targets);
  // The local default always sheds by the reported power, and a table does below min_power_kw.
  const bool uses_reported_power =
      !view.status.is_armed || delivery.state == ProtectionState::on_default ||
      computed.table.common.contingencies[contingency].min_power_kw > 0;
  if (model.contingencies[contingency].kind != ContingencyKind::line && uses_reported_power &&
      assess_detection(model, *view.field, contingency).has_false_negative_power) {
    return {ProtectionState::unprotected, "its relays read the wrong sign, so it sheds nothing"};
  }
  if (!view.status.is_armed) {
    return delivery.state == ProtectionState::unprotected
               ? delivery
               : Protection{ProtectionState::on_default, "no table is within its life"};
  }
  for (const FeederId feeder : targets) {
    if (view.field->breaker_failures.contains(feeder)) {
      return {ProtectionState::unprotected,
              fmt::format("the breaker of its target {} has failed", model.feeders[feeder].name)};
    }
  }
  if (const UnitSet units =
          list_unreachable_units(model, *view.field, {&contingency, 1}, row.units);
      !units.empty()) {
    return {ProtectionState::unprotected,
            fmt::format("its target {} would not trip",
                        get_element_name(model, to_actuator_element(units.front())))};
  }
  if (is_alarmed(computed.details, {&contingency, 1})) {
    return {ProtectionState::unprotected, insecure_entry_reason};
  }
  if (computed.details.max_verified_size == 0 &&
      get_entry(computed.table, {&contingency, 1}).size() < targets.size()) {
    return {ProtectionState::unprotected, "its relief is withheld while the frequency is high"};
  }
  return delivery;
}

/// An importing interconnector, or a radial line that supplies the main island.
bool may_be_import(const GridModel& model, const TableDetails& details, ContingencyId id) {
  const ContingencyDetails& single = details.contingencies[id];
  return single.radial_supply_mw > 0 ||
         (model.contingencies[id].kind == ContingencyKind::interconnector && single.flow_mw > 0 &&
          !is_exporting(model, details, id));
}

/// Requires may_be_import. A radial line needs an interconnector behind it.
bool carries_import(const GridModel& model, const TableDetails& details, ContingencyId id) {
  if (model.contingencies[id].kind != ContingencyKind::line) {
    return true;
  }
  const RadialLines radial_lines(model, make_operating_point(model, details).topology.branches);
  return std::ranges::any_of(model.generators, [&](const Generator& unit) {
    return unit.is_interconnector && radial_lines.is_bus_behind(unit.bus, id);
  });
}

/// The import at which the power of contingency id is factor times the present one. The other
/// interconnectors change in proportion, each up to its capacity.
double scale_import_mw(const GridModel& model, const TableDetails& details, ContingencyId id,
                       double factor) {
  double import_mw = factor * details.import_mw;
  if (factor <= 1) {
    return import_mw;
  }
  const Contingency& contingency = model.contingencies[id];
  const std::vector<double> outputs_mw = make_operating_point(model, details).generator_mw;
  for (std::uint32_t unit = 0; unit < outputs_mw.size(); ++unit) {
    const Generator& link = model.generators[unit];
    if (link.is_interconnector && std::ranges::count(model.embedded_dc_terminals, unit) == 0 &&
        (contingency.kind == ContingencyKind::line || contingency.element != unit)) {
      import_mw -=
          std::max(0.0, factor * outputs_mw[unit] - std::max(link.capacity_mw, outputs_mw[unit]));
    }
  }
  return import_mw;
}

}  // namespace

bool is_out_of_service(const GridModel& model, const ComputedTable& computed,
                       ContingencyId contingency) {
  const Contingency& element = model.contingencies[contingency];
  const auto& open_elements = element.kind == ContingencyKind::line
                                  ? computed.details.open_branches
                                  : computed.details.open_generators;
  return get_contingency_state(computed.table.common, contingency) ==
             ContingencyState::out_of_service ||
         std::ranges::count(open_elements, element.element) > 0;
}

bool is_undetectable(const GridModel& model, const FieldHealth& field, ContingencyId contingency) {
  return assess_detection(model, field, contingency).state >= DetectionState::partial;
}

bool is_detection_lost(const GridModel& model, const FieldHealth& field,
                       ContingencyId contingency) {
  return assess_detection(model, field, contingency).state == DetectionState::lost;
}

std::vector<FeederId> list_unreachable_targets(const GridModel& model, const FieldHealth& field,
                                               std::span<const ContingencyId> contingencies,
                                               std::span<const FeederId> targets) {
  std::vector<std::uint32_t> sites;
  for (const ContingencyId id : contingencies) {
    std::ranges::copy(list_contingency_sites(model.contingencies[id]), std::back_inserter(sites));
  }
  std::vector<FeederId> unreachable;
  std::ranges::copy_if(targets, std::back_inserter(unreachable), [&](FeederId feeder) {
    const NodeHealth& node = field.substations.at(model.get_feeder_substation(feeder));
    return node.is_silent || has_lost_any_site(node, sites) ||
           field.breaker_failures.contains(feeder);
  });
  return unreachable;
}

UnitSet list_unreachable_units(const GridModel& model, const FieldHealth& field,
                               std::span<const ContingencyId> contingencies, UnitSet units) {
  std::erase_if(units, [&](UnitId unit) {
    return std::ranges::none_of(contingencies, [&](ContingencyId id) {
      return is_unit_unreachable(model, field, list_contingency_sites(model.contingencies[id]),
                                 unit);
    });
  });
  return units;
}

std::vector<Protection> assess_protection(const GridModel& model, const ControllerView& view,
                                          const ComputedTable& computed,
                                          const ArmingMatrix& matrix) {
  std::vector<Protection> protections;
  protections.reserve(matrix.rows.size());
  for (ContingencyId id = 0; id < matrix.rows.size(); ++id) {
    protections.push_back(assess_contingency(model, view, computed, id, matrix.rows[id]));
  }
  return protections;
}

Protection assess_group(const GridModel& model, std::span<const Protection> protections,
                        std::span<const ContingencyId> members, Assurance assurance) {
  Protection group{members.empty() ? ProtectionState::out_of_service : ProtectionState::on_table};
  for (const ContingencyId id : members) {
    const auto& [state, reason] = protections[id];
    if (state != ProtectionState::out_of_service && state > group.state) {
      group = {state, fmt::format("{}: {}", model.contingencies[id].name, reason)};
    }
  }
  return group.state == ProtectionState::on_table && assurance == Assurance::alarmed
             ? Protection{ProtectionState::unprotected, insecure_entry_reason}
             : group;
}

std::array<std::uint32_t, protection_state_names.size()> count_protection_states(
    std::span<const Protection> protections) {
  std::array<std::uint32_t, protection_state_names.size()> counts{};
  for (const Protection& protection : protections) {
    ++counts.at(static_cast<std::size_t>(protection.state));
  }
  return counts;
}

ImportLimit assess_import_limit(const GridModel& model, const FieldHealth& field,
                                const TableDetails& details,
                                std::span<const ArmingMatrix::Row> rows, bool is_monitor_only) {
  ImportLimit limit = details.import_limit;
  if (is_monitor_only) {
    const std::string released =
        limit.is_unknown()
            ? ""
            : fmt::format("; with its outputs released, the table's limit is {:.0f} MW",
                          limit.limit_mw);
    return {.constraint = {.description = "the scheme is monitor-only" + released},
            .snapshot_time = limit.snapshot_time};
  }
  for (ContingencyId id = 0; id < details.contingencies.size(); ++id) {
    if (!may_be_import(model, details, id)) {
      continue;
    }
    const auto limit_to_shed = [&](double shed_mw, std::string_view reason) {
      const double limit_mw = scale_import_mw(
          model, details, id,
          (details.balance_headroom_mw + shed_mw) / details.contingencies[id].flow_mw);
      if (limit_mw < limit.limit_mw && carries_import(model, details, id)) {
        limit.limit_mw = static_cast<float>(limit_mw);
        limit.constraint = {.kind = ImportConstraintKind::protection,
                            .contingency = id,
                            .description = fmt::format("the loss of contingency {} ({}) would {}",
                                                       id, model.contingencies[id].name, reason)};
      }
    };
    if (is_undetectable(model, field, id)) {
      limit_to_shed(0, "not be detected");
    } else if (id < rows.size()) {
      const auto unreachable = list_unreachable_targets(model, field, {&id, 1}, rows[id].feeders);
      if (!unreachable.empty()) {
        limit_to_shed(get_total_mw(details, subtract_feeders(rows[id].feeders, unreachable)),
                      "not reach its targets");
      }
    }
  }
  return limit;
}

void add_defective_breaker_alarm(const GridModel& model, const ReplicatedState& state,
                                 std::vector<Alarm>& alarms) {
  const BreakerFailures failures = state.list_breaker_failures();
  const TablePointer table = state.get_history().find_newest_table();
  if (failures.empty() || !table) {
    return;
  }
  std::vector<ElementId> elements;
  for (const auto& [actuator, failed_at] : failures) {
    elements.push_back(to_actuator_element(actuator));
  }
  std::string detail = list_first_names(model, elements);
  const auto computed = state.get_decoded_tables().get_table(*table);
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    if (is_alarmed(computed->details, {&id, 1}) &&
        std::ranges::any_of(get_entry(computed->table, {&id, 1}),
                            [&](FeederId feeder) { return failures.contains(feeder); })) {
      elements.push_back({ElementKind::contingency, id});
    }
  }
  if (elements.size() > failures.size()) {
    detail += "; still needed for " +
              list_first_names(model, std::span(elements).subspan(failures.size()));
  }
  add_alarm(alarms, alarm_names::breaker_defective, "", std::move(detail), std::move(elements));
}

void add_import_alarm(const GridModel& model, const FieldHealth& field,
                      const ReplicatedState& state, const TableDetails& details,
                      std::vector<Alarm>& alarms) {
  const auto may_be_unreachable = [](const NodeHealth& node) {
    return !node.is_retired && (node.is_silent || !node.heartbeat.failed_paths.empty());
  };
  // The whole matrix would take too long for the thread that reports.
  std::vector<ArmingMatrix::Row> rows(details.contingencies.size());
  const TablePointer table = state.get_history().find_newest_table();
  if (table && (!field.breaker_failures.empty() ||
                std::ranges::any_of(field.substations, may_be_unreachable))) {
    const auto computed = state.get_decoded_tables().get_table(*table);
    for (ContingencyId id = 0; id < rows.size(); ++id) {
      if (may_be_import(model, details, id)) {
        rows[id].feeders = get_test_entry(computed->table, id);
      }
    }
  }
  if (const ImportLimit limit =
          assess_import_limit(model, field, details, rows, state.get_history().is_monitor_only());
      limit.limit_mw < std::min(details.import_limit.limit_mw, details.import_mw)) {
    add_alarm(alarms,
              arming_alarm_names[static_cast<std::size_t>(ArmingAlarmKind::import_limit_exceeded)],
              "",
              fmt::format("import {:.0f} MW, limit {:.0f} MW: {}", details.import_mw,
                          limit.limit_mw, limit.constraint.description));
  }
}

}  // namespace ras
