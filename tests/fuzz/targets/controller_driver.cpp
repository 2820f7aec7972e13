#include "tests/fuzz/targets/controller_driver.hpp"

#include "arming/local_default/compute_default.hpp"
#include "base/codec.hpp"
#include "base/errors.hpp"
#include "controller/commands/command_parameters.hpp"
#include "grid/measurement_points.hpp"

namespace ras::fuzz {
namespace {

constexpr Duration telemetry_interval = 500ms;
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

}  // namespace

ControllerDriver::ControllerDriver()
    : grid_(get_sample_grid(), {}, TimePoint(now_)),
      controller_(make_setup(), {}, now_, TimePoint(now_)) {
  advance_time(sample_time - TimePoint(now_));
}

void ControllerDriver::deliver_message(NodeId sender, const Message& message) {
  if (encode(message).size() + max_envelope_size > max_datagram_size) {
    return;
  }
  get_authenticator(sender).seal(Destination::to_node({}), message, datagram_);
  const auto opened = get_authenticator({}).open(datagram_);
  if (const auto* const received = std::get_if<ReceivedMessage>(&opened)) {
    controller_.handle_message(*received, 0, now_);
    execute_output();
  }
}

void ControllerDriver::advance_time(Duration duration) {
  for (const Duration end = now_ + duration; now_ < end;) {
    now_ = std::clamp(controller_.get_deadline(), now_ + 1ms, std::max(end, now_ + 1ms));
    if (now_ >= telemetry_at_) {
      telemetry_at_ = now_ + telemetry_interval;
      send_telemetry();
    }
    execute_output();
  }
  view_ = controller_.take_view(now_);
}

std::vector<ReceivedMessage> ControllerDriver::make_event_messages() const {
  const GridModel& grid = get_sample_grid();
  const NodeId detector{Role::detector, 2 * grid.contingencies[0].detector_site};
  const NodeId substation{Role::substation, grid.get_feeder_substation(0)};
  const TablePointer table = view_->history->find_active_table(sample_time);
  const EventRecord event{{0, 1}, sample_time, table->image.id};
  const TripRecord trip{
      .event = event.id, .version = event.table.version, .commanded_at = sample_time};
  return {{detector, EventNotice{event}},
          {detector, Confirmation{{event}, {}, sample_time}},
          {substation, Confirmation{{event}, {trip}, sample_time}}};
}

CommandResult ControllerDriver::execute_request(OperatorRequest request) {
  const Duration deadline = now_ + CommandParameters::request_timeout + 1s;
  controller_.submit_request(std::move(request), now_);
  for (answer_.reset(); !answer_; advance_time(50ms)) {
    RAS_CHECK(now_ < deadline, "a request has no answer at {} us", now_.count());
  }
  return *answer_;
}

void ControllerDriver::send_telemetry() {
  static const auto points = list_substation_points(get_sample_grid());
  grid_.advance_to(TimePoint(now_));
  for (SubstationId substation = 0; substation < points.size(); ++substation) {
    std::vector<PointSample> samples;
    std::ranges::transform(points[substation], std::back_inserter(samples),
                           [&](PointId point) { return grid_.measure_point(point); });
    controller_.handle_samples({Role::substation, substation}, samples, now_);
  }
}

void ControllerDriver::execute_output() {
  ControllerOutput output = controller_.take_output(now_);
  feed_.publish(std::move(output.feed), TimePoint(now_));
  // Sealing checks that each message fits in a datagram.
  for (const OutgoingMessage& outgoing : output.messages) {
    get_authenticator({}).seal(outgoing.destination, outgoing.message, datagram_);
    // A controller computes no table until the field has confirmed its time.
    if (const auto* const request = std::get_if<Heartbeat>(&outgoing.message);
        request != nullptr && request->time_request &&
        outgoing.destination.kind == Destination::Kind::node) {
      const TimeReply reply{*request->time_request, TimePoint(now_), 0us, true};
      controller_.handle_message({outgoing.destination.node, reply}, 0, now_);
    }
  }
  for (const Computation& computation : output.computations) {
    controller_.handle_computation_result(computation.run(1), now_);
  }
  if (output.write) {
    controller_.handle_write_result(true, now_);
  }
  if (!output.answers.empty()) {
    answer_ = output.answers.back().result;
  }
}

}  // namespace ras::fuzz
