#include "protocol/frame.hpp"

#include <gtest/gtest.h>

namespace ras {
namespace {

constexpr TimePoint start(1'800'000'000s);

EventRecord make_record(ContingencyId contingency, Duration offset) {
  return {{contingency, 1}, start + offset, {start - 2s, 5000, 0xfedc'ba98'7654'3210}, start - 3s};
}

/// Returns the size of the header and body, and expects them to decode to the same notice.
std::size_t encode_and_compare(const EventNotice& notice) {
  Bytes datagram;
  encode_frame_content(notice, 0, {Role::detector, 0}, datagram);
  const std::size_t size = datagram.size();
  datagram.resize(size + sizeof(Signature));
  const auto decoded =
      std::get<EventNotice>(decode_body(split_frame(datagram, Role::substation).value()).value());
  EXPECT_EQ(decoded.event, notice.event);
  EXPECT_EQ(decoded.episode, notice.episode);
  return size;
}

TEST(Frame, AnEarlierEventOfTheEpisodeTakesFewBytes) {
  const EventRecord event = make_record(2, 0ms);
  EXPECT_LE(encode_and_compare({event, {make_record(1, -500ms)}}),
            encode_and_compare({event}) + 22);
}

TEST(Frame, RecordsWithOtherPinsAreRestored) {
  const EventRecord pinned = make_record(0, -1s);
  EventRecord newer = make_record(1, 0ms);
  newer.pin = {start, 5001, 17};
  newer.open_since = start - 1s;
  EventRecord unpinned = make_record(2, -2s);
  unpinned.pin = {};
  for (const EventRecord& event : {pinned, newer, unpinned}) {
    encode_and_compare({event, {pinned, newer, unpinned}});
  }
}

}  // namespace
}  // namespace ras
