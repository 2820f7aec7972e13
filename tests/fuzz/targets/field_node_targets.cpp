// Feeds decoded messages, tables, samples and a stored journal to the detector and the substation,
// as if each had passed authentication.

#include <cmath>

#include "base/codec.hpp"
#include "base/errors.hpp"
#include "field/detector/detector.hpp"
#include "field/substation/substation.hpp"
#include "scheme/protocol/digest.hpp"
#include "scheme/protocol/table_image.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"
#include "tests/fuzz/targets/sample_data.hpp"

namespace ras::fuzz {
namespace {

/// The sample table under another ID and header.
struct TablePush {
  TableId id;
  TableHeader header;

  RAS_FIELDS(id, header)
};

struct NodeStep {
  std::uint16_t delay_ms = 0;
  /// Detectors 0 to 3, or otherwise the controller.
  std::uint8_t sender = UINT8_MAX;
  std::variant<Message, TablePush, std::vector<PointSample>> input;

  RAS_FIELDS(delay_ms, sender, input)
};

struct Script {
  /// The content of the substation's journal, without its checksum.
  Bytes journal;
  std::vector<NodeStep> steps;

  RAS_FIELDS(journal, steps)
};

const SchemeLayout layout{1, 4, 10, {0, 0, 1}};
constexpr Duration start_time = 9s;
constexpr ClockReading start_clocks{start_time, TimePoint(start_time)};
/// The header and a MAC: the least that the envelope adds.
constexpr std::size_t min_envelope_size = 6 + sizeof(Digest);
constexpr std::size_t max_node_step_count = 64;

TableImage make_image(const TablePush& push) {
  static const TableImage sample = make_table_image(make_sample_table());
  return {push.id, push.header, sample.common, sample.zones};
}

/// Acts as the daemon does.
class NodeDriver {
 public:
  NodeDriver(FieldNode& node, Authenticator& authenticator)
      : node_(node), authenticator_(authenticator) {}

  void run_step(const NodeStep& step) {
    constexpr int max_timers_per_instant = 100;
    const Duration end = now_ + std::chrono::milliseconds(step.delay_ms % 4096);
    for (int count = 0; node_.get_deadline() <= end; ++count) {
      count = node_.get_deadline() > now_ ? 0 : count;
      RAS_CHECK(count < max_timers_per_instant, "the deadline stays at {} us",
                node_.get_deadline().count());
      now_ = std::max(now_, node_.get_deadline());
      node_.handle_timer({now_, TimePoint(now_)});
      execute_actions();
    }
    now_ = end;
    sender_ = step.sender < layout.detector_count ? NodeId{Role::detector, step.sender} : NodeId{};
    std::visit([&](const auto& input) { deliver_input(input); }, step.input);
    execute_actions();
  }

 private:
  void deliver_input(const Message& message) {
    const auto* const notice = std::get_if<EventNotice>(&message);
    const auto* const relay = std::get_if<FragmentRelay>(&message);
    const auto* const fragment = relay ? &relay->fragment : std::get_if<TableFragment>(&message);
    if (encode(message).size() + min_envelope_size <= max_datagram_size &&
        (!fragment || has_valid_proof(*fragment)) &&
        (!notice || !node_.drop_if_redundant(*notice, now_))) {
      node_.handle_message({sender_, message}, now_);
    }
  }
  void deliver_input(const TablePush& push) {
    for (const TableFragment& fragment : split_into_fragments(make_image(push))) {
      node_.handle_message({{}, fragment}, now_);
    }
  }
  void deliver_input(const std::vector<PointSample>& samples) {
    if (samples.size() <= max_points_per_subscription) {
      node_.handle_samples(samples, {}, now_);
    }
    // Each sample also stands for a relay reading, whose relay and input its time selects.
    for (const PointSample& sample : samples) {
      const auto selector = static_cast<std::size_t>(sample.measured_at.time_since_epoch().count());
      const RelayReading reading{
          sample.point.index, static_cast<std::uint8_t>(selector % max_relay_count),
          all_relay_inputs.at(selector / max_relay_count % all_relay_inputs.size()),
          sample.is_valid && std::isfinite(sample.value) ? std::optional(sample.value)
                                                         : std::nullopt};
      node_.handle_relay_message({{&reading, 1}, 3s}, {}, now_);
    }
  }

