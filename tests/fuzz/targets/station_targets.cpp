// What arrives from equipment and from the control centre: GOOSE and IEC 60870-5-104.

#include "controller/ems/master_session.hpp"
#include "controller/iec104/outstation_session.hpp"
#include "net/goose/command_data_set.hpp"
#include "net/goose/ethernet_frame.hpp"
#include "net/goose/routable_session.hpp"
#include "net/goose/subscriber.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"
#include "tests/goose/goose_fixtures.hpp"

namespace ras::fuzz {
namespace {

const Bytes hmac_key(32, 7);

bool run_goose(ByteView input) {
  std::vector<goose::Pdu> pdus;
  goose::RoutableSession({}, 0).decode_datagram(input, pdus);
  goose::RoutableSession(hmac_key, 1).decode_datagram(input, pdus);
  if (const auto pdu = goose::decode_ethernet_frame(input)) {
    pdus.push_back(*pdu);
  }
  goose::Subscriber subscriber(goose::make_relay_subscription(), goose::start_time);
  std::vector<goose::Member> members;
  for (const goose::Pdu& pdu : pdus) {
    subscriber.handle_message(pdu, goose::start_time, members);
    subscriber.handle_timer(goose::start_time + 1s);
    if (goose::decode_members(pdu.data, members) && members.size() >= goose::members_per_command) {
      read_command_members(0, std::span(members).first<goose::members_per_command>());
    }
  }
  return !pdus.empty();
}

std::vector<Bytes> make_goose_seeds() {
  std::vector<goose::Member> command;
  append_command_members(BreakerCommand{.event = EventId{1, 2}}, false, command);
  std::vector<Bytes> seeds;
  for (const auto& members : {goose::make_relay_members(250), command}) {
    goose::Publisher publisher(goose::make_relay_block(), members.size(), {4ms, 1s});
    publisher.set_state(members, goose::start_time);
    const goose::Pdu pdu = publisher.emit_message(goose::start_time);
    goose::RoutableSession(hmac_key, 1).encode_datagram(pdu, seeds.emplace_back());
    encode_ethernet_frame(pdu, {.vlan_id = 5}, {}, seeds.emplace_back());
  }
  return seeds;
}

/// The input is a series of steps: a control byte, a length, and that many bytes of the stream. The
/// control byte's low bits are seconds to wait, and its top bit changes every point.
bool run_iec104(ByteView input) {
  constexpr iec104::ObjectAddress point_count = 100;
  iec104::ProcessImage image(4 * point_count);
  bool state = false;
  const auto change_points = [&] {
    state = !state;
    std::vector<iec104::Point> points;
    for (iec104::ObjectAddress address = 0; address < point_count; address += 2) {
      points.push_back({address, state});
      points.push_back({address + 1, state ? 1.0F : 0.0F});
    }
    image.update_points(points);
  };
  change_points();
  Duration now{};
  iec104::OutstationSession session(image, {}, 1, 0, now);
  for (goose::ByteReader reader(input);
       !reader.get_remaining().empty() && !session.get_close_reason();) {
    const std::uint8_t control = reader.read_byte();
    now += std::chrono::seconds(control & 0x1FU);
    if (control >= 0x80) {
      change_points();
    }
    session.receive_bytes(reader.read_bytes(reader.read_byte()), now);
    session.poll_output(now);
  }
  return !session.get_close_reason();
}

std::vector<Bytes> make_iec104_seeds() {
  return {{0,    6,  0x68, 4,  0x07, 0, 0,  0,                                   // STARTDT
           1,    16, 0x68, 14, 0,    0, 0,  0, 100, 1, 6, 0, 1, 0, 0, 0, 0, 20,  // Interrogation
           0x81, 6,  0x68, 4,  0x01, 0, 24, 0,                                   // Acknowledgement
           0,    6,  0x68, 4,  0x43, 0, 0,  0,                                   // TESTFR
           0,    6,  0x68, 4,  0x13, 0, 0,  0}};                                 // STOPDT
}

bool run_ems(ByteView input) {
  const ems::Config config{.points = {{{}, 1, 1, 2}}, .time_tag_zone = ems::TimeTagZone::local};
  ems::MasterSession session(config, {});
  session.start_transfer({});
  session.receive_bytes(input, {}, {});
  session.poll_output({});
  return !session.get_values().list_samples().empty();
}

std::vector<Bytes> make_ems_seeds() {
  return {{0x68, 4,  0x0B, 0, 0, 0,                                       // STARTDT
           0x68, 16, 0,    0, 0, 0, 11, 1, 3, 0, 1, 0, 1, 0, 0, 5, 0, 0,  // Measurement
           0x68, 21, 2,    0, 0, 0, 31, 1, 3, 0, 1, 0, 2, 0, 0, 2, 0, 0, 0, 0, 1, 1, 27}};
}

}  // namespace

std::vector<FuzzTarget> list_station_targets() {
  return {{"goose", run_goose, make_goose_seeds},
          {"iec104", run_iec104, make_iec104_seeds},
          {"ems", run_ems, make_ems_seeds}};
}

}  // namespace ras::fuzz
