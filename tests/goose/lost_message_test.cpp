#include <gtest/gtest.h>

#include "net/goose/subscriber.hpp"
#include "tests/goose/goose_fixtures.hpp"

namespace ras::goose {
namespace {

/// A publisher's intervals after a change. Each message's time-to-live is twice the next one.
using Intervals = std::vector<Duration>;

class LostMessageTest : public testing::TestWithParam<Intervals> {
 protected:
  /// Publishes one state without the message at lost_index. Returns whether the samples expired.
  bool publish_state(std::optional<std::size_t> lost_index) {
    Bytes data;
    encode_members(make_relay_members(250), data);
    const ControlBlock block = make_relay_block();
    Pdu pdu{.app_id = block.app_id,
            .reference = block.reference,
            .data_set = block.data_set,
            .changed_at = now,
            .state_number = ++state_number_,
            .revision = block.revision,
            .entry_count = 5,
            .data = data};
    bool has_expired = false;
    for (const Duration interval : GetParam()) {
      pdu.time_to_live = std::chrono::duration_cast<std::chrono::milliseconds>(2 * interval);
      if (pdu.sequence_number != lost_index) {
        relay_expiry_ =
            now + subscriber.handle_message(pdu, now, members_).relay_message.time_to_live;
      }
      ++pdu.sequence_number;
      now += interval;
      has_expired |= !subscriber.handle_timer(now).empty() || now > relay_expiry_;
    }
    return has_expired;
  }

  Subscriber subscriber{make_relay_subscription(), start_time};
  TimePoint now = start_time;

 private:
  std::uint32_t state_number_ = 0;
  TimePoint relay_expiry_;
  std::vector<Member> members_;
};

TEST_P(LostMessageTest, NoSingleLossInvalidatesAnInput) {
  ASSERT_FALSE(publish_state(std::nullopt));
  for (std::size_t index = 0; index < GetParam().size(); ++index) {
    EXPECT_FALSE(publish_state(index)) << "lost message " << index;
  }
}

TEST_P(LostMessageTest, ASilentPublisherExpiresHalfASecondAfterItsTimeToLive) {
  publish_state(std::nullopt);
  EXPECT_TRUE(subscriber.handle_timer(now + GetParam().back() + 499ms).empty());
  EXPECT_FALSE(subscriber.handle_timer(now + GetParam().back() + 500ms).empty());
}

INSTANTIATE_TEST_SUITE_P(RepeatPatterns, LostMessageTest,
                         testing::Values(Intervals{4ms, 8ms, 16ms, 32ms, 64ms},
                                         Intervals{8ms, 32ms, 128ms, 512ms, 2048ms, 5s, 5s},
                                         Intervals{4ms, 4ms, 4ms, 1s, 1s}));

}  // namespace
}  // namespace ras::goose
