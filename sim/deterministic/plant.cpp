#include "sim/deterministic/plant.hpp"

#include <utility>

#include "base/time_units.hpp"
#include "grid/measurement_points.hpp"
#include "sim/deterministic/field_process.hpp"
#include "sim/deterministic/world.hpp"
#include "sim/runner/step_detections.hpp"

namespace ras::sim::deterministic {
namespace {

/// Feeders publish at every second of these periods.
constexpr Duration publication_period = 250ms;
constexpr Duration max_lan_delay = 500us;
constexpr Duration max_breaker_time = 50ms;
constexpr Duration filter_period = 10ms;
constexpr Duration sample_period = 100ms;
/// Every working relay has published a trip by then.
constexpr Duration max_relay_delay = 10ms;

FieldProcess& get_field_process(World& world, NodeId node) {
  return static_cast<FieldProcess&>(world.get_process(node));
}

}  // namespace

Plant::Plant(World& world)
    : world_(world),
      grid_(world.model,
            {.seed = world.scenario.seed,
             .load_drift_percent_per_s = world.scenario.load_drift_percent_per_s,
             .is_early_reclose_a_deficit = true,
             .is_pickup_dispatched = world.scenario.is_pickup_dispatched},
            simulation_start),
      meters_(world.model, grid_, world.scenario.seed),
      relays_(world, meters_),
      outcomes_(world.model, grid_,
                [this](const nlohmann::json& record) { episodes_.push_back(record); }),
      breaker_time_(world.random.draw_one_of({max_lan_delay, max_breaker_time})),
      all_points_(list_substation_points(world.model)),
      station_points_(all_points_) {
  const Duration max_phase = world.random.draw_one_of<Duration>({0ms, publication_period});
  for (std::vector<PointId>& points : station_points_) {
    publication_phases_.push_back(world.random.draw_duration(0ms, max_phase));
    std::erase_if(points, [](const PointId& point) { return point.kind == PointKind::feeder; });
  }
  world.scheduler.schedule_after(world.random.draw_duration(0ms, publication_period),
                                 [this] { publish_measurements(); });
  record_sample();
  publish_low_frequency();
}

void Plant::publish_points(NodeId node, std::span<const PointId> points) {
  std::vector<PointSample> samples;
  samples.reserve(points.size());
  for (const PointId& point : points) {
    samples.push_back(meters_.measure_point(point));
  }
  get_field_process(world_, node).receive_samples(std::move(samples));
}

void Plant::publish_measurements() {
  grid_.advance_to(world_.get_time());
  ++publication_count_;
  const auto& points = publication_count_ % 2 == 0 ? all_points_ : station_points_;
  // Meters that are scanned slowly report only once in each period.
  const bool is_scan_due =
      timing::telemetry_period <= 1s ||
      publication_count_ % (timing::telemetry_period / (2 * publication_period) * 2) == 0;
  for (SubstationId substation = 0; is_scan_due && substation < points.size(); ++substation) {
    world_.scheduler.schedule_after(publication_phases_[substation], [this, substation, &points] {
      grid_.advance_to(world_.get_time());
      publish_points({Role::substation, substation}, points[substation]);
    });
  }
  world_.scheduler.schedule_after(publication_period, [this] { publish_measurements(); });
}

void Plant::trip_element(ContingencyId contingency, TripMode mode, Duration run_down_time) {
  grid_.advance_to(world_.get_time());
  if (!grid_.is_element_in_service(contingency)) {
    return;
  }
  world_.log("LOSS of element {}, with {} feeders open", contingency, open_feeders_.size());
  const TimePoint now = world_.get_time();
  ElementCondition& condition = relays_.edit_condition(contingency);
  condition.trips_at = now;
  condition.mode = mode;
  condition.run_down_time = run_down_time;
  const VirtualRelays& relays = relays_.get_relays(contingency);
  if (const auto power_mw = relays.find_lost_power_mw(now)) {
    const auto terminals = get_terminals(world_.model, world_.model.contingencies[contingency]);
    outcomes_.add_loss(std::to_string(losses_.size()), now, run_down_time);
    losses_.push_back({now, contingency, *power_mw, list_seeing_sites(terminals, mode)});
    losses_.back().run_down_time = run_down_time;
    world_.scheduler.schedule_after(max_relay_delay,
                                    [this, index = losses_.size() - 1] { time_loss(index); });
  }
  grid_.trip_element(contingency, run_down_time);
}

void Plant::time_loss(std::size_t index) {
  if (Loss& loss = losses_[index]; loss.run_down_time == 0s) {
    const TripTimes& trip = relays_.get_relays(loss.contingency).get_last_trip();
    loss.time = trip.detected_at.value_or(loss.time);
    loss.voted_at = trip.voted_at.value_or(loss.time);
  }
}

void Plant::return_supply(ContingencyId contingency, Duration ramp_time) {
  grid_.advance_to(world_.get_time());
  if (grid_.return_supply(contingency, ramp_time)) {
    outcomes_.add_return(world_.get_time(), ramp_time);
    relays_.edit_condition(contingency).trips_at = no_deadline;
  }
}

void Plant::change_meters(const MeterChange& change) {
  grid_.advance_to(world_.get_time());
  meters_.apply_change(change);
  if (!are_filters_running_) {
    run_meter_filters();
  }
}

void Plant::run_meter_filters() {
  grid_.advance_to(world_.get_time());
  meters_.advance_filters();
  are_filters_running_ = meters_.has_filter();
  if (are_filters_running_) {
    world_.scheduler.schedule_after(filter_period, [this] { run_meter_filters(); });
  }
}

void Plant::name_loss(const EventRecord& report) {
  const EventId& event = report.id;
  const TimePoint detected_at = report.detected_at;
  if (!reported_events_.emplace(event, detected_at).second) {
    return;
  }
  const auto latest =
      std::ranges::find(losses_.rbegin(), losses_.rend(), event.contingency, &Loss::contingency);
  const bool is_in_run_down = latest != losses_.rend() && latest->run_down_time > 0s &&
                              world_.get_time() <= latest->time + latest->run_down_time + 2s;
  if (!event.is_test && (report.remaining_kw || is_in_run_down)) {
    // A confirmation can repeat the report with a corrected time.
    if (!report.clock_correction || report.clock_correction == 0us) {
      step_reports_.emplace_back(report).detected_at = world_.get_time();
    }
    if (!is_in_run_down || is_surplus_step(report)) {
      return;
    }
  }
  // A detector's clock can be wrong, or its report late.
  const auto get_distance = [&](const Loss& loss) {
    return loss.contingency != event.contingency ? Duration::max()
           : is_in_run_down
               ? world_.get_time() - loss.time
               : std::min(std::chrono::abs(detected_at - loss.time), world_.get_time() - loss.time);
  };
  const auto loss = std::ranges::min_element(losses_, {}, get_distance);
  if (loss != losses_.end() && loss->contingency == event.contingency &&
      (loss->reported_ids.empty() || get_distance(*loss) <= 2s) &&
      std::ranges::count(loss->reported_ids, to_string(event)) == 0) {
    loss->reported_ids.push_back(to_string(event));
  }
}

double Plant::measure_min_frequency_hz() {
  if (meters_.is_ideal() && grid_.list_other_islands().empty()) {
    return grid_.get_frequency_hz();
  }
  grid_.advance_to(world_.get_time());
  float min_hz = std::numeric_limits<float>::max();
  for (SubstationId substation = 0; substation < station_points_.size(); ++substation) {
    min_hz = std::min(min_hz, meters_.measure_point({PointKind::frequency, substation}).value);
  }
  return min_hz;
}

// As a real transducer does, near the first under-frequency stage.
void Plant::publish_low_frequency() {
  constexpr double margin_hz = 0.3;
  const bool is_low =
      measure_min_frequency_hz() < world_.model.frequency.get_first_stage_hz() + margin_hz;
  if (std::exchange(was_frequency_low_, is_low) || is_low) {
    grid_.advance_to(world_.get_time());
    for (SubstationId substation = 0; substation < station_points_.size(); ++substation) {
      publish_points({Role::substation, substation}, station_points_[substation]);
    }
  }
  world_.scheduler.schedule_after(40ms, [this] { publish_low_frequency(); });
}

void Plant::record_sample() {
  grid_.advance_to(world_.get_time());
  outcomes_.close_episode(world_.get_time());
  world_.add_record("frequency", outcomes_.make_sample(world_.get_time()));
  world_.scheduler.schedule_after(sample_period, [this] { record_sample(); });
}

void Plant::finish_records() {
  outcomes_.close_episode();
  std::vector<nlohmann::json> detections;
  for (std::uint32_t unused_sequence = 0; Loss & loss : losses_) {
    loss.event_id = loss.reported_ids.empty()
                        ? to_string(EventId{loss.contingency, --unused_sequence})
                        : loss.reported_ids.front();
    detections.push_back({{"time_us", to_microseconds(loss.time)},
                          {"event_id", loss.event_id},
                          {"reported_ids", loss.reported_ids},
                          {"contingency", loss.contingency},
                          {"power_mw", loss.power_mw},
                          {"vote_time_us", to_microseconds(loss.voted_at)},
                          {"detector_sites", loss.detector_sites}});
    if (loss.run_down_time > 0s) {
      detections.back()["run_down"] =
          describe_run_down(loss.time, loss.run_down_time, loss.power_mw);
    }
  }
  for (nlohmann::json& detection :
       add_step_detections(std::move(detections), world_.records["steps"], step_reports_)) {
    world_.add_record("detections", std::move(detection));
  }
  for (nlohmann::json& episode : episodes_) {
    for (const char* key : {"event_ids", "run_down_event_ids"}) {
      for (nlohmann::json& id : episode.at(key)) {
        id = losses_[std::stoul(id.get<std::string>())].event_id;
      }
    }
    world_.add_record("physics", std::move(episode));
  }
}

void Plant::restore_elements() {
  grid_.advance_to(world_.get_time());
  outcomes_.interrupt_episode(world_.get_time());
  for (const UnitId unit : std::set(grid_.get_tripped_units())) {
    grid_.restore_unit(unit);
  }
  for (ContingencyId contingency = 0; contingency < world_.model.contingencies.size();
       ++contingency) {
    if (grid_.restore_element(contingency)) {
      relays_.edit_condition(contingency).trips_at = no_deadline;
    }
  }
}

void Plant::close_feeders() {
  // This stands for crews that close one feeder at a time, while generation control follows.
  grid_.set_pickup_dispatched(true);
  while (has_open_feeder()) {
    move_breaker(*open_feeders_.begin(), true);
  }
  grid_.set_pickup_dispatched(world_.scenario.is_pickup_dispatched);
}

void Plant::step_load(double percent) {
  grid_.advance_to(world_.get_time());
  outcomes_.interrupt_episode(world_.get_time());
  grid_.step_load(percent);
}

void Plant::execute_command(const BreakerCommand& command) {
  if (command.actuator.is_unit()) {
    return execute_unit_command(command);
  }
  nlohmann::json record = describe_command(command, world_.get_time());
  world_.scheduler.schedule_after(breaker_time_, [=, this]() mutable {
    const FeederId feeder = command.actuator.get_feeder();
    const bool is_trip = command.action == BreakerAction::trip;
    grid_.advance_to(world_.get_time());
    record["substation"] = world_.model.get_feeder_substation(feeder);
    record["zone"] = world_.model.get_feeder_zone(feeder);
    record["moved_us"] = to_microseconds(world_.get_time());
    record["load_mw"] = grid_.get_feeder_load_mw(feeder);
    record["operated"] =
        !(is_trip && jammed_feeders_.contains(feeder)) && move_breaker(feeder, !is_trip);
    world_.add_record("breakers", std::move(record));
  });
}

bool Plant::move_breaker(FeederId feeder, bool is_closed) {
  if (grid_.is_feeder_closed(feeder) == is_closed) {
    return false;
  }
  if (is_closed) {
    open_feeders_.erase(feeder);
  } else {
    open_feeders_.insert(feeder);
    outcomes_.add_feeder_opening(feeder);
  }
  grid_.set_feeder_closed(feeder, is_closed);
  publish_points({Role::substation, world_.model.get_feeder_substation(feeder)},
                 std::array{PointId{PointKind::feeder, feeder}});
  return true;
}

}  // namespace ras::sim::deterministic
