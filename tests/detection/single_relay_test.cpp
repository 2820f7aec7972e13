#include "tests/detection/site_fixture.hpp"

namespace ras {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class SingleRelayTest : public SiteFixture {
 protected:
  SingleRelayTest() { start_site(1, basic_inputs); }
};

TEST_F(SingleRelayTest, ContactAndCountInEitherOrderDoNotWaitForTheAnalogueScan) {
  for (const Inputs& inputs :
       {Inputs{{position, 0}, {operation_count, 42}},
        Inputs{{operation_count, 42}, {position, position_in_transit}, {position, 0}},
        Inputs{{position, 0}, {operation_count, 0}}}) {
    start_site(1, basic_inputs);
    for (const auto& input : inputs) {
      run_for(2ms);
      publish(0, {input});
    }
    ASSERT_THAT(events, SizeIs(1));
    EXPECT_EQ(events[0].id, (EventId{0, 1}));
    EXPECT_EQ(events[0].detected_at, TimePoint(now));
    EXPECT_EQ(events[0].power_kw, 150'000);
  }
}

TEST_F(SingleRelayTest, AVeryLateAnalogueValueIsNoSecondLoss) {
  publish(0, {{position, 0}, {operation_count, 42}});
  run_for(2s);
  publish(0, {{value, 0}});
  EXPECT_THAT(events, SizeIs(1));
}

TEST_F(SingleRelayTest, AResidualReadingConfirmsTheContactWhenTheCounterIsStuck) {
  publish(0, {{value, -150}});
  run_for(2s);
  publish(0, {{value, -60}, {position, 0}});
  run_for(250ms);
  EXPECT_THAT(events, IsEmpty());
  publish(0, {{value, -4}});
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events[0].power_kw, -150'000);
}

TEST_F(SingleRelayTest, AFailedRecloseAndABreakerTestAreNoFurtherLoss) {
  publish(0, {{position, 0}, {operation_count, 42}, {value, 1.2}});
  double count = 42;
  for (const auto& [dead_time, closed_time, power_mw] :
       {std::tuple(500ms, 80ms, 45.0), std::tuple(5000ms, 80ms, 45.0),
        std::tuple(9000ms, 30'000ms, 1.2)}) {
    run_for(dead_time);
    publish(0, {{position, 1}, {value, power_mw}});
    run_for(closed_time);
    publish(0, {{position, 0}, {operation_count, ++count}});
    run_for(200ms);
    publish(0, {{value, 0.6}});
  }
  EXPECT_THAT(events, SizeIs(1));
}

TEST_F(SingleRelayTest, AFalseContactIsAlarmedAndTheRealLossStillReported) {
  publish(0, {{position, 0}});
  run_for(2s);
  EXPECT_THAT(events, IsEmpty());
  EXPECT_EQ(get_status().faults[0], to_mask(RelayFault::inconsistent));
  EXPECT_TRUE(site.has_disagreement(now));
  EXPECT_TRUE(site.take_samples(get_instant()).at(0).is_closed);
  publish(0, {{value, 0}});
  EXPECT_THAT(events, SizeIs(1));
  EXPECT_FALSE(site.take_samples(get_instant()).at(0).is_closed);
}

TEST_F(SingleRelayTest, AChatteringContactIsAlarmed) {
  for (int index = 0; index < 400; ++index) {
    publish(0, {{position, index % 2}});
    run_for(5ms);
  }
  EXPECT_THAT(events, IsEmpty());
  EXPECT_NE(get_status().faults[0] & to_mask(RelayFault::chattering), 0);
}

TEST_F(SingleRelayTest, AFalseReportDoesNotDisarmTheNextLoss) {
  publish(0, {{position, 0}, {operation_count, 4e9}, {value, 0}});
  run_for(100ms);
  publish(0, basic_inputs);
  run_for(1s);
  publish(0, {{position, 0}, {operation_count, 42}});
  ASSERT_THAT(events, SizeIs(2));
  EXPECT_EQ(events[1].id, (EventId{0, 2}));
}

TEST_F(SingleRelayTest, AnOpeningDuringASilenceIsNotReportedAfterIt) {
  silence_relay(0);
  run_for(4s);
  EXPECT_FALSE(get_status().can_detect());
  publish(0, {{position, 0}, {operation_count, 42}, {value, 0}});
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(SingleRelayTest, AVanishedAnalogueValueAloneIsNoLoss) {
  publish(0, {{value, 0}});
  run_for(2s);
  EXPECT_THAT(events, IsEmpty());
  EXPECT_FALSE(get_status().has_power);
}

TEST_F(SingleRelayTest, TheThresholdsAreTheElementsOwn) {
  start_site(1, basic_inputs, {.pickup_mw = 200, .dropout_mw = 100});
  publish(0, {{position, 0}, {operation_count, 42}, {value, 0}});
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(SingleRelayTest, PowerThatAnEarlierLossHasJustTransferredCounts) {
  start_site(1, {{position, 1}, {power_element, 0}});
  publish(0, {{power_element, 1}});
  run_for(50ms);
  publish(0, opening);
  EXPECT_THAT(events, SizeIs(1));
}

TEST_F(SingleRelayTest, TransferredPowerCountsAgainOnceTheElementHasCarriedLoadSinceItsLoss) {
  start_site(1, {{position, 1}, {power_element, 1}});
  publish(0, opening);
  run_for(2s);
  for (const auto& [has_power, duration] : {std::pair{1, 2000ms}, {0, 2000ms}, {1, 50ms}}) {
    publish(0, {{position, 1}, {power_element, has_power}});
    run_for(duration);
  }
  publish(0, opening);
  EXPECT_THAT(events, SizeIs(2));
}

TEST_F(SingleRelayTest, WithoutAPowerInputSecondsInServiceStandForPower) {
  start_site(1, {{position, 0}});
  for (const Duration closed_time : {1s, 6s}) {
    EXPECT_THAT(events, IsEmpty());
    publish(0, {{position, 1}});
    run_for(closed_time);
    publish(0, {{position, 0}});
  }
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events[0].power_kw, std::nullopt);
}

TEST_F(SingleRelayTest, ALossSignalNeedsPowerBeforeItButNoContact) {
  for (const double power_mw : {0, 150}) {
    start_site(1, {{value, power_mw}, {position, 1}, {loss_signal, 0}});
    publish(0, {{loss_signal, 1}});
    EXPECT_THAT(events, SizeIs(power_mw > 0 ? 1 : 0));
  }
}

}  // namespace
}  // namespace ras
