#include "scheme/protocol/frame.hpp"

#include <gtest/gtest.h>

namespace ras {
namespace {

constexpr TimePoint start_time(1'800'000'000s);

EventRecord make_record(ContingencyId contingency, Duration offset) {
  return {{contingency, 1}, start_time + offset, {start_time - 2s, 5000, 0xfedc'ba98'7654'3210}};
}

/// Returns the size of the header and body, and expects them to decode to the same notice.
std::size_t encode_and_compare(const EventNotice& notice) {
  Bytes datagram;
  encode_frame_content(notice, 0, {Role::detector, 0}, datagram);
  const std::size_t size = datagram.size();
  datagram.resize(size + sizeof(Signature));
  Message message;
  EXPECT_TRUE(decode_body(split_frame(datagram, Role::substation).value(), message));
  const auto& decoded = std::get<EventNotice>(message);
  EXPECT_EQ(decoded.event, notice.event);
  EXPECT_EQ(decoded.episode, notice.episode);
  return size;
}

TEST(Frame, AnEarlierEventOfTheEpisodeTakesFewBytes) {
  const EventRecord event = make_record(2, 0ms);
  EXPECT_LE(encode_and_compare({event, {make_record(1, -500ms)}}),
            encode_and_compare({event}) + 16);
}

TEST(Frame, RecordsWithOtherTablesAreRestored) {
  const EventRecord older = make_record(0, -1s);
  EventRecord newer = make_record(1, 0ms);
  newer.table = {start_time, 5001, 17};
  EventRecord without_table = make_record(2, -2s);
  without_table.table = {};
  for (const EventRecord& event : {older, newer, without_table}) {
    encode_and_compare({event, {older, newer, without_table}});
  }
}

TEST(Frame, DecodingKeepsNothingOfAnEarlierBodyOrMessage) {
  Bytes datagram;
  encode_frame_content(EventNotice{make_record(1, 0ms), {make_record(0, -1s)}, {7, 0, {1}}}, 0, {},
                       datagram);
  Message message;
  const auto decode_prefix = [&](std::size_t size) {
    return decode_body({.content = ByteView(datagram).first(size)}, message);
  };
  const std::size_t header_size = datagram.size() - Frame{.content = datagram}.get_body().size();
  const std::size_t full_size = datagram.size();
  datagram.push_back(0);
  for (std::size_t size = header_size; size <= datagram.size(); ++size) {
    EXPECT_EQ(decode_prefix(size), size == full_size) << size;
    ASSERT_TRUE(decode_prefix(full_size)) << size;
  }

  // [0, []]: a notice with every field missing.
  datagram.resize(header_size);
  datagram.insert(datagram.end(), {0x92, 0x00, 0x90});
  ASSERT_TRUE(decode_prefix(datagram.size()));
  const auto& notice = std::get<EventNotice>(message);
  EXPECT_EQ(notice.event, EventRecord{});
  EXPECT_TRUE(notice.episode.empty());
  EXPECT_EQ(notice.targets, TargetBitmap{});
}

}  // namespace
}  // namespace ras
