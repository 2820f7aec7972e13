#include "tests/detection/site_fixture.hpp"
#include "tests/support/allocation_counter.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class VotingTest : public SiteFixture {
 protected:
  VotingTest() { start_site(3, all_inputs, {.power_loss_delay = 300ms}); }

  void open_breaker(Duration max_change_age = {}) {
    publish(0, opening, max_change_age);
    publish(1, opening, max_change_age);
  }
};

TEST_F(VotingTest, TheSecondRelayCompletesTheVoteWithoutAnAllocation) {
  publish(0, opening);
  publish(2, {{power_element, 0}});
  run_for(3ms);
  EXPECT_THAT(events, IsEmpty());
  const RelayReading reading{0, 2, position, 0};
  const std::size_t count_before = allocation_count;
  const auto detections = site.handle_message({{&reading, 1}, time_to_live}, get_instant());
  EXPECT_EQ(allocation_count, count_before);
  EXPECT_EQ(detections.size(), 1);
}

TEST_F(VotingTest, ThePowerElementDeniesAContactThatAllRelaysShare) {
  for (std::uint8_t relay = 0; relay < 3; ++relay) {
    publish(relay, {{position, 0}, {operation_count, 42}});
  }
  run_for(2s);
  EXPECT_THAT(events, IsEmpty());
  EXPECT_FALSE(get_status().can_detect());
}

TEST_F(VotingTest, OneWildValueDoesNotChangeTheLostPower) {
  publish(0, {{value, 9000}});
  open_breaker();
  EXPECT_EQ(events.at(0).power_kw, 150'000);
}

TEST_F(VotingTest, TwoValuesThatDisagreeGiveNoLostPower) {
  start_site(2, all_inputs);
  publish(0, {{value, 15}});
  run_for(500ms);
  open_breaker();
  EXPECT_EQ(events.at(0).power_kw, std::nullopt);
}

TEST_F(VotingTest, FirstValueThatCanBeFromTheDecayGivesNoLostPower) {
  start_site(3, {{value, std::nullopt}, {position, 1}, {power_element, 1}});
  publish(0, {{value, 68}});
  run_for(5ms);
  open_breaker();
  EXPECT_EQ(events.at(0).power_kw, std::nullopt);
}

TEST_F(VotingTest, VoteThatWaitsForTheAnalogueValueDoesNotReportItsResidualAsTheLostPower) {
  start_site(1, {{value, std::nullopt}, {position, std::nullopt}, {power_element, std::nullopt}});
  publish(0, {{position, 0}, {power_element, 0}, {value, 150}});
  run_for(250ms);
  publish(0, {{value, 0.2}});
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].power_kw, std::nullopt);
}

