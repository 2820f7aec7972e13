#include "field/deferred_notices.hpp"

#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

/// In version 7, contingency 0 selects feeder 0, and only 1 and 2 together select feeder 1.
class DeferralTest : public SubstationTest {
 protected:
  DeferralTest() {
    ArmingTable table = make_table(7);
    table.zones.front().constraints = {{0, {{{0}, 1}}, {{0, 0}}}, {1, {{{1, 2}, 1}}, {{1, 0}}}};
    advance_to(13s);
    deliver_image(make_image(7, table));
    advance_to(14'500ms);
  }

  bool try_defer(const EventNotice& notice) { return deferred.try_add(*node, notice, now, notice); }

  DeferredNotices<EventNotice> deferred;
};

TEST_F(DeferralTest, ANoticeThatOpensNothingWaitsWithItsRepeats) {
  const EventNotice notice{make_event(1, 7)};
  const Duration first_arrival = now;
  EXPECT_TRUE(try_defer(notice));
  now += 10ms;
  EXPECT_TRUE(try_defer(notice));
  EXPECT_EQ(deferred.get_deadline(), first_arrival + 40ms);
  EXPECT_THAT(deferred.take_inputs(), SizeIs(2));
  EXPECT_EQ(deferred.get_deadline(), Duration::max());
}

TEST_F(DeferralTest, ANoticeThatOpensAFeederDoesNotWait) {
  EXPECT_FALSE(try_defer({make_event(0, 7)}));
  EXPECT_FALSE(try_defer({make_event(1, 7), {make_event(0, 7, 30ms)}}));
  EXPECT_THAT(deferred.take_inputs(), IsEmpty());
}

TEST_F(DeferralTest, DeferredAndKnownEventsCountTowardsACombinedEntry) {
  EXPECT_TRUE(try_defer({make_event(1, 7)}));
  EXPECT_FALSE(try_defer({make_event(2, 7)}));
  deliver(detector_a, deferred.take_inputs().at(0));
  EXPECT_FALSE(try_defer({make_event(2, 7)}));
}

TEST_F(DeferralTest, AFeederCountsUntilItHasBeenCommanded) {
  deliver(detector_a, EventNotice{make_event(0, 7, 20ms, 85ms)});
  EXPECT_FALSE(try_defer({make_event(1, 7)}));
  advance_to(now + 65ms);
  EXPECT_THAT(take_commands(), SizeIs(1));
  EXPECT_TRUE(try_defer({make_event(1, 7)}));
}

TEST_F(DeferralTest, AForgedNoticeCannotMakeAGenuineOneWait) {
  push_table(8);
  // Contingency 2 selects nothing in any version.
  for (const EventRecord& forged : {make_event(2, 8, 90ms), make_event(1, 7, 90ms)}) {
    EXPECT_TRUE(try_defer({forged}));
    EXPECT_FALSE(try_defer({make_event(0, 7)}));
    deferred.take_inputs();
  }
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(DeferralTest, ReportsThatNameDifferentTablesDoNotWait) {
  push_table(8);
  advance_to(16'020ms);
  EXPECT_TRUE(try_defer({make_event(2, 7, 21ms)}));
  EXPECT_FALSE(try_defer({make_event(2, 8, 19ms)}));
}

TEST_F(DeferralTest, SecondReportOfAnEventThatHasBeenShedForWaits) {
  deliver(detector_a, EventNotice{make_event(0, 7)});
  EXPECT_TRUE(try_defer({make_event(0, 7, 21ms)}));
}

TEST_F(DeferralTest, OnlyATimelyEventOnACachedTableWaits) {
  EXPECT_FALSE(try_defer({make_event(1, default_version)}));
  EXPECT_FALSE(try_defer({make_event(1, 8)}));
  EXPECT_FALSE(try_defer({make_event(1, 7, 101ms)}));
  EXPECT_FALSE(try_defer({make_event(99, 7)}));
}

TEST_F(DeferralTest, TheQueueIsBounded) {
  const EventNotice notice{make_event(1, 7)};
  int count = 0;
  while (count < 1000 && try_defer(notice)) {
    ++count;
  }
  EXPECT_EQ(count, 128);
}

}  // namespace
}  // namespace ras
