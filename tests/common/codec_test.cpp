#include "base/codec.hpp"

#include <gtest/gtest.h>

#include "scheme/protocol/messages.hpp"

namespace ras {
namespace {

const EventRecord record{{17, 3}, TimePoint(1000s), {TimePoint(998s), 5, 77}, 5ms};

TEST(Codec, RoundTripsNestedVariant) {
  const auto decoded = decode<Message>(encode(Message(EventNotice{record, {record}, {5, 8, {1}}})));
  ASSERT_TRUE(decoded);
  EXPECT_EQ(std::get<EventNotice>(*decoded).episode, std::vector{record});
  EXPECT_EQ(std::get<EventNotice>(*decoded).targets, (TargetBitmap{5, 8, {1}}));
}

TEST(Codec, RejectsTruncatedAndExtendedInput) {
  Bytes bytes = encode(record);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode<EventRecord>(ByteView(bytes).first(size))) << size;
  }
  bytes.push_back(0);
  EXPECT_FALSE(decode<EventRecord>(bytes));
}

TEST(Codec, RejectsArrayLongerThanInput) {
  EXPECT_FALSE(decode<std::vector<int>>(Bytes{0xdd, 0xff, 0xff, 0xff, 0xff}));
}

TEST(Ids, ParseWhatTheyFormat) {
  for (const EventId event : {EventId{17, 3}, EventId{0, 9, true}}) {
    EXPECT_EQ(parse_event_id(to_string(event)), event);
  }
  EXPECT_EQ(parse_node_id("substation:17"), (NodeId{Role::substation, 17}));
  EXPECT_FALSE(parse_node_id("substation"));
  EXPECT_FALSE(parse_event_id("17"));
}

TEST(Codec, RefusesAByteArrayOfAnotherSize) {
  using Key = std::array<std::uint8_t, 4>;
  EXPECT_EQ(decode<Key>(encode(Bytes{1, 2, 3, 200})), (Key{1, 2, 3, 200}));
  EXPECT_FALSE(decode<Key>(encode(Bytes{1, 2, 3})));
  EXPECT_FALSE(decode<Key>(encode(Bytes{1, 2, 3, 4, 5})));
}

}  // namespace
}  // namespace ras
