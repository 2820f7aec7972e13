// The calls that FieldDaemon makes between a notice's datagram and its breaker commands. The
// station LAN's part is in tests/goose.

#include "field/deferred_notices.hpp"
#include "scheme/protocol/target_bitmap.hpp"
#include "tests/field/substation_fixture.hpp"
#include "tests/support/allocation_counter.hpp"

namespace ras {
namespace {

class AllocationTest : public SubstationTest {
 protected:
  static Authenticator make_authenticator(NodeId owner) {
    const SecretKey master{1};
    const PublicKey detector_key = derive_public_key(derive_node_secret(master, detector_a));
    return {owner, KeyRing{1, {{1, derive_node_secret(master, owner), {}, {detector_key}}}}};
  }

  /// A daemon has decoded a table before any event, which creates its thread's parser.
  AllocationTest() { receiver.open(seal_message(DetectorTimeReply{})); }

  Bytes seal_message(const Message& message) {
    Bytes datagram;
    sender.seal(Destination::to_node(node->get_id()), message, datagram);
    return datagram;
  }

  std::size_t count_allocations(const EventNotice& notice) {
    const Bytes datagram = seal_message(notice);
    const std::size_t initial_count = allocation_count;
    const EventNotice& peeked = *peek_event_notice(datagram, received.message);
    if (!node->drop_if_redundant(peeked, now) && !deferral.try_add(*node, peeked, now) &&
        !receiver.open(datagram, received)) {
      node->handle_message(received, now);
    }
    return allocation_count - initial_count;
  }

  Authenticator sender = make_authenticator(detector_a);
  Authenticator receiver = make_authenticator(node->get_id());
  ReceivedMessage received{.message = make_notice_buffer()};
  DeferralState deferral;
};

TEST_F(AllocationTest, TheFirstEventAfterStartUpAllocatesNothing) {
  EXPECT_EQ(count_allocations({make_event(0, 5)}), 0);
  EXPECT_THAT(take_commands(), testing::ElementsAre("0 table 5 0-1"));
  EXPECT_GT(allocation_count, 0);
}

TEST_F(AllocationTest, AUnitTripAllocatesNothing) {
  advance_to(13s);
  deliver_image(make_unit_image(7));
  advance_to(14'500ms);
  EXPECT_EQ(count_allocations({make_event(1, 7), {make_event(0, 7, 30ms)}}), 0);
  EXPECT_THAT(take_commands(), testing::SizeIs(3));
}

TEST_F(AllocationTest, TheLocalDefaultAllocatesNothing) {
  restart_on_default();
  EXPECT_EQ(count_allocations({make_event(0, default_version)}), 0);
  EXPECT_THAT(take_commands(), testing::SizeIs(2));
}

TEST_F(AllocationTest, TheLongestEpisodeWithABitmapAllocatesNothing) {
  const std::vector<FeederId> targets = {0, 1, 2};
  EventNotice notice{make_event(1, 5), {}, encode_target_bitmaps(5, targets, 100).at(0)};
  for (std::uint32_t count = 1; count <= EventNotice::max_episode_size; ++count) {
    notice.episode
        .emplace_back(make_event(0, 5, 100ms + 1100ms * (EventNotice::max_episode_size - count)))
        .id.sequence = count;
  }
  EXPECT_EQ(count_allocations(notice), 0);
  EXPECT_THAT(take_commands(), testing::SizeIs(2));
}

TEST_F(AllocationTest, AHeldEventAllocatesNothingOnArrivalOrRelease) {
  EXPECT_EQ(count_allocations({make_event(0, 5, 80ms, 85ms)}), 0);
  EXPECT_TRUE(node->get_actions().commands.empty());
  const std::size_t initial_count = allocation_count;
  advance_to(now + 5ms);
  EXPECT_EQ(allocation_count, initial_count);
  EXPECT_THAT(take_commands(), testing::SizeIs(1));
}

}  // namespace
}  // namespace ras
