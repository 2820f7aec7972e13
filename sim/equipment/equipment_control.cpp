#include "sim/equipment/equipment_control.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <thread>

#include "base/files.hpp"
#include "grid/detector_sites.hpp"
#include "sim/equipment/record_file.hpp"
#include "sim/equipment/telemetry_rates.hpp"

namespace ras::sim {
namespace {

constexpr Duration grid_step_timeout = 10s;

}  // namespace

EquipmentControl::EquipmentControl(const GridModel& model, EquipmentConfig config)
    : model_(model), config_(std::move(config)), shared_(model), random_(config_.seed) {
  config_.shared_memory_path = shared_.get_path();
  for (const char* name :
       {record_names::detections, record_names::breakers, record_names::actuators,
        record_names::physics, record_names::frequency}) {
    write_file_durably(std::filesystem::path(config_.record_directory) / name, {});
  }
  set_telemetry(config_.telemetry_per_s);
}

void EquipmentControl::write_config(const std::filesystem::path& config_file) const {
  save_equipment_config(config_file, config_);
}

std::optional<EventId> EquipmentControl::trip_element(ContingencyId contingency, TimePoint time,
                                                      TripMode mode, Duration run_down_time) {
  if (!is_element_in_service(contingency)) {
    return std::nullopt;
  }
  SharedElement& element = shared_.get_elements()[contingency];
  const EventId event{contingency, ++element.trip_count};
  element.mode = mode;
  element.run_down_time = run_down_time;
  element.trips_at = time;
  notify_relay(contingency);
  return event;
}

bool EquipmentControl::return_supply(ContingencyId contingency, Duration ramp_time) {
  SharedElement& element = shared_.get_elements()[contingency];
  if (element.trips_at.load() > read_wall_clock()) {
    return false;
  }
  // The grid must see a trip before it is undone.
  wait_for_grid_step();
  element.return_ramp_time = ramp_time;
  element.has_returned = true;
  element.trips_at = no_deadline;
  wait_for_grid_step();
  notify_relay(contingency);
  return true;
}

void EquipmentControl::restore_elements() {
  // The grid must see a trip before it is undone.
  const TimePoint now = read_wall_clock();
  wait_for_grid_step();
  for (std::uint32_t index = 0; index < shared_.get_units().size(); ++index) {
    if (shared_.get_unit_opening_time(index) <= now) {
      shared_.get_units()[index].returned_at = read_wall_clock();
    }
  }
  std::vector<ContingencyId> restored;
  for (ContingencyId contingency = 0; contingency < model_.contingencies.size(); ++contingency) {
    SharedElement& element = shared_.get_elements()[contingency];
    element.has_returned = false;
    if (element.trips_at.load() <= now) {
      element.trips_at = no_deadline;
      restored.push_back(contingency);
    }
  }
  for (SharedUnit& unit : shared_.get_units()) {
    if (unit.opens_at.load() <= now) {
      unit.opens_at = no_deadline;
    }
  }
  wait_for_grid_step();
  for (const ContingencyId contingency : restored) {
    notify_relay(contingency);
  }
}

void EquipmentControl::close_feeders() {
  for (const FeederId feeder : list_open_feeders()) {
    SharedFeeder& state = shared_.get_feeders()[feeder];
    state.moved_at = state.closed_by_hand_at = read_wall_clock();
    state.is_closed = true;
  }
}

void EquipmentControl::step_load(double percent) {
  std::atomic<double>& load_scale = shared_.get_header().load_scale;
  load_scale = load_scale * (1 + percent / 100);
  wait_for_grid_step();
}

void EquipmentControl::change_meters(const MeterChange& change) {
  SharedHeader& header = shared_.get_header();
  header.meter_changes.at(header.meter_change_count % header.meter_changes.size()) = change;
  // This keeps the ring buffer from overtaking its reader.
  if (++header.meter_change_count % header.meter_changes.size() == 0) {
    wait_for_grid_step();
  }
}

void EquipmentControl::jam_breakers(std::span<const FeederId> feeders) {
  std::vector<bool> is_jammed(model_.feeders.size());
  for (const FeederId feeder : feeders) {
    is_jammed.at(feeder) = true;
  }
  for (FeederId feeder = 0; feeder < is_jammed.size(); ++feeder) {
    shared_.get_feeders()[feeder].is_jammed = is_jammed[feeder];
  }
}

std::vector<FeederId> EquipmentControl::jam_random_breakers(double percent) {
  std::vector<FeederId> feeders = draw_share(model_.feeders.size(), percent);
  jam_breakers(feeders);
  return feeders;
}

void EquipmentControl::jam_units(const UnitSet& units) {
  for (std::uint32_t index = 0; index < model_.generators.size(); ++index) {
    shared_.get_units()[index].is_jammed = std::ranges::binary_search(units, UnitId{index});
  }
}

void EquipmentControl::start_false_signal(ContingencyId contingency, FalseSignal kind) {
  SharedElement& element = shared_.get_elements()[contingency];
  element.false_signal = kind;
  element.false_signal_ends_at = read_wall_clock() + false_signal_duration;
  notify_relay(contingency);
}

void EquipmentControl::fail_relay(ContingencyId contingency, std::uint32_t relay,
                                  RelayFailure kind) {
  if (shared_.get_elements()[contingency].failures.at(relay).exchange(kind) != kind) {
    notify_relay(contingency);
  }
}

void EquipmentControl::heal_relays() {
  for (ContingencyId contingency = 0; contingency < model_.contingencies.size(); ++contingency) {
    for (std::uint32_t relay = 0; relay < relays_per_element; ++relay) {
      fail_relay(contingency, relay, RelayFailure::none);
    }
  }
}

bool EquipmentControl::test_breaker(ContingencyId contingency) {
  shared_.get_elements()[contingency].tested_at = read_wall_clock();
  notify_relay(contingency);
  return !is_element_in_service(contingency);
}

void EquipmentControl::corrupt_telemetry(double percent, Corruption kind) {
  for (const PointKind point_kind :
       {PointKind::feeder, PointKind::generator, PointKind::branch_from, PointKind::branch_to,
        PointKind::frequency}) {
    const std::span<SharedPoint> points = shared_.get_points(point_kind);
    const std::vector<std::uint32_t> selected = draw_share(points.size(), percent);
    for (std::uint32_t index = 0; index < points.size(); ++index) {
      points[index].corruption =
          std::ranges::binary_search(selected, index) ? kind : Corruption::none;
    }
  }
}

void EquipmentControl::set_telemetry(double telemetry_per_s) {
  const std::vector<double> rates =
      compute_telemetry_rates(std::ranges::count(model_.feeders, false, &Feeder::is_retired),
                              telemetry_per_s, config_.telemetry_skew, config_.seed);
  auto rate = rates.begin();
  for (FeederId feeder = 0; feeder < model_.feeders.size(); ++feeder) {
    shared_.get_feeders()[feeder].messages_per_s = model_.feeders[feeder].is_retired ? 1 : *rate++;
  }
}

bool EquipmentControl::is_element_in_service(ContingencyId contingency) const {
  return shared_.get_elements()[contingency].trips_at.load() == no_deadline;
}

std::vector<FeederId> EquipmentControl::list_open_feeders() const {
  std::vector<FeederId> feeders;
  for (FeederId feeder = 0; feeder < model_.feeders.size(); ++feeder) {
    if (!shared_.get_feeders()[feeder].is_closed) {
      feeders.push_back(feeder);
    }
  }
  return feeders;
}

std::uint64_t EquipmentControl::count_sent_messages() const {
  std::uint64_t count = 0;
  for (const SharedSubstation& substation : shared_.get_substations()) {
    count += substation.sent_message_count;
  }
  return count;
}

void EquipmentControl::notify_relay(ContingencyId contingency) const {
  for (const std::uint32_t site : list_contingency_sites(model_.contingencies[contingency])) {
    shared_.get_site_signals()[site].notify_change();
  }
}

void EquipmentControl::wait_for_grid_step() const {
  // The step in progress may have read the old state.
  const std::uint64_t target_count = shared_.get_header().step_count + 2;
  const Duration deadline = read_monotonic_clock() + grid_step_timeout;
  while (shared_.get_header().step_count < target_count) {
    if (read_monotonic_clock() > deadline) {
      throw std::runtime_error("the grid process does not respond");
    }
    std::this_thread::sleep_for(1ms);
  }
}

std::vector<std::uint32_t> EquipmentControl::draw_share(std::size_t count, double percent) {
  std::vector<std::uint32_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  std::vector<std::uint32_t> selected;
  std::ranges::sample(indices, std::back_inserter(selected),
                      std::lround(std::ceil(static_cast<double>(count) * percent / 100)), random_);
  return selected;
}

}  // namespace ras::sim
