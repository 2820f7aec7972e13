// The meters and breakers of one substation.

#include <poll.h>

#include <algorithm>

#include "base/scheduling.hpp"
#include "base/time_units.hpp"
#include "sim/emulator/placement.hpp"
#include "sim/equipment/breaker_panel.hpp"
#include "sim/equipment/equipment.hpp"
#include "sim/equipment/equipment_config.hpp"
#include "sim/equipment/measurement_block.hpp"
#include "sim/equipment/process_control.hpp"
#include "sim/equipment/unit_panel.hpp"

namespace ras::sim {
namespace {

/// If the host stalls the grid process, its readings are stamped as old. Stamped as fresh, they
/// would show a controller that a shed had no effect.
constexpr Duration max_reading_age = 20ms;

constexpr double station_messages_per_s = 4;
/// Near the first under-frequency stage, the block with the frequency is sent at this rate.
constexpr double underfrequency_messages_per_s = 25;
constexpr double underfrequency_margin_hz = 0.15;
/// Above this rate a block sends several messages on each tick.
constexpr double max_ticks_per_s = 500;
/// After a stall, the messages of at most this much time are made up.
constexpr Duration max_catch_up = 500ms;
/// A tick that is later shows a stall.
constexpr Duration max_tick_delay = 1ms;

class FeederBay {
 public:
  FeederBay(const EquipmentConfig& config, const SharedGrid& shared, SubstationId substation,
            const StationLanConfig& station_lan)
      : shared_(shared),
        substation_(substation),
        port_(station_lan.link, drop_counts_, goose::max_pdus_per_datagram),
        inputs_(station_lan.publications),
        breakers_(shared, substation, config.record_directory),
        units_(shared, substation, config.record_directory) {
    for (const Subscription& subscription : station_lan.subscriptions) {
      meters_.push_back({MeasurementBlock(subscription, config.seed)});
    }
  }

  int get_descriptor() const { return port_.get_descriptor(); }

  /// Sends what has fallen due in the elapsed time, with one system call for most substations.
  void send_measurements(Duration elapsed) {
    const TimePoint now = read_wall_clock();
    for (Meter& meter : meters_) {
      meter.credit += get_rate_per_s(meter) * to_seconds(std::min(elapsed, max_catch_up));
      for (; meter.credit >= 1; --meter.credit) {
        queue_measurement(meter, now);
      }
    }
    port_.flush_messages();
  }

  /// The first tick after now. The substations' ticks are spread evenly over the period.
  Duration compute_next_tick(Duration now) const {
    double ticks_per_s = station_messages_per_s;
    for (const Meter& meter : meters_) {
      ticks_per_s = std::max(ticks_per_s, get_rate_per_s(meter));
    }
    const auto period = std::chrono::round<Duration>(1.0s / std::min(ticks_per_s, max_ticks_per_s));
    const Duration phase = period * substation_ / shared_.get_header().substation_count;
    return now - (now - phase) % period + period;
  }

  void handle_commands() {
    for (const goose::ReceivedPdu& message : port_.receive_messages()) {
      for (const ReceivedCommand& received : inputs_.read_commands(message)) {
        if (received.command.actuator.is_unit()) {
          units_.handle_command(received);
        } else {
          breakers_.handle_command(received);
        }
      }
    }
    report_positions();
  }

  /// A breaker reports once, at once. Its regular messages serve as the retransmissions.
  void report_positions() {
    const TimePoint now = read_wall_clock();
    for (Meter& meter : meters_) {
      if (has_position_changed(meter, now)) {
        queue_measurement(meter, now);
      }
    }
    port_.flush_messages();
    positions_sent_at_ = now;
  }

  /// Until handle_commands must report that a unit has opened; at most max_wait.
  Duration compute_timeout(Duration max_wait) const {
    const TimePoint opens_at = units_.find_next_opening(positions_sent_at_);
    return opens_at == no_deadline ? max_wait
                                   : std::clamp(opens_at - read_wall_clock(), 0us, max_wait);
  }

  void write_records() {
    breakers_.write_records();
    units_.write_records();
  }

 private:
  struct Meter {
    MeasurementBlock block;
    /// Messages that are due. The half keeps rounding from skipping a tick.
    double credit = 1.5;
    /// Bit n is set if point n was open in the last message.
    std::uint64_t open_mask = 0;
  };

