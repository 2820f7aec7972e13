#pragma once

#include "tests/controller/shed_fixture.hpp"

namespace ras {

class Restorations : public ShedFixture {
 protected:
  Restorations() { do_detectors_acknowledge = true; }

  std::vector<FeederId> shed_manually() {
    const CommandResult result = execute(get_leader(), ShedManually{10, 5});
    execute_orders_for(3500ms);
    return result.feeders;
  }

  TripRecord trip_on_underfrequency(FeederId feeder) {
    open_feeder(feeder);
    return {.actuator = feeder, .cause = TripCause::underfrequency, .commanded_at = get_now()};
  }

  void send_confirmation(const TripRecord& trip) {
    send_to_controllers(get_substation(trip.actuator.get_feeder()),
                        Confirmation{{}, {trip}, get_now()});
  }

  void report_opening(FeederId feeder, OpeningCause cause, TimePoint opened_at,
                      OpeningId id = no_opening_id, std::optional<float> tripped_load_mw = {}) {
    send_to_controllers(
        get_substation(feeder),
        Heartbeat{.sent_at = get_now(),
                  .openings = {{feeder, cause, opened_at, get_now(), id, tripped_load_mw}}});
    run_for(1s);
  }

  CommandOutcome restore_feeders(Duration duration = 8s) {
    const CommandResult result = execute(get_leader(), RestoreFeeders{});
    EXPECT_EQ(result.status, CommandStatus::committed) << result.message;
    execute_orders_for(duration);
    return get_outcome();
  }

  void restart_controllers_after(Duration outage) {
    for (Node& node : nodes) {
      node.controller.reset();
    }
    run_for(outage);
    for (std::uint32_t index = 0; index < controller_count; ++index) {
      start_controller(index);
    }
    run_for(8s);
  }

  double get_flow_mw(std::size_t branch) const {
    return std::abs(grid.get_flows().branch_flow_mw[branch]);
  }

  /// What each feeder with a positive load adds to the branch's flow.
  std::multimap<double, FeederId> measure_flow_effects_mw(std::size_t branch) {
    std::multimap<double, FeederId> feeders;
    const double closed_mw = get_flow_mw(branch);
    for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
      if (grid.get_feeder_load_mw(feeder) > 0) {
        grid.set_feeder_closed(feeder, false);
        feeders.emplace(closed_mw - get_flow_mw(branch), feeder);
        grid.set_feeder_closed(feeder, true);
      }
    }
    return feeders;
  }

  void report_frequency(float frequency_hz) {
    edit_sample = [frequency_hz](PointSample& sample) {
      sample.value = sample.point.kind == PointKind::frequency ? frequency_hz : sample.value;
    };
  }

  /// Returns the feeders of a restoration for whose first step the frequency is too low.
  std::vector<FeederId> start_waiting_restoration() {
    const std::vector<FeederId> feeders = execute(get_leader(), ShedManually{100, 0}).feeders;
    execute_orders_for(9s);
    report_frequency(49);
    run_for(8s);
    EXPECT_EQ(execute(get_leader(), RestoreFeeders{}).feeders, feeders);
    return feeders;
  }

  /// Of the latest action.
  CommandOutcome get_outcome() const {
    return get_history().actions.back()->field_command->outcome;
  }

  FieldCommand get_command(const CommandResult& result) const {
    return *get_history().find_command(result.command_id)->field_command;
  }

  auto is_open() const {
    return testing::Truly([this](FeederId feeder) { return !grid.is_feeder_closed(feeder); });
  }
};

}  // namespace ras
