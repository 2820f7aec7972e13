// An event commands a breaker once, whatever else has commanded it since.

#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(SubstationTest, OrderForASlowFeederDoesNotRenewTheEventsCommand) {
  report_feeder(0, true);
  deliver(detector_a, EventNotice{make_event(0, 5)});
  advance_to(now + 10ms);
  deliver(controller, BreakerOrder{.cause = TripCause::manual,
                                   .feeders = {0},
                                   .issued_at = TimePoint(now),
                                   .expires_at = TimePoint(now + 1s)});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-1", "0 manual 0 none"));
  report_feeder(0, false);
  report_feeder(0, true);
  advance_to(now + 300ms);
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(SubstationTest, OrderForASlowUnitDoesNotRenewTheEventsCommand) {
  advance_to(13s);
  deliver_image(make_unit_image(7));
  advance_to(14'500ms);
  deliver_sample({get_point(slow_unit), 40, true});
  deliver(detector_a, EventNotice{make_event(1, 7)});
  advance_to(now + 10ms);
  deliver(controller, BreakerOrder{.issued_at = TimePoint(now),
                                   .expires_at = TimePoint(now + 1s),
                                   .version = 7,
                                   .units = {slow_unit}});
  EXPECT_THAT(take_commands(), testing::SizeIs(2));
  advance_to(now + 300ms);
  EXPECT_THAT(take_commands(), IsEmpty());
}

}  // namespace
}  // namespace ras
