#include "sim/deterministic/plant.hpp"

#include <utility>

#include "grid/measurement_points.hpp"
#include "sim/deterministic/checkers.hpp"
#include "sim/deterministic/field_process.hpp"
#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {
namespace {

/// Feeders and relays publish at every second and every fourth of these periods.
constexpr Duration publication_period = 250ms;
constexpr Duration max_lan_delay = 500us;
constexpr Duration max_breaker_time = 50ms;
constexpr double light_load_scale = 0.92;

FieldProcess& get_field_process(World& world, NodeId node) {
  return static_cast<FieldProcess&>(world.get_process(node));
}

}  // namespace

Plant::Plant(World& world)
    : world_(world),
      grid_(world.model, {world.random.draw_bits()}, simulation_start),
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
}

void Plant::publish_points(NodeId node, std::span<const PointId> points) {
  std::vector<PointSample> samples;
  samples.reserve(points.size());
  for (const PointId& point : points) {
    samples.push_back(grid_.measure_point(point));
  }
  get_field_process(world_, node).receive_samples(std::move(samples));
}

void Plant::publish_relay_sample(const PointSample& sample) {
  const std::uint32_t site = world_.model.contingencies[sample.point.index].detector_site;
  for (const std::uint32_t detector : {2 * site, 2 * site + 1}) {
    world_.scheduler.schedule_after(max_lan_delay, [this, detector, sample] {
      get_field_process(world_, {Role::detector, detector}).receive_samples({sample});
    });
  }
}

void Plant::publish_measurements() {
  grid_.advance_to(world_.get_time());
  ++publication_count_;
  const auto& points = publication_count_ % 2 == 0 ? all_points_ : station_points_;
  for (SubstationId substation = 0; substation < points.size(); ++substation) {
    world_.scheduler.schedule_after(publication_phases_[substation], [this, substation, &points] {
      grid_.advance_to(world_.get_time());
      world_.trace.frequency_drop_hz.set_value(
          world_.get_time(), world_.model.frequency.nominal_hz - grid_.get_frequency_hz());
      publish_points({Role::substation, substation}, points[substation]);
    });
  }
  for (ContingencyId contingency = publication_count_ % 4;
       contingency < world_.model.contingencies.size(); contingency += 4) {
    publish_relay_sample(grid_.measure_point({PointKind::contingency, contingency}));
  }
  world_.scheduler.schedule_after(publication_period, [this] { publish_measurements(); });
}

void Plant::trip_element(ContingencyId contingency) {
  grid_.advance_to(world_.get_time());
  std::vector<double> generator_mw = grid_.get_flows().generator_output_mw;
  std::vector<double> feeder_mw(world_.model.feeders.size());
  for (FeederId feeder = 0; feeder < feeder_mw.size(); ++feeder) {
    feeder_mw[feeder] = grid_.get_feeder_load_mw(feeder);
  }
  const double min_frequency_hz = grid_.predict_min_frequency_hz();
  if (!grid_.trip_element(contingency)) {
    return;
  }
  grid_.reset_min_frequency();
  const PointSample sample = grid_.measure_point({PointKind::contingency, contingency});
  auto& detections = world_.trace.detections;
  detections.push_back({{contingency, sample.operation_count},
                        world_.get_time(),
                        state_,
                        std::move(generator_mw),
                        std::move(feeder_mw),
                        min_frequency_hz});
  world_.log("EVENT {}, with {} feeders open", to_string(detections.back().id),
             state_.open_feeders.count());
  state_.lost_elements.insert(contingency);
  publish_relay_sample(sample);
  world_.scheduler.schedule_after(shed_completion_time,
                                  [this, index = detections.size() - 1] { record_outcome(index); });
}

void Plant::record_outcome(std::size_t detection_index) {
  grid_.advance_to(world_.get_time());
  DetectionTrace& detection = world_.trace.detections[detection_index];
  detection.state_after = state_;
  detection.max_loading_percent = grid_.get_max_loading_percent();
  detection.min_frequency_hz =
      std::min(grid_.get_min_frequency_hz(), grid_.predict_min_frequency_hz());
}

void Plant::restore_elements() {
  grid_.advance_to(world_.get_time());
  for (const ContingencyId contingency : std::exchange(state_.lost_elements, {})) {
    world_.log("element {} returns", contingency);
    grid_.restore_element(contingency);
    world_.trace.element_returned_at.set_value(world_.get_time(), world_.get_time());
    publish_relay_sample(grid_.measure_point({PointKind::contingency, contingency}));
  }
}

void Plant::step_load() {
  grid_.advance_to(world_.get_time());
  is_load_light_ = !is_load_light_;
  world_.log("the load steps {}", is_load_light_ ? "down" : "up");
  grid_.step_load(100 * ((is_load_light_ ? light_load_scale : 1 / light_load_scale) - 1));
  world_.trace.load_stepped_at.set_value(world_.get_time(), world_.get_time());
}

void Plant::send_false_signal(ContingencyId contingency) {
  grid_.advance_to(world_.get_time());
  const PointSample sample = grid_.measure_point({PointKind::contingency, contingency});
  // With no flow, only the count shows the contact to be false, and a detector that has just
  // started has none to compare it with: it receives exactly what a real trip would send.
  const std::uint32_t site = world_.model.contingencies[contingency].detector_site;
  const auto is_starting = [&](std::uint32_t detector) {
    return world_.trace.get_node({Role::detector, detector})
               .started_at.get_value(world_.get_time()) >
           world_.get_time() - 4 * publication_period - max_lan_delay;
  };
  if (std::abs(sample.value) <= 1 && (is_starting(2 * site) || is_starting(2 * site + 1))) {
    return;
  }
  PointSample false_sample = sample;
  false_sample.is_closed = false;
  false_sample.measured_at = sample.is_closed ? world_.get_time() : sample.measured_at;
  // A counter that follows the contact leaves the flow as the only true input.
  false_sample.operation_count += sample.is_closed && std::abs(sample.value) > 1 ? 1 : 0;
  publish_relay_sample(false_sample);
  publish_relay_sample(sample);
}

void Plant::execute_command(const BreakerCommand& command) {
  auto& commands = world_.trace.commands;
  commands.push_back({world_.get_time(), command});
  if (world_.is_verbose) {
    world_.log("substation:{} commands {}", world_.model.get_feeder_substation(command.feeder),
               describe_command(commands.back()));
  }
  world_.scheduler.schedule_after(breaker_time_,
                                  [this, index = commands.size() - 1] { move_breaker(index); });
}

void Plant::move_breaker(std::size_t command_index) {
  CommandTrace& trace = world_.trace.commands[command_index];
  const FeederId feeder = trace.command.feeder;
  const bool is_trip = trace.command.action == BreakerAction::trip;
  grid_.advance_to(world_.get_time());
  trace.load_mw = grid_.get_feeder_load_mw(feeder);
  if ((is_trip && jammed_feeders_[feeder]) || !grid_.set_feeder_closed(feeder, !is_trip)) {
    return;
  }
  trace.has_operated = true;
  state_.open_feeders[feeder] = is_trip;
  world_.trace.open_feeders.set_value(world_.get_time(), state_.open_feeders);
  publish_points({Role::substation, world_.model.get_feeder_substation(feeder)},
                 std::array{PointId{PointKind::feeder, feeder}});
}

}  // namespace ras::sim::deterministic
