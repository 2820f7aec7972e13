#include "controller/commands/order_batch.hpp"

#include "controller/commands/command_parameters.hpp"
#include "scheme/protocol/certificates.hpp"

namespace ras {
namespace {

void add_unit_parts(const GridModel& model, BreakerOrder order, const UnitOrder& unit_order,
                    std::vector<BreakerOrder>& parts) {
  order.event = unit_order.event;
  // Only a record in memory has one, and every controller must derive the same part.
  order.event->origin.reset();
  if (!unit_order.commanded_losses.empty()) {
    order.commanded_losses = {unit_order.event.id, unit_order.commanded_losses};
  }
  std::map<SubstationId, UnitSet> units;
  for (const UnitId unit : std::views::keys(unit_order.units)) {
    units[get_actuator_substation(model, unit)].push_back(unit);
  }
  for (UnitSet& substation_units : std::views::values(units)) {
    parts.emplace_back(order).units = std::move(substation_units);
  }
}

/// Copies order for each substation, with that substation's items.
OrderBatch split_by_substation(const GridModel& model, const BreakerOrder& order,
                               std::span<const OrderItem> items,
                               const std::optional<UnitOrder>& unit_order = {}) {
  const bool is_close = order.action == BreakerAction::close;
  const std::size_t max_count =
      is_close ? BreakerOrder::max_close_feeder_count : BreakerOrder::max_trip_feeder_count;
  std::vector<BreakerOrder> parts;
  std::map<SubstationId, std::size_t> open_parts;
  for (const OrderItem& item : items) {
    const auto [open, is_new] = open_parts.try_emplace(model.get_feeder_substation(item.feeder));
    if (is_new || parts[open->second].feeders.size() == max_count) {
      open->second = parts.size();
      parts.push_back(order);
    }
    BreakerOrder& part = parts[open->second];
    part.feeders.push_back(item.feeder);
    if (is_close) {
      part.opened_at.push_back(item.opened_at);
      part.confirmed_ids.push_back(item.confirmed_id);
    }
  }
  if (unit_order) {
    add_unit_parts(model, order, *unit_order, parts);
  }
  OrderBatch batch{.statement = prepare_order_certificates(parts)};
  for (BreakerOrder& part : parts) {
    const SubstationId substation = part.units.empty()
                                        ? model.get_feeder_substation(part.feeders.front())
                                        : get_actuator_substation(model, part.units.front());
    batch.parts.emplace_back(substation, std::move(part));
  }
  return batch;
}

}  // namespace

OrderBatch make_trip_batch(const GridModel& model, const TripOrder& order) {
  std::vector<OrderItem> items;
  items.reserve(order.feeders.size());
  for (const FeederId feeder : order.feeders) {
    items.push_back({feeder});
  }
  return split_by_substation(model,
                             {.action = BreakerAction::trip,
                              .cause = order.cause,
                              .issued_at = order.issued_at,
                              .expires_at = order.expires_at,
                              .event = order.event,
                              .version = order.version,
                              .min_frequency_hz = order.min_frequency_hz},
                             items, order.unit_order);
}

void add_close_batches(const StateContext& context, const TableId& table,
                       std::span<const FeederId> reclosing_feeders,
                       const std::map<FeederId, const FieldCommand*>& owners,
                       CloseBatches& batches) {
  std::map<const FieldCommand*, std::vector<OrderItem>> items;
  for (const FeederId feeder : reclosing_feeders) {
    if (const auto owner = owners.find(feeder); owner != owners.end()) {
      items[owner->second].push_back({feeder,
                                      context.state.get_ledger().get_entries().at(feeder).opened_at,
                                      owner->second->get_confirmed_id(feeder)});
    }
  }
  for (const auto& [command, command_items] : items) {
    batches[{table, command->id}] = split_by_substation(
        context.get_model(),
        {.action = BreakerAction::close,
         .cause = TripCause::manual,
         .issued_at = command->decided_at,
         .expires_at =
             table.snapshot_time + timing::table_life + CommandParameters::close_order_life,
         .table = table,
         .min_frequency_hz =
             static_cast<float>(context.get_model().frequency.get_first_stage_hz())},
        command_items);
  }
}

}  // namespace ras
