#include "field/detector/unit_commands.hpp"

#include "field/detector/detector_parameters.hpp"
#include "scheme/protocol/balance_step.hpp"
#include "scheme/protocol/episode_balance.hpp"
#include "scheme/table/unit_rule.hpp"

namespace ras {
namespace {

/// Whether the entry of the prefix has tripped every generator of the contingency.
bool is_tripped_by(const CommonSection& common, const EventPrefix& prefix, ContingencyId id) {
  if (common.units.empty() || id >= common.contingencies.size()) {
    return false;
  }
  EpisodeBalance balance;
  const EntryExtent extent = balance.evaluate_events(common, prefix.events);
  std::vector<ContingencyId> members(balance.get_members().begin(), balance.get_members().end());
  members.push_back(id);
  return is_commanded_loss(common, members, extent.relieved_count, id);
}

/// A substation applies the switch on a table's arrival, so the latest arrival before the event
/// decides, and not the event's own table.
bool was_blocked(const EventRecord& event, const CachedTable& event_table,
                 const TableStore& tables) {
  OutputSwitch position = event_table.header.output_switch;
  for (const auto& [id, table] : tables.get_tables()) {
    if (table.received_at <= event.detected_at) {
      position = std::max(position, table.header.output_switch);
    }
  }
  return position.is_monitor_only;
}

}  // namespace

void UnitCommands::add_order(const BreakerOrder& order, TimePoint now) {
  std::erase_if(ordered_losses_, [&](const auto& item) { return item.second.until < now; });
  if (order.action != BreakerAction::trip || !order.commanded_losses || now > order.expires_at) {
    return;
  }
  for (const ContingencyId id : order.commanded_losses->contingencies) {
    ordered_losses_[id] = {order.commanded_losses->event, order.issued_at,
                           order.expires_at + DetectorParameters::max_report_delay};
  }
}

std::optional<EventId> UnitCommands::find_cause(const EventRecord& report, const EventLog& events,
                                                const TableStore& tables) const {
  if (is_surplus_step(report)) {
    return std::nullopt;
  }
  const ContingencyId id = report.id.contingency;
  const TimePoint detected_at = report.detected_at;
  for (const EventRecord& earlier : events.find_events_since(
           detected_at - timing::event_life - DetectorParameters::max_report_delay)) {
    if (earlier.detected_at >= detected_at) {
      break;
    }
    if (earlier.is_disarmed || adds_no_deficit(earlier)) {
      continue;
    }
    const EventPrefix prefix = events.find_prefix(earlier);
    if (const CachedTable* const table = tables.find(prefix.table);
        table != nullptr && is_tripped_by(table->content->common, prefix, id) &&
        !was_blocked(earlier, *table, tables)) {
      return earlier.id;
    }
  }
  const auto ordered = ordered_losses_.find(id);
  return ordered != ordered_losses_.end() && detected_at >= ordered->second.from &&
                 detected_at <= ordered->second.until
             ? std::optional(ordered->second.event)
             : std::nullopt;
}

}  // namespace ras
