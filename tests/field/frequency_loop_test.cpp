#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// See restart_on_default: the share is 8 of 500 MW, in feeders of 2 MW.
class FrequencyLoopTest : public SubstationTest {
 protected:
  FrequencyLoopTest() {
    restart_on_default();
    advance_to(now + 3s);
  }

  /// Reports a recovery, and a fall of 1.2 Hz/s to 49.1 Hz. Opens the commanded breakers.
  std::vector<std::string> report_fall(int steady_count = 26) {
    for (int index = 0; index < steady_count + 4; ++index) {
      advance_to(now + 250ms);
      const double value_hz = 50 - 0.3 * std::max(0, index - steady_count) + 0.001 * (index % 2);
      deliver_sample({{PointKind::frequency, 0}, static_cast<float>(value_hz)});
    }
    std::vector<std::string> commands = take_commands();
    for (const std::string& command : commands) {
      report_feeder(std::stoi(command), false);
    }
    return commands;
  }

  /// With feeders so small that each fall opens one.
  void use_small_feeders() {
    restart_on_default({}, 0.5F, 500);
    advance_to(now + 3s);
  }
};

TEST_F(FrequencyLoopTest, ShedsWithNoEventUnderItsOwnCause) {
  use_small_feeders();
  EXPECT_THAT(report_fall(), ElementsAre("0 frequency_loop 0 none"));
}

TEST_F(FrequencyLoopTest, ShedsForADisarmedLoss) {
  use_small_feeders();
  EventRecord event = make_event(2, default_version);
  event.power_kw = 90'000;
  deliver({Role::detector, 2 * layout.contingency_sites[2]}, EventNotice{event});
  ASSERT_THAT(take_commands(), IsEmpty());
  EXPECT_THAT(report_fall(2), ElementsAre("0 frequency_loop 0 none"));
}

TEST_F(FrequencyLoopTest, SparesAProtectedFeeder) {
  TableHeader header;
  header.protected_feeders = {0};
  restart_on_default(header, 0.5F, 500);
  EXPECT_THAT(report_fall(), ElementsAre("1 frequency_loop 0 none"));
}

TEST_F(FrequencyLoopTest, WrongMeterOpensAtMostTheShare) {
  restart_on_default({}, 1, 1'000);
  std::size_t open_count = 0;
  for (int fall = 0; fall < 30; ++fall) {
    open_count += report_fall().size();
  }
  EXPECT_EQ(open_count, 8);
}

TEST_F(FrequencyLoopTest, SlowMeterIsAlarmedAndShedsNothing) {
  use_small_feeders();
  for (int index = 0; index < 30; ++index) {
    advance_to(now + 500ms);
    deliver_sample({{PointKind::frequency, 0},
                    static_cast<float>(50 - 0.3 * std::max(0, index - 26) + 0.001 * (index % 2))});
  }
  EXPECT_THAT(take_commands(), IsEmpty());
  EXPECT_TRUE(std::ranges::any_of(node->get_actions().alarms, [](const auto& change) {
    return change.alarm == FieldAlarm::frequency_scan_slow && change.is_active;
  }));
}

TEST_F(FrequencyLoopTest, RefusesAMakeupThatWasPlannedBeforeItsShed) {
  // The part rounds to no feeder here, but the other substations have shed.
  ASSERT_THAT(report_fall(), IsEmpty());
  BreakerOrder order{
      .feeders = {5}, .issued_at = TimePoint(now - 100ms), .expires_at = TimePoint(now + 2s)};
  deliver(controller, order);
  EXPECT_THAT(take_commands(), IsEmpty());
  advance_to(now + 600ms);
  order.issued_at = TimePoint(now);
  deliver(controller, order);
  EXPECT_THAT(take_commands(), ElementsAre("5 makeup 0 none"));
}

}  // namespace
}  // namespace ras