  double get_rate_per_s(const Meter& meter) const {
    const PointId first_point = meter.block.get_points().front().point;
    // A telemetry period of over a second stands for a scan of every meter at that period.
    const auto limit_to_scan = [](double rate_per_s) {
      return timing::telemetry_period > 1s ? 1 / to_seconds(timing::telemetry_period) : rate_per_s;
    };
    if (first_point.kind == PointKind::feeder) {
      return limit_to_scan(shared_.get_feeders()[first_point.index].messages_per_s);
    }
    const double threshold_hz = shared_.get_header().first_stage_hz + underfrequency_margin_hz;
    const bool is_frequency_low =
        std::ranges::any_of(meter.block.get_points(), [&](const PointMapping& mapping) {
          return mapping.point.kind == PointKind::frequency &&
                 shared_.get_point(mapping.point).value < threshold_hz;
        });
    return is_frequency_low ? underfrequency_messages_per_s : limit_to_scan(station_messages_per_s);
  }

  PointSample read_point(PointId point, TimePoint now) const {
    const SharedPoint& state = shared_.get_point(point);
    // The grid process follows a commanded breaker one step later.
    const bool is_unit_open =
        point.kind == PointKind::generator && units_.is_open_by_command(UnitId{point.index}, now);
    const bool is_closed = point.kind == PointKind::feeder
                               ? shared_.get_feeders()[point.index].is_closed.load()
                               : state.is_closed && !is_unit_open;
    return {.point = point,
            .value = is_closed ? state.value.load() : 0,
            .is_closed = is_closed,
            .measured_at =
                point.kind == PointKind::feeder
                    ? now
                    : std::min(now, shared_.get_header().stepped_at.load() + max_reading_age),
            .operation_count =
                point.kind == PointKind::feeder
                    ? std::optional(shared_.get_feeders()[point.index].opening_count.load())
                    : std::nullopt};
  }

  bool has_position_changed(const Meter& meter, TimePoint now) const {
    std::uint64_t open_mask = meter.open_mask;
    return std::ranges::any_of(meter.block.get_points(), [&](const PointMapping& mapping) {
      const bool was_open = (std::exchange(open_mask, open_mask >> 1U) & 1U) != 0;
      return read_point(mapping.point, now).is_closed == was_open;
    });
  }

  void queue_measurement(Meter& meter, TimePoint now) {
    meter.open_mask = 0;
    for (std::size_t index = 0; index < meter.block.get_points().size(); ++index) {
      const PointSample reading = read_point(meter.block.get_points()[index].point, now);
      meter.block.set_reading(index, reading, shared_.get_point(reading.point).corruption);
      meter.open_mask |= std::uint64_t{!reading.is_closed} << index;
    }
    meter.block.start_state(now);
    port_.queue_message(meter.block.emit_message(now));
    ++shared_.get_substations()[substation_].sent_message_count;
  }

  const SharedGrid& shared_;
  SubstationId substation_;
  StationDropCounts drop_counts_{};
  goose::Port port_;
  CommandInputs inputs_;
  BreakerPanel breakers_;
  UnitPanel units_;
  std::vector<Meter> meters_;
  TimePoint positions_sent_at_{};
};

}  // namespace

int run_feeder(const std::filesystem::path& config_file, SubstationId substation) {
  install_stop_handler();
  const EquipmentConfig config = load_equipment_config(config_file);
  const SharedGrid shared(config.shared_memory_path);
  FeederBay bay(config, shared, substation,
                load_equipment_side(config, {Role::substation, substation}));
  wait_for_first_step(shared);
  const ThreadClass thread_class =
      request_test_bed_priority(feeder_priority, shared.get_header().substation_count);
  Duration next_tick = bay.compute_next_tick(read_monotonic_clock());
  Duration last_tick = next_tick;
  while (!is_stop_requested()) {
    const Duration now = read_monotonic_clock();
    if (now >= next_tick) {
      // After a stall, a breaker whose command is waiting must not be reported closed.
      if (now - next_tick > max_tick_delay) {
        bay.handle_commands();
      } else {
        bay.report_positions();
      }
      // Scheduled times, not actual ones, so that lateness does not change the rate.
      bay.send_measurements(next_tick - last_tick);
      // Not on receipt, when other substations on this core are still to trip.
      bay.write_records();
      last_tick = std::exchange(next_tick, bay.compute_next_tick(now));
      continue;
    }
    pollfd input{.fd = bay.get_descriptor(), .events = POLLIN};
    const Duration wait_time = bay.compute_timeout(next_tick - now);
    const timespec timeout = to_timespec(wait_time);
    const int ready_count = ppoll(&input, 1, &timeout, nullptr);
    yield_if_background(thread_class);
    if (ready_count > 0 || wait_time < next_tick - now) {
      bay.handle_commands();
    }
  }
  bay.write_records();
  return 0;
}

}  // namespace ras::sim
