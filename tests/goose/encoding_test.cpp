#include <gmock/gmock.h>

#include "net/goose/command_data_set.hpp"
#include "net/goose/ethernet_frame.hpp"
#include "net/goose/routable_session.hpp"
#include "tests/goose/goose_fixtures.hpp"

namespace ras::goose {
namespace {

using testing::ElementsAre;

class FramingTest : public testing::Test {
 protected:
  FramingTest() {
    publisher.set_state(make_relay_members(250), start_time);
    pdu = publisher.emit_message(start_time);
  }

  Publisher publisher{make_relay_block(), 5, {4ms, 1s}};
  Pdu pdu;
  Bytes packet;
  std::vector<Pdu> decoded;
  const Bytes key = Bytes(32, 0x5A);
};

TEST(DataSet, EncodesEachTypeAsTheStandardSpecifies) {
  const std::vector<Member> members = {
      true,         std::int64_t{-129},   std::uint64_t{128}, 1.0, position_closed,
      quality_test, TimePoint(1s + 500ms)};
  Bytes bytes;
  encode_members(members, bytes);
  EXPECT_EQ(bytes, (Bytes{0x83, 1, 0xFF,                    //
                          0x85, 2, 0xFF, 0x7F,              //
                          0x86, 2, 0x00, 0x80,              //
                          0x87, 5, 8,    0x3F, 0x80, 0, 0,  //
                          0x84, 2, 6,    0x80,              //
                          0x84, 3, 3,    0x00, 0x10,        //
                          0x91, 8, 0,    0,    0,    1, 0x80, 0, 0, 0x0A}));
  std::vector<Member> decoded;
  EXPECT_EQ(decode_members(bytes, decoded), members.size());
  EXPECT_EQ(decoded, members);
}

TEST(DataSet, KeepsEveryMicrosecondOfATime) {
  Bytes bytes;
  for (TimePoint time = start_time; time < start_time + 1s; time += 1us) {
    bytes.clear();
    append_utc_time(bytes, 0x91, time);
    ASSERT_EQ(decode_utc_time(ByteView(bytes).subspan(2)), time);
  }
}

TEST(DataSet, FlattensStructuresAndSkipsStrings) {
  const Bytes bytes = {0xA2, 8, 0x83, 1, 0, 0xA2, 3, 0x85, 1, 9, 0x8A, 2, 'o', 'k'};
  std::vector<Member> members;
  EXPECT_EQ(decode_members(bytes, members), 2);
  EXPECT_THAT(members, ElementsAre(Member(false), Member(std::int64_t{9}), Member()));
}

TEST(DataSet, RefusesExcessiveNestingAndSize) {
  Bytes nested;
  for (int depth = 0; depth < 9; ++depth) {
    nested.insert(nested.begin(), {0xA2, static_cast<std::uint8_t>(nested.size())});
  }
  std::vector<Member> members;
  EXPECT_FALSE(decode_members(nested, members));
  Bytes oversized;
  encode_members(std::vector<Member>(max_member_count + 1, true), oversized);
  EXPECT_FALSE(decode_members(oversized, members));
}

TEST(Ber, AcceptsAnUnsignedValueWithoutItsLeadingZero) {
  EXPECT_EQ(decode_ber_unsigned(Bytes{0xFF, 0xFF, 0xFF, 0xFF}), UINT32_MAX);
  EXPECT_EQ(decode_ber_unsigned(Bytes{0x00, 0xFF, 0xFF, 0xFF, 0xFF}), UINT32_MAX);
}

TEST(Ber, RoundTripsEachFormOfLength) {
  for (const std::size_t size : {0, 127, 128, 255, 256, 1400}) {
    Bytes bytes;
    append_ber_element(bytes, 0x89, Bytes(size, 7));
    ByteReader reader(bytes);
    EXPECT_EQ(read_ber_element(reader).value().content.size(), size);
    EXPECT_TRUE(reader.get_remaining().empty());
  }
}

TEST(CommandDataSet, CarriesEveryFieldOfACommand) {
  const BreakerCommand command{12,          BreakerAction::trip, EventId{0, 3, true},
                               1ULL << 40U, TripCause::makeup,   start_time};
  std::vector<Member> members;
  append_command_members(command, true, members);
  append_command_members(std::nullopt, false, members);
  const auto decoded = read_command_members(12, std::span(members).first<members_per_command>());
  ASSERT_TRUE(decoded);
  EXPECT_EQ(
      std::tie(decoded->action, decoded->event, decoded->version, decoded->cause,
               decoded->expires_at),
      std::tie(command.action, command.event, command.version, command.cause, command.expires_at));
  EXPECT_FALSE(read_command_members(13, std::span(members).last<members_per_command>()));
}

TEST_F(FramingTest, EthernetFrameRoundTripsWithAndWithoutAVlanTag) {
  for (const auto vlan_id : {std::optional<std::uint16_t>(), std::optional<std::uint16_t>(5)}) {
    encode_ethernet_frame(pdu, {.vlan_id = vlan_id}, {}, packet);
    EXPECT_EQ(packet[12], vlan_id ? 0x81 : 0x88);
    packet.resize(packet.size() + 6);
    const auto received = decode_ethernet_frame(packet);
    ASSERT_TRUE(received);
    EXPECT_EQ(received->app_id, 0x8001);
    EXPECT_EQ(received->reference, pdu.reference);
    EXPECT_EQ(received->revision, 3);
    EXPECT_EQ(received->time_to_live, 3s);
    EXPECT_THAT(Bytes(received->data.begin(), received->data.end()),
                testing::ElementsAreArray(pdu.data));
  }
}

TEST_F(FramingTest, TheFramesSimulatedBitAloneMarksAMessage) {
  encode_ethernet_frame(pdu, {}, {}, packet);
  packet[18] |= 0x80U;
  EXPECT_TRUE(decode_ethernet_frame(packet).value().is_simulated);
}

TEST_F(FramingTest, EveryTruncationIsRefused) {
  encode_ethernet_frame(pdu, {}, {}, packet);
  for (std::size_t size = 0; size < packet.size(); ++size) {
    EXPECT_FALSE(decode_ethernet_frame(ByteView(packet).first(size))) << size;
  }
  RoutableSession session({}, 0);
  session.encode_datagram(pdu, packet);
  for (std::size_t size = 0; size < packet.size(); ++size) {
    EXPECT_EQ(session.decode_datagram(ByteView(packet).first(size), decoded),
              StationDrop::malformed);
  }
  EXPECT_TRUE(decoded.empty());
}

TEST_F(FramingTest, ASignedDatagramIsRefusedAfterAnyBitFlip) {
  RoutableSession session(key, 9);
  session.encode_datagram(pdu, packet);
  for (std::size_t bit = 0; bit < 8 * packet.size(); ++bit) {
    Bytes corrupt = packet;
    corrupt[bit / 8] ^= 1U << (bit % 8);
    EXPECT_TRUE(session.decode_datagram(corrupt, decoded)) << bit;
  }
  EXPECT_FALSE(session.decode_datagram(packet, decoded));
  ASSERT_EQ(decoded.size(), 1);
  EXPECT_EQ(decoded[0].app_id, 0x8001);
}

TEST_F(FramingTest, MessagesShareADatagramUpToTheLimit) {
  RoutableSession session(key, 9);
  for (std::size_t count = 1; count <= max_pdus_per_datagram + 1; ++count) {
    pdu.sequence_number = count;
    session.append_message(pdu, packet);
    Bytes finished = packet;
    session.finish_datagram(finished);
    decoded.clear();
    session.decode_datagram(finished, decoded);
    ASSERT_EQ(decoded.size(), count <= max_pdus_per_datagram ? count : 0);
    EXPECT_TRUE(decoded.empty() || decoded.back().sequence_number == count);
  }
}

TEST_F(FramingTest, AReceiverWithAKeyRefusesUnsignedAndWronglyKeyedDatagrams) {
  const RoutableSession receiver(key, 9);
  for (RoutableSession sender :
       {RoutableSession({}, 9), RoutableSession(Bytes(32, 1), 9), RoutableSession(key, 8)}) {
    sender.encode_datagram(pdu, packet);
    EXPECT_EQ(receiver.decode_datagram(packet, decoded), StationDrop::bad_authenticator);
  }
}

}  // namespace
}  // namespace ras::goose