  /// Sealing checks that each message fits in a datagram.
  void execute_actions() {
    const FieldActions actions = std::exchange(node_.get_actions(), {});
    for (const OutgoingMessage& outgoing : actions.messages) {
      authenticator_.seal(outgoing.destination, outgoing.message, datagram_);
    }
    for (const FileWrite& write : actions.writes) {
      node_.handle_write_result(write.file, true, now_);
    }
  }

  FieldNode& node_;
  Authenticator& authenticator_;
  Duration now_ = start_time;
  NodeId sender_;
  Bytes datagram_;
};

bool run_script(const Script& script, FieldNode& node, Authenticator& authenticator) {
  NodeDriver driver(node, authenticator);
  for (const NodeStep& step :
       std::span(script.steps).first(std::min(script.steps.size(), max_node_step_count))) {
    driver.run_step(step);
  }
  return true;
}

bool run_detector(ByteView input) {
  constexpr NodeId self{Role::detector, 1};
  static Authenticator authenticator(self, make_sample_keys(self));
  const auto script = decode<Script>(input);
  constexpr RelayInputSet all_inputs{{true, true, true, true, true}};
  Detector node(self, layout,
                {{{0}, {all_inputs}}, {{1, 2, 1, 0ms}, {all_inputs, all_inputs, all_inputs}}}, {},
                start_clocks);
  return script && run_script(*script, node, authenticator);
}

bool run_substation(ByteView input) {
  constexpr NodeId self{Role::substation, 0};
  static Authenticator authenticator(self, make_sample_keys(self));
  static const std::uint8_t journal_version = encode_journal({}).front();
  const auto script = decode<Script>(input);
  if (!script) {
    return false;
  }
  const std::vector<FeederConfig> feeders = {{0}, {1}, {2}, {7, UnderfrequencyStage{49, 100ms}}};
  SubstationNode node(self, layout, 0, feeders, make_image({}),
                      {add_checksum(journal_version, script->journal)}, start_clocks);
  return run_script(*script, node, authenticator);
}

std::vector<Bytes> make_script_seeds() {
  const auto make_push = [](Version version, const OperationCounts& covered) {
    const TableId id = make_sample_table_id(version);
    return TablePush{id, {TimePoint(2s * static_cast<int>(version)), covered}};
  };
  const std::vector<PointSample> samples = {
      {.point = {PointKind::contingency, 0}, .value = 100},
      {.point = {PointKind::contingency, 0}, .measured_at = TimePoint(Duration(max_relay_count))},
      {.point = {PointKind::contingency, 0}},
      {{PointKind::feeder, 0}, 0, false},
      {{PointKind::frequency, 0}, 48.5}};
  const Bytes journal = encode(JournalContent{{{2, 1}}, {{}}});
  const std::vector<Message> messages = make_sample_messages();
  std::vector<Bytes> seeds;
  seeds.reserve(messages.size());
  for (const Message& message : messages) {
    seeds.push_back(encode(Script{journal,
                                  {{.input = make_push(5, {})},
                                   {1500, 0, messages.front()},
                                   {.delay_ms = 10, .input = samples},
                                   {.delay_ms = 10, .input = message},
                                   {.delay_ms = 2500, .input = make_push(7, {{0, 1}, {1, 1}})},
                                   {.delay_ms = 1100, .input = message}}}));
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> list_field_node_targets() {
  return {{"detector", run_detector, make_script_seeds},
          {"substation", run_substation, make_script_seeds}};
}

}  // namespace ras::fuzz
