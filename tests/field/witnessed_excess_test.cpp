// A supply that carried more than its table assumes, whose two reports have different witnesses.

#include "field/deferred_notices.hpp"
#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Contingency 0 is a supply of 20 MW in version 6, and each feeder carries 10 MW.
class WitnessedExcess : public SubstationTest {
 protected:
  WitnessedExcess() {
    ArmingTable table{{.feeder_count = 10,
                       .zone_count = 1,
                       .segment_sizes = {10, 10, 10, 10},
                       .contingencies = {{.loss = 20,
                                          .supply = 20,
                                          .power_kw = 20'000,
                                          .min_power_kw = 19'000,
                                          .max_power_kw = 21'000,
                                          .max_excess = 20}},
                       .uses_running_maximum = true,
                       .unit_w = 1'000'000}};
    table.zones.push_back(
        {.feeders = {0, 1, 2, 3}, .balance_feeders = {{0, 0}, {1, 10}, {2, 20}, {3, 30}}});
    TableImage image = make_image(6, table);
    image.header.format_level = FormatLevel::level_1;
    advance_to(11s);
    deliver_image(image);
    advance_to(12'500ms);
    confirm_time();
  }

  EventRecord make_report(std::int32_t witness_kw, Duration age) {
    EventRecord report = make_event(0, 6, age);
    report.power_kw = 30'000;
    report.witness_kw = witness_kw;
    return report;
  }
};

TEST_F(WitnessedExcess, OpensNothingIfThePreferredReportHasALowerWitness) {
  deliver(detector_a, EventNotice{make_report(30'000, 10ms)});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 6 0-1", "1 table 6 0-1"));
  advance_to(now + 65ms);
  deliver(detector_b, EventNotice{make_report(20'000, 76ms)});
  advance_to(now + 100ms);
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(WitnessedExcess, OpensWithinTheDeadlineIfNoReportOutranksIt) {
  deliver(detector_a, EventNotice{make_report(30'000, 10ms)});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 6 0-1", "1 table 6 0-1"));
  advance_to(now + 75ms);
  EXPECT_THAT(take_commands(), ElementsAre("2 table 6 0-1"));
}

TEST_F(WitnessedExcess, SecondReportThatRaisesTheEntryIsNotDeferred) {
  deliver(detector_a, EventNotice{make_report(20'000, 20ms)});
  DeferralState deferral;
  EXPECT_TRUE(deferral.try_add(*node, {make_report(20'500, 21ms)}, now));
  EXPECT_FALSE(deferral.try_add(*node, {make_report(30'000, 21ms)}, now));
}

}  // namespace
}  // namespace ras
