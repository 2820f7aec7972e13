#pragma once

#include <set>

#include "tests/field/substation_fixture.hpp"

namespace ras {

/// Sheds and restores feeder 0.
class RestorationTest : public SubstationTest {
 protected:
  RestorationTest() { report_feeder(0, true); }

  void command_manual_trip() {
    deliver(controller, BreakerOrder{.cause = TripCause::manual,
                                     .feeders = {0},
                                     .issued_at = TimePoint(now),
                                     .expires_at = TimePoint(now + 1s)});
    ASSERT_THAT(take_commands(), testing::ElementsAre("0 manual 0 none"));
  }

  void shed_feeder() {
    command_manual_trip();
    report_position_for(false, 1s);
  }

  /// Moves the breaker, which may publish nothing meanwhile.
  void move_breaker(bool is_closed) {
    if (std::exchange(is_breaker_closed, is_closed) && !is_closed && operation_count) {
      *operation_count += count_step;
    }
  }

  void report_position(bool is_closed, bool is_valid = true) {
    if (is_valid) {
      move_breaker(is_closed);
    }
    deliver_sample({{PointKind::feeder, 0}, 2, is_closed, is_valid, {}, operation_count});
  }

  void map_counter() {
    operation_count = 7;
    report_position(true);
  }

  void miss_state() { node->handle_missed_state(std::array{PointSample{{PointKind::feeder, 0}}}); }

  BreakerOpening take_reported_opening() {
    for (const TripRecord& trip : take_confirmed_trips()) {
      deliver(controller, Acknowledgement{.trips = {trip}});
    }
    report_position_for(false, 2s);
    return take_messages<Heartbeat>().back().openings.at(0);
  }

  /// Publishes feeder 0 every 250 ms, and completes the journal's writes.
  void report_position_for(bool is_closed, Duration duration, bool is_valid = true) {
    for (const Duration end = now + duration; now < end;) {
      report_position(is_closed, is_valid);
      advance_to(now + 250ms);
      finish_writes();
    }
  }

  /// Delivers the next table, and an order that names it and the trip at ledger_opened_at.
  BreakerOrder deliver_close_order() {
    issued_at = issued_at.value_or(TimePoint(now));
    const Version version = (now + 1s) / 2s + 1;
    push_table(version);
    BreakerOrder order{.action = BreakerAction::close,
                       .feeders = {0},
                       .issued_at = *issued_at,
                       .expires_at = TimePoint(now + 1500ms),
                       .table = get_table_id(version),
                       .opened_at = {ledger_opened_at},
                       .latest_loss_at = TimePoint{},
                       .confirmed_ids = {confirmed_id}};
    deliver(controller, order);
    return order;
  }

  std::vector<std::string> execute_close_order() {
    deliver_close_order();
    report_position_for(false, 1250ms);
    return take_commands();
  }

  void trip_on_underfrequency() {
    report_feeder(9, true);
    for (int sample_index = 0; sample_index < 4; ++sample_index) {
      deliver_sample({.point = {PointKind::frequency, 0},
                      .value = 48.9F - 0.01F * static_cast<float>(sample_index),
                      .measured_at = TimePoint(now)});
      // Only a write that starts before the command completes.
      if (node->get_actions().commands.empty()) {
        finish_writes();
      }
      advance_to(now + 40ms);
    }
    ASSERT_THAT(take_commands(), testing::Contains("9 underfrequency 0 none"));
  }

  void restart_cleanly() {
    node->handle_stop(now);
    finish_writes();
    restart(disk);
  }

  std::vector<TripRecord> take_confirmed_trips() {
    std::vector<TripRecord> trips;
    for (const Confirmation& confirmation : take_messages<Confirmation>()) {
      trips.insert(trips.end(), confirmation.trips.begin(), confirmation.trips.end());
    }
    return trips;
  }

  std::size_t count_confirmed_openings() {
    std::set<TimePoint> times;
    for (const TripRecord& trip : take_confirmed_trips()) {
      if (trip.outcome == TripOutcome::tripped) {
        times.insert(trip.commanded_at);
      }
    }
    return times.size();
  }

  const TimePoint started_at{now};
  TimePoint ledger_opened_at = started_at;
  std::optional<TimePoint> issued_at;
  OpeningId confirmed_id = no_opening_id;
  bool is_breaker_closed = true;
  /// Absent while no counter is mapped.
  std::optional<std::uint32_t> operation_count;
  std::uint32_t count_step = 1;
};

}  // namespace ras