TEST_F(VotingTest, LossJustAfterAStartIsNotSizedByADecayingValue) {
  for (const auto& [input, reading] : Inputs{{position, 0}, {loss_signal, 1}}) {
    for (const bool has_earlier_message : {false, true}) {
      events.clear();
      MonitoredElement element{};
      for (std::uint8_t relay = 0; relay < 3; ++relay) {
        element.relays.at(relay)[value] = element.relays.at(relay)[input] = true;
        silence_relay(relay);
      }
      site = LossDetector({&element, 1}, 2, now);
      site.get_numbering().mark_complete();
      run_for(500ms);
      if (has_earlier_message) {
        publish(2, {{input, 1 - *reading}, {value, 80}});
      }
      run_for(150ms);
      for (std::uint8_t relay = 0; relay < 3; ++relay) {
        publish(relay, {{input, reading}, {value, relay == 2 ? 22 : 80}});
      }
      run_for(190ms);
      publish(0, {{value, 0.2}});
      publish(1, {{value, 0.2}});
      ASSERT_EQ(events.size(), 1);
      EXPECT_EQ(events[0].power_kw, has_earlier_message ? std::optional(80'000) : std::nullopt);
    }
  }
}

TEST_F(VotingTest, PowerThatVanishesJustAfterTheStartIsALossOfUnknownSize) {
  MonitoredElement element{{.power_loss_delay = 300ms}};
  for (std::uint8_t relay = 0; relay < 3; ++relay) {
    element.relays.at(relay)[value] = element.relays.at(relay)[position] = true;
  }
  site = LossDetector({&element, 1}, 2, now);
  site.get_numbering().mark_complete();
  for (const double power_mw : {72.0, 0.1}) {
    publish(0, {{position, 1}, {value, power_mw}});
    publish(1, {{position, 1}, {value, power_mw}});
    run_for(400ms);
  }
  // With no power element and an unknown scan, a second scan of 500 ms is awaited.
  EXPECT_THAT(events, IsEmpty());
  run_for(150ms);
  EXPECT_EQ(events.at(0).power_kw, std::nullopt);
}

TEST_F(VotingTest, AfterAStartAnElementIsDetectableOnlyOnceItsLossWouldBeFound) {
  for (const Inputs& inputs :
       {all_inputs, Inputs{{position, 1}, {power_element, 1}}, Inputs{{position, 1}}}) {
    for (const Duration uptime : {100ms, 349ms, 350ms, 5099ms, 5100ms}) {
      MonitoredElement element{};
      for (const auto& [input, reading] : inputs) {
        element.relays.at(0)[input] = true;
      }
      RelayVoter voter(element, now);
      for (const auto& [input, reading] : inputs) {
        voter.add_reading({0, 0, input, reading}, now + 100ms, 1h);
      }
      const bool is_detectable = voter.get_status(now + uptime).can_detect();
      for (const auto& [input, reading] : opening) {
        if (element.relays.at(0)[input]) {
          voter.add_reading({0, 0, input, reading}, now + uptime, 1h);
        }
      }
      SCOPED_TRACE(testing::Message() << inputs.size() << " inputs, " << uptime / 1ms << " ms");
      EXPECT_EQ(is_detectable, uptime >= (inputs.size() > 1 ? 350ms : 5100ms));
      EXPECT_TRUE(!is_detectable || voter.find_loss(now + uptime));
    }
  }
}

TEST_F(VotingTest, ElementStaysDetectableThroughALossAndItsRestoration) {
  start_site(1, all_inputs);
  for (const Inputs& inputs : {Inputs{{position, 0}, {power_element, 0}, {value, 0}}, all_inputs}) {
    run_for(400ms);
    publish(0, inputs);
    for (int step = 0; step < 20; ++step) {
      run_for(100ms);
      EXPECT_TRUE(get_status().can_detect());
    }
  }
  EXPECT_EQ(events.size(), 1);
}

TEST_F(VotingTest, ScansAtDifferentTimesOfARampAgreeButAFrozenValueDoesNot) {
  double power_mw = 150;
  for (int scan = 0; scan < 24; ++scan) {
    power_mw *= 1.1;
    publish(scan % 2, {{value, power_mw}});
    run_for(125ms);
  }
  EXPECT_THAT(get_status().faults, ElementsAre(0, 0, to_mask(RelayFault::disagreeing)));
}

TEST_F(VotingTest, DegradesToTheLastRelayAsTheOthersFail) {
  publish(0, {{position, 0}, {power_element, 0}, {value, 0}});
  run_for(2s);
  EXPECT_THAT(get_status().faults, ElementsAre(to_mask(RelayFault::disagreeing), 0, 0));
  EXPECT_EQ(get_status().ready_count, 2);
  EXPECT_EQ(get_status().required_count, 2);
  silence_relay(1);
  run_for(4s);
  EXPECT_THAT(get_status().faults,
              ElementsAre(to_mask(RelayFault::disagreeing), to_mask(RelayFault::silent), 0));
  EXPECT_TRUE(get_status().can_detect());
  EXPECT_THAT(events, IsEmpty());
  publish(2, opening);
  EXPECT_THAT(events, SizeIs(1));
}

TEST_F(VotingTest, TwoRelaysMustAgreeUntilOneHasBadQuality) {
  start_site(2, all_inputs);
  publish(0, opening);
  run_for(2s);
  EXPECT_THAT(events, IsEmpty());
  EXPECT_FALSE(get_status().can_detect());
  publish(0, {{position, std::nullopt}, {power_element, std::nullopt}});
  run_for(2s);
  EXPECT_THAT(get_status().faults, ElementsAre(to_mask(RelayFault::invalid), 0, 0));
  publish(1, opening);
  EXPECT_THAT(events, SizeIs(1));
}

TEST_F(VotingTest, RelaysThatHaveNotBeenHeardYetStillCount) {
  const RelayInputSet inputs{{false, true, true}};
  const MonitoredElement element{{}, {inputs, inputs, inputs}};
  site = LossDetector({&element, 1}, 1, now);
  silence_relay(1);
  silence_relay(2);
  run_for(3s);
  publish(0, opening);
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(VotingTest, TwoContactsWithoutAFastSecondInputDoNotWaitForTheScan) {
  start_site(3, {{value, 150}, {position, 1}});
  publish(0, {{position, 0}});
  publish(1, {{position, 0}});
  EXPECT_THAT(events, SizeIs(1));
}

TEST_F(VotingTest, TheSequenceFollowsTheHighestThatIsKnown) {
  site.get_numbering().add_covered_sequence(0, 7);
  site.get_numbering().add_event({0, 9}, TimePoint(now - 5s), TimePoint(now));
  site.get_numbering().add_event({0, UINT32_MAX}, TimePoint(now + 1h), TimePoint(now));
  open_breaker();
  EXPECT_EQ(events.at(0).id, (EventId{0, 10}));
}

TEST_F(VotingTest, AKnownReportOfTheSameLossGivesItsSequence) {
  site.get_numbering().add_event({0, 9}, TimePoint(now - 400ms), TimePoint(now));
  open_breaker();
  EXPECT_EQ(events.at(0).id, (EventId{0, 9}));
}

TEST_F(VotingTest, ALateRetransmissionOfAReportedLossIsNoSecondEvent) {
  site.get_numbering().add_event({0, 9}, TimePoint(now - 1500ms), TimePoint(now));
  open_breaker(2s);
  EXPECT_THAT(events, IsEmpty());
}

TEST(EventNumbering, WithoutATableTheSequenceExceedsEveryCountedOne) {
  const EventNumbering numbering(1);
  const TimePoint time(1'800'000'000s);
  const std::uint32_t first = numbering.choose_sequence(0, time, time).value_or(0);
  EXPECT_GT(first, 100'000'000);
  EXPECT_GT(numbering.choose_sequence(0, time + 2s, time + 2s), first + 1);
}

TEST_F(VotingTest, AFaultBeforeTheOpeningDoesNotReduceASupplysLostPower) {
  for (const auto& [value_mw, duration, expected_kw] :
       std::vector<std::tuple<double, Duration, int>>{{37, 300ms, 150'000},
                                                      {-200, 150ms, 150'000},
                                                      {90, 700ms, 150'000},
                                                      {90, 800ms, 90'000},
                                                      {180, 300ms, 180'000}}) {
    start_site(3, all_inputs);
    site.set_supply(0, true);
    for (std::uint8_t relay = 0; relay < 3; ++relay) {
      publish(relay, {{value, value_mw}});
    }
    run_for(duration);
    open_breaker();
    EXPECT_EQ(events.at(0).power_kw, expected_kw) << value_mw;
  }
}

TEST_F(VotingTest, AFallingValueConfirmsALossSignalAndAFailedRestartIsNoLoss) {
  site.set_supply(0, true);
  for (const auto& [inputs, duration] :
       std::vector<std::pair<Inputs, Duration>>{{{{loss_signal, 1}}, 700ms},
                                                {{{value, 100}}, 1s},
                                                {{{value, 0}, {power_element, 0}}, 1s},
                                                {{{loss_signal, 0}}, 300ms},
                                                {{{power_element, 1}}, 80ms},
                                                {{{power_element, 0}, {loss_signal, 1}}, 2s}}) {
    for (std::uint8_t relay = 0; relay < 3; ++relay) {
      publish(relay, inputs);
    }
    run_for(duration);
  }
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events[0].power_kw, 150'000);
}

TEST_F(VotingTest, ASecondOpeningWithinTheLossWindowIsNoSecondEvent) {
  start_site(1, {{position, 1}, {power_element, 1}});
  publish(0, opening);
  run_for(300ms);
  publish(0, {{position, 1}, {power_element, 1}});
  run_for(400ms);
  publish(0, opening);
  run_for(350ms);
  publish(0, opening);
  EXPECT_THAT(events, SizeIs(1));
}

TEST_F(VotingTest, ABriefExpiryDoesNotHideALoss) {
  silence_relay(0);
  silence_relay(1);
  run_for(time_to_live + 20ms);
  open_breaker();
  EXPECT_THAT(events, SizeIs(1));
}

TEST_F(VotingTest, VanishedPowerIsALossAfterTheDelay) {
  for (const auto& [is_supply, has_other_event, delay] :
       std::vector<std::tuple<bool, bool, Duration>>{{true, true, 300ms}, {false, false, 300ms}}) {
    start_site(3, all_inputs, {.power_loss_delay = 300ms});
    site.set_supply(0, is_supply);
    const TimePoint lost_at(now);
    if (has_other_event) {
      site.get_numbering().add_event({1, 1}, lost_at, lost_at);
    }
    publish(0, {{value, 0}, {power_element, 0}});
    publish(1, {{value, 0}, {power_element, 0}});
    run_for(5s);
    ASSERT_THAT(events, SizeIs(1));
    EXPECT_EQ(events[0].detected_at, lost_at + delay);
    EXPECT_EQ(events[0].power_kw, 150'000);
  }
}

TEST_F(VotingTest, AnUnrelatedEventDoesNotHideALinesVanishedPower) {
  site.get_numbering().add_event({1, 1}, TimePoint(now), TimePoint(now));
  publish(0, {{value, 0}, {power_element, 0}});
  publish(1, {{value, 0}, {power_element, 0}});
  run_for(5s);
  EXPECT_KNOWN_BUG(!events.empty());
}

/// One relay, which is heard again after a gap of 2 s.
class LanOutageTest : public VotingTest {
 protected:
  LanOutageTest() {
    start_site(1, {{value, 150}, {position, 1}, {power_element, 1}});
    silence_relay(0);
    run_for(2s);
  }

  std::span<const Detection> report_opening(double value_mw) {
    const std::array readings = {RelayReading{0, 0, position, 0},
                                 RelayReading{0, 0, power_element, 0},
                                 RelayReading{0, 0, value, value_mw}};
    return site.handle_message({readings, time_to_live, 2s, 1500ms}, get_instant());
  }
};

TEST_F(LanOutageTest, AnOldLossIsDatedBack) {
  const TimePoint returned_at(now);
  EXPECT_THAT(report_opening(0), SizeIs(0));
  run_for(1s);
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events[0].detected_at, returned_at - 1500ms);
}

TEST_F(LanOutageTest, ALossIsNewIfTheValueStillShowsPower) {
  const auto detections = report_opening(150);
  ASSERT_THAT(detections, SizeIs(1));
  EXPECT_EQ(detections[0].detected_at, TimePoint(now));
}

TEST_F(LanOutageTest, AnotherDetectorsReportReplacesTheEstimate) {
  EXPECT_THAT(report_opening(0), SizeIs(0));
  site.get_numbering().add_event({0, 1}, TimePoint(now), TimePoint(now));
  run_for(1s);
  EXPECT_THAT(events, SizeIs(0));
}

TEST_F(VotingTest, APulsedLossSignalAndItsRunDownAreOneLoss) {
  start_site(1, all_inputs);
  site.set_supply(0, true);
  publish(0, {{loss_signal, 1}});
  for (int step = 1; step <= 8; ++step) {
    run_for(250ms);
    publish(0, {{value, 150 - 18 * step}, {loss_signal, step < 4 ? 1 : 0}});
  }
  publish(0, opening);
  publish(0, {{value, 0}});
  run_for(2s);
  EXPECT_THAT(events, SizeIs(1));
  publish(0, all_inputs);
  run_for(2s);
  publish(0, opening);
  EXPECT_THAT(events, SizeIs(2));
}

}  // namespace
}  // namespace ras
