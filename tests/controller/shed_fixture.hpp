#pragma once

// A ControllerCluster whose substations execute commands. Tests judge the load that really opens.

#include "controller/state/feeder_set.hpp"
#include "scheme/table/entry.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {

class ShedFixture : public ControllerCluster {
 protected:
  void SetUp() override { run_until_armed(); }

  /// Trips the element, and commands the feeders that it adds to the entry.
  void shed_for(ContingencyId contingency, std::optional<std::int32_t> power_kw = {}) {
    const std::vector<FeederId> earlier = targets;
    event = trip_contingency(contingency, {}, power_kw);
    const std::vector<FeederId> added = subtract_feeders(targets, earlier);
    entry_mw += get_total_mw(decode_stored_details(*get_history().find_table(event.table)), added);
    for (const FeederId feeder : added) {
      trip_feeder(feeder,
                  {.cause = TripCause::table, .event = event, .version = event.table.version});
    }
  }

  /// Runs the cluster, and executes every order that reaches its substation in time.
  void execute_orders_for(Duration duration) {
    for (const TimePoint end = get_now() + duration; get_now() < end; run_for(10ms)) {
      for (Node& node : nodes) {
        for (const BreakerOrder& order : node.record.get_messages<BreakerOrder>()) {
          execute_order(order);
        }
        node.record.messages.clear();
      }
    }
  }

  /// As an under-frequency stage or a crew does.
  void open_feeder(FeederId feeder) {
    shed_mw += grid.get_feeder_load_mw(feeder);
    grid.set_feeder_closed(feeder, false);
  }

  std::vector<FeederId> list_targets(ContingencyId contingency) const {
    return get_entry(decode_stored_table(*get_history().find_active_table(get_now())).table,
                     {&contingency, 1});
  }

  std::set<SubstationId> list_zone_substations(ZoneId zone) const {
    std::set<SubstationId> substations;
    for (SubstationId substation = 0; substation < model.substations.size(); ++substation) {
      if (model.substations[substation].zone == zone) {
        substations.insert(substation);
      }
    }
    return substations;
  }

  void change_settings(const std::function<void(Settings&)>& change) {
    SettingsRevision current = *get_history().settings.back();
    change(current.settings);
    ASSERT_EQ(execute(get_leader(), ChangeSettings{current.revision, current.settings}).status,
              CommandStatus::committed);
  }

  EventRecord event;
  std::set<FeederId> jammed_feeders;
  /// They receive no event and no order.
  std::set<SubstationId> unreachable_substations;
  double entry_mw = 0;
  double shed_mw = 0;
  /// The feeders that an order has commanded open.
  std::set<FeederId> ordered_feeders;

 private:
  void execute_order(const BreakerOrder& order) {
    for (const FeederId feeder : order.feeders) {
      if (unreachable_substations.contains(model.get_feeder_substation(feeder)) ||
          commanded_at_[feeder] >= order.issued_at) {
        continue;
      }
      if (order.action == BreakerAction::trip) {
        ordered_feeders.insert(feeder);
        trip_feeder(feeder, order);
      } else if (!jammed_feeders.contains(feeder)) {
        grid.set_feeder_closed(feeder, true);
      }
    }
  }

  void trip_feeder(FeederId feeder, const BreakerOrder& order) {
    const SubstationId substation = model.get_feeder_substation(feeder);
    if (unreachable_substations.contains(substation) || !grid.is_feeder_closed(feeder)) {
      return;
    }
    commanded_at_[feeder] = get_now();
    Confirmation confirmation{.sent_at = get_now()};
    TripRecord& trip = confirmation.trips.emplace_back(
        TripRecord{feeder, std::nullopt, order.version, order.cause, TripOutcome::breaker_failed,
                   get_now(), static_cast<float>(grid.get_feeder_load_mw(feeder))});
    if (order.event) {
      trip.event = order.event->id;
      confirmation.events = {*order.event};
    }
    if (!jammed_feeders.contains(feeder)) {
      trip.outcome = TripOutcome::tripped;
      open_feeder(feeder);
    }
    if (!silent_substations.contains(substation)) {
      send_to_controllers(get_substation(feeder), confirmation);
    }
  }

  std::map<FeederId, TimePoint> commanded_at_;
};

}  // namespace ras
