// The protection relays of one detector site.

#include <algorithm>
#include <list>
#include <nlohmann/json.hpp>

#include "goose/port.hpp"
#include "sim/emulator/placement.hpp"
#include "sim/equipment/equipment.hpp"
#include "sim/equipment/equipment_config.hpp"
#include "sim/equipment/measurement_block.hpp"
#include "sim/equipment/process_control.hpp"
#include "sim/equipment/record_file.hpp"
#include "transport/scheduling.hpp"

namespace ras::sim {
namespace {

constexpr Duration measurement_interval = 1s;
/// A change of contact is retransmitted for this long; a routine measurement is sent once.
constexpr Duration retransmission_duration = 500ms;
constexpr Duration chatter_interval = 5ms;

/// The relay of one monitored element.
class Relay {
 public:
  Relay(const Subscription& subscription, const SharedGrid& shared, std::uint64_t seed,
        TimePoint now)
      : block_(subscription, seed),
        reading_{.point = subscription.points.at(0).point, .measured_at = now},
        flow_(shared.get_point(reading_.point)),
        element_(shared.get_elements()[reading_.point.index]),
        next_measurement_at_(now) {}

  /// Reads the contact and the flow. Returns the event if the element has just tripped.
  std::optional<EventId> scan_inputs(TimePoint now) {
    const bool has_tripped = now >= element_.trips_at.load();
    const bool is_closed = !has_tripped && !is_falsely_open(now);
    // The counter is mechanical: a false contact signal does not advance it.
    const std::uint32_t count =
        has_tripped ? element_.operation_count.load() : reading_.operation_count;
    const bool is_new_trip = count != reading_.operation_count;
    const bool has_changed = is_new_trip || is_closed != reading_.is_closed;
    if (has_changed) {
      reading_.measured_at = now;
    }
    if (has_changed || now >= next_measurement_at_) {
      reading_.is_closed = is_closed;
      reading_.operation_count = count;
      reading_.value = has_tripped ? 0 : flow_.value.load();
      block_.set_reading(0, reading_, Corruption::none);
      block_.start_state(now);
      send_until_ = has_changed ? now + retransmission_duration : now;
      next_measurement_at_ = now + measurement_interval;
    }
    return is_new_trip ? std::optional(EventId{reading_.point.index, count}) : std::nullopt;
  }

  std::optional<goose::Pdu> poll_message(TimePoint now) {
    return get_send_deadline() <= now ? std::optional(block_.emit_message(now)) : std::nullopt;
  }

  TimePoint get_deadline(TimePoint now) const {
    const TimePoint trips_at = element_.trips_at;
    const bool has_false_signal = now < element_.false_signal_ends_at.load();
    return std::min({next_measurement_at_, get_send_deadline(),
                     trips_at > now ? trips_at : no_deadline,
                     has_false_signal ? now + chatter_interval : no_deadline});
  }

 private:
  bool is_falsely_open(TimePoint now) const {
    return now < element_.false_signal_ends_at.load() &&
           (element_.false_signal == FalseSignal::contact ||
            now.time_since_epoch() / chatter_interval % 2 == 0);
  }

  TimePoint get_send_deadline() const {
    return block_.get_deadline() <= send_until_ ? block_.get_deadline() : no_deadline;
  }

  MeasurementBlock block_;
  PointSample reading_;
  const SharedPoint& flow_;
  const SharedElement& element_;
  TimePoint next_measurement_at_;
  TimePoint send_until_{};
};

class RelaySite {
 public:
  RelaySite(const EquipmentConfig& config, const SharedGrid& shared, std::uint32_t site)
      : detections_(config.record_directory, record_names::detections) {
    const auto side_a = load_equipment_side(config, {Role::detector, 2 * site});
    const auto side_b = load_equipment_side(config, {Role::detector, 2 * site + 1});
    ports_.emplace_back(side_a.link, drop_counts_);
    ports_.emplace_back(side_b.link, drop_counts_);
    for (const Subscription& subscription : side_a.subscriptions) {
      relays_.emplace_back(subscription, shared, config.seed, read_wall_clock());
    }
    events_.reserve(relays_.size());
  }

  /// Returns when it is next due.
  TimePoint run_cycle(TimePoint now) {
    record_detections();
    TimePoint deadline = now + measurement_interval;
    for (Relay& relay : relays_) {
      if (const auto event = relay.scan_inputs(now)) {
        events_.emplace_back(*event, now);
      }
      if (const auto pdu = relay.poll_message(now)) {
        std::ranges::for_each(ports_, [&](goose::Port& port) { port.queue_message(*pdu); });
      }
      deadline = std::min(deadline, relay.get_deadline(now));
    }
    std::ranges::for_each(ports_, &goose::Port::flush_messages);
    return deadline;
  }

  /// Runs in the cycle after the detection, which is its first retransmission. Detector A shares
  /// this core, and would otherwise wait for the write.
  void record_detections() {
    for (const auto& [event, detected_at] : events_) {
      detections_.add_record({{"time_us", detected_at.time_since_epoch().count()},
                              {"event_id", to_string(event)},
                              {"contingency", event.contingency}});
    }
    events_.clear();
    detections_.flush_records();
  }

 private:
  StationDropCounts drop_counts_{};
  /// To detectors A and B.
  std::list<goose::Port> ports_;
  std::vector<Relay> relays_;
  std::vector<std::pair<EventId, TimePoint>> events_;
  RecordFile detections_;
};

}  // namespace

int run_relay(const std::filesystem::path& config_file, std::uint32_t detector_site) {
  install_stop_handler();
  const EquipmentConfig config = load_equipment_config(config_file);
  const SharedGrid shared(config.shared_memory_path);
  RelaySite site(config, shared, detector_site);
  ChangeSignal& signal = shared.get_site_signals()[detector_site];
  wait_for_first_step(shared);
  request_realtime_priority(relay_priority);
  minimize_timer_slack();
  while (!is_stop_requested()) {
    const std::uint32_t seen_count = signal.get_count();
    signal.wait_for_change(seen_count, site.run_cycle(read_wall_clock()));
  }
  site.record_detections();
  return 0;
}

}  // namespace ras::sim
