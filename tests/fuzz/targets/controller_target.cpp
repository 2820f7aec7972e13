// Feeds a controller whatever a detector or substation can send with its own key, and decodes what
// a controller stores.

#include "base/codec.hpp"
#include "tests/fuzz/targets/controller_driver.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"

namespace ras::fuzz {
namespace {

struct Step {
  std::uint16_t delay_ms = 0;
  NodeId sender;
  Message message;

  RAS_FIELDS(delay_ms, sender, message)
};

constexpr std::size_t max_step_count = 16;

bool run_controller(ByteView input) {
  const auto steps = decode<std::vector<Step>>(input);
  if (!steps || steps->size() > max_step_count) {
    return false;
  }
  ControllerDriver driver;
  for (const auto& [delay_ms, sender, message] : *steps) {
    driver.advance_time(std::chrono::milliseconds(delay_ms % 1024));
    driver.deliver_message({sender.role == Role::detector ? Role::detector : Role::substation,
                            sender.index % sample_node_count},
                           message);
  }
  driver.finish_run();
  return !driver.get_view()->history->events.empty();
}

std::vector<Bytes> make_controller_seeds() {
  std::vector<Step> event_steps;
  for (const auto& [sender, message] : ControllerDriver().make_event_messages()) {
    event_steps.push_back({10, sender, message});
  }
  std::vector<Bytes> seeds;
  for (const Message& message : make_sample_messages()) {
    std::vector<Step> steps = event_steps;
    steps.push_back({10, event_steps.back().sender, message});
    steps.push_back({10, event_steps.front().sender, message});
    seeds.push_back(encode(steps));
  }
  return seeds;
}

/// Nothing is applied: the state machine assumes that a leader's commands are correct.
bool run_stored_state(ByteView input) {
  if (!decode_snapshot(input)) {
    decode_log_command(input);
  }
  return true;
}

std::vector<Bytes> make_stored_state_seeds() {
  ControllerDriver driver;
  for (const auto& [sender, message] : driver.make_event_messages()) {
    driver.deliver_message(sender, message);
  }
  driver.finish_run();
  const OperatorRequest request{"id", {"user"}, ShedManually{1}};
  driver.execute_request(request);
  const SnapshotContent content = driver.take_snapshot();
  const StoredEvent& event = *content.history.events.at(0);
  return {encode_snapshot(content),
          encode_log_command(CommitTable{*content.history.default_table}),
          encode_log_command(RecordTrips{{event.record}, event.trips}),
          encode_log_command(CommitMakeup{.order = {.feeders = {1}, .event = event.record}}),
          encode_log_command(RecordClosedFeeders{{{1, sample_time}}}),
          encode_log_command(CommitOperatorRequest{request})};
}

}  // namespace

std::vector<FuzzTarget> list_controller_targets() {
  return {{"controller", run_controller, make_controller_seeds},
          {"stored_state", run_stored_state, make_stored_state_seeds}};
}

}  // namespace ras::fuzz
