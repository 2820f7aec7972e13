// The wire contract with the previous release: each reads every message type of the other.

#include <gtest/gtest.h>

#include <fstream>

#include "base/codec.hpp"
#include "base/hex.hpp"
#include "scheme/protocol/frame.hpp"
#include "scheme/protocol/table_fragments.hpp"
#include "tests/protocol/sample_messages.hpp"

namespace ras {
namespace {

std::vector<Bytes> read_released_datagrams() {
  std::ifstream file(RAS_RELEASED_DATAGRAMS_PATH);
  std::vector<Bytes> datagrams;
  for (std::string line; std::getline(file, line);) {
    datagrams.push_back(parse_hex(line).value());
  }
  return datagrams;
}

/// Whether a decoder that ignores trailing members reads released from current.
bool has_released_members(const msgpack::object& released, const msgpack::object& current) {
  if (released.type != msgpack::type::ARRAY || current.type != msgpack::type::ARRAY) {
    return released == current;
  }
  const std::span members(released.via.array.ptr, released.via.array.size);
  return members.size() <= current.via.array.size &&
         std::equal(members.begin(), members.end(), current.via.array.ptr, has_released_members);
}

TEST(PreviousRelease, EachOfItsMessagesIsDecodedWhole) {
  const std::vector<Bytes> datagrams = read_released_datagrams();
  std::vector<Message> messages = make_previous_release_messages();
  ASSERT_EQ(datagrams.size(), messages.size());
  for (std::size_t type = 0; type < messages.size(); ++type) {
    if (auto* const heartbeat = std::get_if<Heartbeat>(&messages[type])) {
      heartbeat->supported_format_level = FormatLevel::level_0;
    }
    constexpr std::array<std::size_t, 3> tag_sizes = {sizeof(Signature), sizeof(Digest), 0};
    Bytes datagram = datagrams[type];
    datagram.resize(datagram.size() +
                    tag_sizes.at(static_cast<std::size_t>(get_type_policy(type).scheme)));
    const auto frame = split_frame(datagram, Role::substation);
    Message decoded;
    ASSERT_TRUE(frame && decode_body(*frame, decoded)) << "type " << type;
    EXPECT_EQ(encode(decoded), encode(messages[type])) << "type " << type;
  }
}

TEST(PreviousRelease, FindsItsMembersInEachMessageOfThisRelease) {
  const std::vector<Bytes> datagrams = read_released_datagrams();
  const std::vector<Message> messages = make_previous_release_messages();
  ASSERT_EQ(datagrams.size(), messages.size());
  const auto unpack_body = [](const Bytes& datagram) {
    const ByteView body = Frame{.content = datagram}.get_body();
    return msgpack::unpack(reinterpret_cast<const char*>(body.data()), body.size());
  };
  for (std::size_t type = 0; type < messages.size(); ++type) {
    Bytes datagram;
    encode_frame_content(messages[type], 1, {Role::detector, 2}, datagram);
    EXPECT_EQ(to_hex(ByteView(datagram).first(6)), to_hex(ByteView(datagrams[type]).first(6)));
    EXPECT_TRUE(has_released_members(*unpack_body(datagrams[type]), *unpack_body(datagram)))
        << "type " << type;
  }
}

TEST(PreviousRelease, HashesTheSameTableHeaderUntilTheLevelRises) {
  // Its controllers encode the 13 members that they know, and serve the same table's fragments.
  constexpr std::uint8_t array_of_13 = 0x9d;
  TableHeader header;
  EXPECT_EQ(encode(header).front(), array_of_13);
  header.format_level = FormatLevel::level_1;
  EXPECT_EQ(decode<TableHeader>(encode(header)).value().format_level, FormatLevel::level_1);
}

}  // namespace
}  // namespace ras
