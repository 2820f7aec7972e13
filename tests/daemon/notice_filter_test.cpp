#include "field/daemon/notice_filter.hpp"

#include "scheme/protocol/episode_digests.hpp"
#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

using Verdict = NoticeFilter::Verdict;

/// In version 7, contingency 0 selects feeder 0, and only 1 and 2 together select feeder 1.
class NoticeFilterTest : public SubstationTest {
 protected:
  NoticeFilterTest() {
    ArmingTable table = make_table(7);
    table.zones.front().constraints = {{0, {{{0}, 1}}, {{0, 0}}}, {1, {{{1, 2}, 1}}, {{1, 0}}}};
    advance_to(13s);
    deliver_image(make_image(7, table));
    advance_to(14'500ms);
  }

  static EventNotice make_short_notice(const EventRecord& event, const EventRecord& earlier) {
    return {.event = event, .episode_digests = compute_episode_digests({&earlier, 1})};
  }

  Verdict screen_notice(const EventNotice& notice) {
    Bytes datagram;
    sender.seal(Destination::to_everyone(), notice, datagram);
    return filter.screen_datagram(datagram, now);
  }

  Authenticator sender{detector_a, KeyRing{1, {{1, SecretKey{1}}}}};
  Message buffer = make_notice_buffer();
  NoticeFilter filter{*node, buffer};
};

TEST_F(NoticeFilterTest, IdenticalRepeatIsDropped) {
  EXPECT_EQ(screen_notice({make_event(0, 7)}), Verdict::due);
  EXPECT_EQ(screen_notice({make_event(0, 7)}), Verdict::dropped);
}

TEST_F(NoticeFilterTest, ShortCopyIsDueOnceItsEarlierEventHasArrived) {
  const EventRecord earlier = make_event(1, 7, 30ms);
  const EventNotice notice = make_short_notice(make_event(0, 7), earlier);
  EXPECT_EQ(screen_notice(notice), Verdict::dropped);
  deliver(detector_a, EventNotice{earlier});
  EXPECT_EQ(screen_notice(notice), Verdict::due);
}

TEST_F(NoticeFilterTest, ShortCopyCanReferToADeferredEvent) {
  const EventRecord earlier = make_event(1, 7, 30ms);
  EXPECT_EQ(screen_notice({earlier}), Verdict::deferred);
  EXPECT_EQ(screen_notice(make_short_notice(make_event(2, 7), earlier)), Verdict::due);
}

TEST_F(NoticeFilterTest, DeferredShortCopyIsNeededOnlyWithItsEarlierEvent) {
  const EventRecord earlier = make_event(1, 7, 30ms);
  EventRecord partner_report = make_event(1, 7, 29ms);
  partner_report.id.sequence = 2;
  EXPECT_EQ(screen_notice({earlier}), Verdict::deferred);
  EXPECT_EQ(screen_notice(make_short_notice(partner_report, make_event(2, 7, 40ms))),
            Verdict::deferred);
  const std::vector<Bytes> datagrams = filter.take_deferred_datagrams();
  EXPECT_TRUE(filter.is_still_needed(datagrams.at(0), now));
  EXPECT_FALSE(filter.is_still_needed(datagrams.at(1), now));
}

}  // namespace
}  // namespace ras
