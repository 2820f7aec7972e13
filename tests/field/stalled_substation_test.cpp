#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

/// The two detectors of a site hold different tables, so both reports are held in full.
class StalledSubstationTest : public SubstationTest {
 protected:
  StalledSubstationTest() {
    push_table(6);
    advance_to(12'500ms);
    older = make_event(0, 5, 20ms, timing::arrival_bound);
    preferred = make_event(0, 6, 20ms, timing::arrival_bound);
  }

  EventRecord older;
  EventRecord preferred;
};

TEST_F(StalledSubstationTest, QueuedReportsGiveTheVersionOfASubstationThatRan) {
  now += 150ms;
  deliver(detector_a, EventNotice{older});
  EXPECT_TRUE(node->is_hold_due(now));
  deliver(detector_b, EventNotice{preferred});
  advance_to(now);
  EXPECT_THAT(take_commands(), testing::ElementsAre("3 table 6 0-1"));
}

TEST_F(StalledSubstationTest, StallBetweenTheReportsChangesNoVersion) {
  deliver(detector_a, EventNotice{older});
  now += 150ms;
  deliver(detector_b, EventNotice{preferred});
  advance_to(now);
  EXPECT_THAT(take_commands(), testing::ElementsAre("3 table 6 0-1"));
}

TEST_F(StalledSubstationTest, ReportThatArrivesAfterTheTripsAddsNone) {
  deliver(detector_a, EventNotice{older});
  advance_to(now + 150ms);
  deliver(detector_b, EventNotice{preferred});
  advance_to(now + 100ms);
  EXPECT_THAT(take_commands(), testing::ElementsAre("0 table 5 0-1"));
}

}  // namespace
}  // namespace ras
