#include "field/overdue_notices.hpp"

#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Version 6 became active at 12 s, and the substation has been descheduled until 12.09 s.
class OverdueNoticesTest : public SubstationTest {
 protected:
  OverdueNoticesTest() {
    push_table(6);
    advance_to(12'090ms);
  }

  /// One wake-up of the shell.
  void read_batch(const std::vector<EventRecord>& events) {
    for (const EventRecord& event : events) {
      if (const EventNotice notice{event}; !overdue.try_add(*node, notice, now, notice)) {
        deliver(detector_a, notice);
      }
    }
    for (const auto& [detected_at, notice] : overdue.take_inputs()) {
      deliver(detector_a, notice);
    }
  }

  OverdueNotices<EventNotice> overdue;
};

TEST_F(OverdueNoticesTest, LaterEventThatIsReadFirstUsesTheEarlierEventsTable) {
  read_batch({make_event(1, 6, 89ms, 84ms), make_event(0, 5, 91ms)});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-1", "1 table 5 1-1", "2 table 5 1-1"));
  EXPECT_TRUE(overdue.is_empty());
}

TEST_F(OverdueNoticesTest, TwoHeldEventsAreHandledInOrderOfDetection) {
  read_batch({make_event(1, 6, 89ms, 84ms), make_event(0, 5, 91ms, 85ms)});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-1", "1 table 5 1-1", "2 table 5 1-1"));
}

TEST_F(OverdueNoticesTest, NoticeWithNoHoldOrWithinItsHoldDoesNotWait) {
  for (const Duration hold : {0ms, 85ms}) {
    const EventNotice notice{make_event(0, 6, 80ms, hold)};
    EXPECT_FALSE(overdue.try_add(*node, notice, now, notice));
  }
  EXPECT_THAT(overdue.take_inputs(), IsEmpty());
}

}  // namespace
}  // namespace ras
