// A quota of the local default that exceeds its allowance.

#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Lines 0 to 2 each have a relief of 10 MW and no allowance, so the budget is 30 MW. Line 1 has a
/// quota of one feeder. Line 0 was lost 1.5 s ago.
class HeldQuotaTest : public SubstationTest {
 protected:
  HeldQuotaTest() {
    DefaultCommon common{
        layout.feeder_count, 1, 10'000, 500'000, 700, 1100, 50'000, 30'000, 60'000};
    common.contingencies.assign(3, {.relief_kw = 10'000});
    const DefaultSubstation substation{0, 0, 0, 500, {{0, 2'000}, {1, 2'000}}, {{1, {2'000}}}};
    TableImage image;
    image.id.snapshot_time = TimePoint(1s);
    image.common = encode_default_common(common);
    image.zones = {encode_default_zone({0, {substation}})};
    restart({disk.journal, encode_table_image(image)});
    report_feeder(0, true);
    report_feeder(1, true);
    advance_to(now + 1500ms);
    deliver_line_loss(0, 20ms);
    advance_to(now + 1500ms);
  }

  void deliver_line_loss(ContingencyId line, Duration age) {
    EventRecord event = make_event(line, default_version, age);
    event.id.sequence = ++sequence;
    deliver(line < 2 ? detector_a : NodeId{Role::detector, 2}, EventNotice{event});
  }

  std::uint32_t sequence = 0;
};

TEST_F(HeldQuotaTest, QuotaWithinTheBudgetOpensOnceEarlierEventsHaveArrived) {
  deliver_line_loss(1, 20ms);
  advance_to(now + 60ms);
  deliver_line_loss(2, 82ms);
  EXPECT_THAT(take_commands(), IsEmpty());
  advance_to(now + 10ms);
  EXPECT_THAT(take_commands(), ElementsAre("0 default 0 1-2"));
}

TEST_F(HeldQuotaTest, QuotaIsDroppedIfTheEventsInFlightExceedTheBudget) {
  deliver_line_loss(1, 20ms);
  advance_to(now + 60ms);
  deliver_line_loss(2, 82ms);
  deliver_line_loss(0, 82ms);
  advance_to(now + 200ms);
  EXPECT_THAT(take_commands(), IsEmpty());
}

}  // namespace
}  // namespace ras
