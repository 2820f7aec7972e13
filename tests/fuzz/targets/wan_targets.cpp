// The WAN's decoders. Where a signature, checksum or compression would stop every mutation, the
// target also applies it to the input, so that the decoder behind it is reached.

#include "admin/client/event_stream_parser.hpp"
#include "arming/types/table_details.hpp"
#include "base/codec.hpp"
#include "base/errors.hpp"
#include "controller/types/peer_message.hpp"
#include "field/substation/default_engine.hpp"
#include "field/table_store.hpp"
#include "raft/link.hpp"
#include "scheme/protocol/digest.hpp"
#include "scheme/protocol/frame.hpp"
#include "scheme/protocol/table_fragments.hpp"
#include "scheme/protocol/table_image.hpp"
#include "scheme/table/compression.hpp"
#include "scheme/table/default_codec.hpp"
#include "scheme/table/entry.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"
#include "tests/fuzz/targets/sample_data.hpp"

namespace ras::fuzz {
namespace {

constexpr NodeId detector{Role::detector, 0};
constexpr NodeId substation{Role::substation, 0};

/// decode_body reuses its parser and its output, so one datagram must not affect the next. It is
/// called directly, since mutation cannot pass an authenticator.
void check_body_decoder(ByteView datagram) {
  static Message reused;
  const auto frame = split_frame(datagram, Role::substation);
  if (!frame) {
    return;
  }
  const auto expected = decode<Message>(frame->get_body());
  const bool is_valid = expected && expected->index() == frame->type;
  // A body with origins has three elements, and so is no encoded Message.
  const bool has_origins = !frame->get_body().empty() && frame->get_body()[0] == 0x93;
  const bool is_decoded = decode_body(*frame, reused);
  RAS_CHECK(has_origins || is_decoded == is_valid, "is_valid is {}", is_valid);
  Message fresh;
  RAS_CHECK(!is_decoded || (decode_body(*frame, fresh) && encode(fresh) == encode(reused)),
            "a message of type {} depends on the previous one", frame->type);
}

bool run_envelope(ByteView input) {
  check_body_decoder(input);
  static Authenticator controller_side({}, make_sample_keys({}));
  static Authenticator substation_side(substation, make_sample_keys(substation));
  Message buffer;
  peek_event_notice(input, buffer);
  const bool is_accepted = std::holds_alternative<ReceivedMessage>(controller_side.open(input));
  return std::holds_alternative<ReceivedMessage>(substation_side.open(input)) || is_accepted;
}

std::vector<Bytes> make_envelope_seeds() {
  Authenticator controller_side({}, make_sample_keys({}));
  Authenticator substation_side(substation, make_sample_keys(substation));
  Authenticator detector_side(detector, make_sample_keys(detector));
  std::vector<TableFragment> fragments =
      split_into_fragments(make_table_image(make_sample_table()));
  controller_side.sign_fragments(fragments);
  std::vector<Message> messages = make_sample_messages();
  messages.insert(messages.end(), fragments.begin(), fragments.end());
  messages.emplace_back(FragmentRelay{fragments.front(), 1, Role::substation, {{0, 2}}});
  std::vector<Bytes> seeds;
  for (const Message& message : messages) {
    const bool is_report =
        std::holds_alternative<Telemetry>(message) || std::holds_alternative<Confirmation>(message);
    const NodeId recipient = is_report || std::holds_alternative<PeerPacket>(message) ||
                                     std::holds_alternative<Endorsement>(message)
                                 ? NodeId{}
                                 : substation;
    Authenticator& other_side = std::holds_alternative<DetectorTimeReply>(message) ||
                                        std::holds_alternative<RosterPoll>(message) ||
                                        std::holds_alternative<RosterReply>(message) ||
                                        std::holds_alternative<LossHistory>(message)
                                    ? detector_side
                                    : controller_side;
    (is_report ? substation_side : other_side)
        .seal(Destination::to_node(recipient), message, seeds.emplace_back());
  }
  return seeds;
}

/// The uncompressed common section, zone section and details.
using TableInput = std::array<Bytes, 3>;

bool run_table(ByteView input) {
  decode_common_section(input);
  const auto sections = decode<TableInput>(input);
  if (!sections) {
    return false;
  }
  const auto& [common, zone, details] = *sections;
  const bool has_details = decode_table_details(compress_bytes(details)).has_value();
  TableImage image;
  image.common = compress_bytes(common);
  image.zones.push_back(compress_bytes(zone));
  if (const auto packed = decode_arming_table(image, ListForm::packed)) {
    get_entry(*packed, std::vector<ContingencyId>{2, 0, 1, 9});
  }
  const auto table = decode_arming_table(image);
  if (table) {
    get_entry(*table, std::vector<ContingencyId>{2, 0, 1, 9});
    get_test_entry(*table, 0);
  }
  return table && has_details;
}

std::vector<Bytes> make_table_seeds() {
  const auto expand = [](ByteView frame) { return decompress_bytes(frame, 1 << 20).value(); };
  const TableImage image = make_table_image(make_sample_table());
  const TableDetails details{
      .feeder_kw = {1, 2}, .contingencies = {{1, 2}}, .alarms = {{{}, 1, "text"}}};
  return {encode(TableInput{expand(image.common), expand(image.zones[0]),
                            expand(encode_table_details(details))})};
}

/// The input is a stored local default, without its checksum.
bool run_table_file(ByteView input) {
  static const std::uint8_t format_version = encode_table_image({}).front();
  const auto image = decode_table_image(add_checksum(format_version, input));
  const BreakerBank breakers(std::array{FeederConfig{0}, FeederConfig{1}});
  DefaultEngine engine(0, 0, breakers);
  if (!image || !engine.adopt(*image)) {
    return false;
  }
  for (const ContingencyId contingency : {0, 1, 9}) {
    engine.select_feeders({{contingency, 1}}, {});
  }
  return true;
}

std::vector<Bytes> make_table_file_seeds() {
  DefaultCommon common{.feeder_count = 2, .zone_count = 1, .stack_kw = 900};
  common.contingencies = {{.loss_permille = 1000, .light_power_kw = 500, .peak_power_kw = 800}};
  TableImage image;
  image.common = encode_default_common(common);
  image.zones = {encode_default_zone({0, {{0, 0, 900, 500, {{0, 600}, {1, 700}}, {{0, {5, 9}}}}}})};
  return {encode(image), encode(make_table_image(make_sample_table()))};
}

constexpr std::uint64_t link_incarnation = 1000;

/// Answers a packet as the link under test, and returns its packets.
std::vector<raft::PeerBytes> step_link(raft::Link& link, ByteView packet, Duration now,
                                       bool& is_valid) {
  const raft::LinkInput input = link.handle_packet(packet, now);
  is_valid &= !input.is_malformed;
  const auto& [segments, peer_messages] = input.messages;
  for (const Bytes& segment : segments) {
    is_valid &= decode<raft::LogSegment>(segment).has_value();
  }
  for (const Bytes& message : peer_messages) {
    is_valid &= decode_peer_message(message).has_value();
    link.get_stream(raft::Channel::host).push_message(message);
  }
  std::vector<raft::PeerBytes> packets;
  link.set_status({}, 100ms, now);
  link.take_packets(now, packets);
  return packets;
}

/// The input is a list of packets from one peer. The consensus core is not behind the link: it
/// assumes that authenticated peers are correct, and the deterministic simulation tests it.
bool run_raft_link(ByteView input) {
  const auto packets = decode<std::vector<Bytes>>(input);
  raft::Link link(1, link_incarnation);
  bool is_valid = packets.has_value();
  Duration now{};
  for (const Bytes& packet : packets.value_or(std::vector<Bytes>{})) {
    step_link(link, packet, now += 5ms, is_valid);
  }
  return is_valid;
}

std::vector<Bytes> make_raft_link_seeds() {
  raft::Link link(1, link_incarnation);
  raft::Link peer(0, 2 * link_incarnation);
  std::vector<Bytes> recorded;
  bool is_valid = true;
  for (int round = 0; round < 12; ++round) {
    const Duration now = 5ms * static_cast<int>(recorded.size() + round);
    if (round == 6) {
      peer.get_stream(raft::Channel::log)
          .push_message(encode(raft::LogSegment{.entries = {{1, Bytes(1200, 1)}}}));
      for (const PeerMessage& message : std::initializer_list<PeerMessage>{
               OperatorRequest{}, RequestAnswer{}, RecordTrips{}, CoverageReport{}, TripRelay{}}) {
        peer.get_stream(raft::Channel::host).push_message(encode_peer_message(message));
      }
    }
    std::vector<raft::PeerBytes> packets;
    peer.set_status({.term = static_cast<raft::Term>(round)}, 100ms, now);
    peer.take_packets(now, packets);
    for (const raft::PeerBytes& packet : packets) {
      recorded.push_back(packet.bytes);
      for (const raft::PeerBytes& reply : step_link(link, packet.bytes, now, is_valid)) {
        peer.handle_packet(reply.bytes, now);
      }
    }
  }
  return {encode(recorded)};
}

bool run_event_stream(ByteView input) {
  const std::string text(input.begin(), input.end());
  EventStreamParser parser;
  const std::size_t count = parser.parse(text.substr(0, text.size() / 2)).size();
  return count + parser.parse(text.substr(text.size() / 2)).size() > 0;
}

std::vector<Bytes> make_event_stream_seeds() {
  constexpr std::string_view text = ": comment\nid: 1-2\nevent: report\ndata: [1,\ndata: 2]\n\n";
  return {Bytes(text.begin(), text.end())};
}

}  // namespace

std::vector<FuzzTarget> list_wan_targets() {
  return {{"envelope", run_envelope, make_envelope_seeds},
          {"table", run_table, make_table_seeds},
          {"table_file", run_table_file, make_table_file_seeds},
          {"raft_link", run_raft_link, make_raft_link_seeds},
          {"event_stream", run_event_stream, make_event_stream_seeds}};
}

}  // namespace ras::fuzz
