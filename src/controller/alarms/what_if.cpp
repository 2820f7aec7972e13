#include "controller/alarms/what_if.hpp"

#include "controller/alarms/protection_state.hpp"
#include "controller/state/feeder_set.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

WhatIf evaluate_what_if(const GridModel& model, const ComputedTable& computed,
                        const FieldHealth* field, std::span<const ContingencyId> contingencies,
                        double manual_shed_mw) {
  WhatIf result;
  std::vector<ContingencyId> losses;
  std::vector<ContingencyId> detected_losses;
  bool may_miss_loss = false;
  for (const ContingencyId id : contingencies) {
    if (field != nullptr && is_out_of_service(model, computed, id)) {
      result.out_of_service_contingencies.push_back(id);
      continue;
    }
    losses.push_back(id);
    const bool is_detected = field == nullptr || !is_detection_lost(model, *field, id);
    may_miss_loss |= field != nullptr && is_undetectable(model, *field, id);
    (is_detected ? detected_losses : result.undetectable_contingencies).push_back(id);
  }
  std::optional<ComputedTable> disarmed;
  if (!result.undetectable_contingencies.empty()) {
    disarmed = computed;
    for (const ContingencyId id : result.undetectable_contingencies) {
      disarmed->table.common.contingencies.at(id).state = ContingencyState::disarmed;
    }
  }
  const ComputedTable& effective = disarmed ? *disarmed : computed;
  EntryExplanation& explanation = result.explanation =
      explain_entry(model, effective, losses, manual_shed_mw);

  std::vector<FeederId> entry;
  for (const ExplainedZone& zone : explanation.zones) {
    std::ranges::transform(zone.feeders, std::back_inserter(entry), &ExplainedFeeder::feeder);
  }
  std::ranges::sort(entry);
  UnitSet units = list_unit_ids(explanation.units_mw);
  if (field != nullptr) {
    result.unreachable_units = list_unreachable_units(model, *field, detected_losses, units);
    result.unreachable_feeders = list_unreachable_targets(model, *field, detected_losses, entry);
  }
  const bool has_unreachable_target =
      !result.unreachable_feeders.empty() || !result.unreachable_units.empty();
  if (has_unreachable_target) {
    std::erase_if(units, [&](UnitId unit) {
      return std::ranges::binary_search(result.unreachable_units, unit);
    });
    const EntrySecurity security =
        assess_entry(model, computed.details, losses,
                     subtract_feeders(entry, result.unreachable_feeders), units);
    explanation.is_secure &= security.is_secure();
    explanation.max_loading_percent = security.max_loading_percent;
    explanation.min_frequency_hz = security.min_frequency_hz;
    explanation.max_frequency_hz = security.max_frequency_hz;
  }
  if (may_miss_loss || has_unreachable_target) {
    explanation.assurance = Assurance::alarmed;
    explanation.verified_by = get_vouching_model(computed.details, losses, Assurance::alarmed);
  }
  return result;
}

double sum_manual_sheds_mw(const History& history, const TableId& table) {
  if (table.version == default_version) {
    return 0;
  }
  double load_mw = 0;
  for (const auto& action : history.actions) {
    if (const std::optional<FieldCommand>& command = action->field_command;
        command && command->kind == FieldCommandKind::manual_shed &&
        command->decided_at >= table.snapshot_time - timing::round_trip) {
      load_mw += action->result.load_mw;
    }
  }
  return load_mw;
}

}  // namespace ras
