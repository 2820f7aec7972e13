// Feeds a controller whatever a detector or substation can send with its own key.

#include "arming/compute_table.hpp"
#include "common/codec.hpp"
#include "controller/controller.hpp"
#include "grid/measurement_points.hpp"
#include "sim/physics/grid_simulation.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"
#include "tests/fuzz/targets/sample_data.hpp"

namespace ras::fuzz {
namespace {

struct Step {
  std::uint16_t delay_ms = 0;
  NodeId sender;
  Message message;

  RAS_FIELDS(delay_ms, sender, message)
};

/// The controller's first version is active at sample_time.
constexpr Duration start_time = 6s;
constexpr Duration telemetry_interval = 500ms;
constexpr std::size_t max_step_count = 16;
constexpr std::size_t max_envelope_size = 6 + sizeof(Signature);

Authenticator& get_authenticator(NodeId node) {
  static std::map<NodeId, Authenticator> authenticators;
  if (!authenticators.contains(node)) {
    authenticators.emplace(node, Authenticator(node, make_sample_keys(node)));
  }
  return authenticators.at(node);
}

ControllerSetup make_setup() {
  static const auto model = std::make_shared<const GridModel>(get_sample_grid());
  static const Settings settings = make_default_settings(*model);
  static const auto default_table = std::make_shared<const StoredTable>(
      make_stored_table(compute_default_table(*model, settings), {}, {}, 0));
  return {.consensus = {.seed = 1},
          .model = model,
          .initial_settings = settings,
          .provisioned_default = default_table,
          .sign_fragments = [](std::span<TableFragment> /*fragments*/) {}};
}

/// A scheme of one controller with healthy telemetry. Acts as the daemon does.
class ControllerDriver {
 public:
  ControllerDriver() { advance_time(sample_time.time_since_epoch() - start_time); }

  void run_step(const Step& step) {
    advance_time(std::chrono::milliseconds(step.delay_ms % 1024));
    const NodeId sender{step.sender.role == Role::detector ? Role::detector : Role::substation,
                        step.sender.index % sample_node_count};
    if (encode(step.message).size() + max_envelope_size > max_datagram_size) {
      return;
    }
    get_authenticator(sender).seal(Destination::to_node({}), step.message, datagram_);
    const auto opened = get_authenticator({}).open(datagram_);
    if (const auto* const received = std::get_if<ReceivedMessage>(&opened)) {
      controller_.handle_message(*received, 0, now_);
      execute_output();
    }
  }

  void advance_time(Duration duration) {
    for (const Duration end = now_ + duration; now_ < end;) {
      now_ = std::clamp(controller_.get_deadline(), now_ + 1ms, std::max(end, now_ + 1ms));
      if (now_ >= telemetry_at_) {
        telemetry_at_ = now_ + telemetry_interval;
        send_telemetry();
      }
      execute_output();
    }
  }

  std::shared_ptr<const ControllerView> take_view() { return controller_.take_view(now_); }

 private:
  void send_telemetry() {
    static const auto points = list_substation_points(get_sample_grid());
    grid_.advance_to(TimePoint(now_));
    for (SubstationId substation = 0; substation < points.size(); ++substation) {
      std::vector<PointSample> samples;
      std::ranges::transform(points[substation], std::back_inserter(samples),
                             [&](PointId point) { return grid_.measure_point(point); });
      controller_.handle_samples({Role::substation, substation}, samples, now_);
    }
  }

  /// Sealing checks that each message fits in a datagram.
  void execute_output() {
    const ControllerOutput output = controller_.take_output(now_);
    for (const OutgoingMessage& outgoing : output.messages) {
      get_authenticator({}).seal(outgoing.destination, outgoing.message, datagram_);
    }
    for (const Computation& computation : output.computations) {
      controller_.handle_computation_result(computation.run(1), now_);
    }
    if (output.write) {
      controller_.handle_write_result(true, now_);
    }
  }

  Duration now_ = start_time;
  Duration telemetry_at_{};
  sim::GridSimulation grid_{get_sample_grid(), {}, TimePoint(now_)};
  Controller controller_{make_setup(), {}, now_, TimePoint(now_)};
  Bytes datagram_;
};

bool run_controller(ByteView input) {
  const auto steps = decode<std::vector<Step>>(input);
  if (!steps || steps->size() > max_step_count) {
    return false;
  }
  ControllerDriver driver;
  for (const Step& step : *steps) {
    driver.run_step(step);
  }
  // Long enough for a make-up, and for a table from whatever was received.
  driver.advance_time(2500ms);
  return !driver.take_view()->history->events.empty();
}

std::vector<Bytes> make_controller_seeds() {
  const GridModel& grid = get_sample_grid();
  const NodeId detector{Role::detector, 2 * grid.contingencies[0].detector_site};
  const NodeId substation{Role::substation, grid.get_feeder_substation(0)};
  const TablePointer table =
      ControllerDriver().take_view()->history->find_active_table(sample_time);
  const EventRecord event{{0, 1}, sample_time, table->image.id, table->image.header.covered_until};
  const TripRecord trip{
      .event = event.id, .version = event.pin.version, .commanded_at = sample_time};
  std::vector<Bytes> seeds;
  for (const Message& message : make_sample_messages()) {
    seeds.push_back(encode(std::vector<Step>{{10, detector, EventNotice{event}},
                                             {10, detector, Confirmation{{event}}},
                                             {10, substation, Confirmation{{event}, {trip}}},
                                             {10, substation, message},
                                             {10, detector, message}}));
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> list_controller_targets() {
  return {{"controller", run_controller, make_controller_seeds}};
}

}  // namespace ras::fuzz
