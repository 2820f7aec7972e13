// The two detectors of a site, 80 ms apart, on one supply whose table assumes 300 MW.

#include "field/detector/detector.hpp"
#include "tests/field/field_fixture.hpp"

namespace ras {
namespace {

class PowerComparisonTest : public FieldFixture {
 protected:
  void SetUp() override {
    start_detector(0);
    start_detector(1);
  }

  void start_detector(std::uint32_t side) {
    constexpr RelayInputSet inputs{{true, true, true}};
    node = std::make_unique<Detector>(NodeId{Role::detector, side}, layout,
                                      std::vector<MonitoredElement>{{{0}, {inputs}}}, TableId{},
                                      ClockReading{now, TimePoint(now)});
    confirm_time();
    if (has_table) {
      ArmingTable table = make_table(4);
      table.common.contingencies[0] = {.power_kw = 300'000, .min_power_kw = 285'000};
      report_relay(1, scales.at(side) * power_mw);
      advance_to(now);
      // The section format of a table without a storm budget has no powers.
      table.common.storm.assured_count = 3;
      TableImage image = make_image(4, table);
      image.header.format_level = format_level;
      deliver_image(image);
      deliver(controller, make_lease(4));
    }
    detectors.at(side) = std::move(node);
  }

  void report_relay(double position, double value_mw) {
    const std::array readings = {RelayReading{0, 0, RelayInput::value, value_mw},
                                 RelayReading{0, 0, RelayInput::position, position},
                                 RelayReading{0, 0, RelayInput::power_element, position}};
    node->handle_relay_message({readings, 1h}, {}, now);
  }

  /// Calls action with each running detector in node, and queues its readings for the partner.
  void visit_detectors(const std::function<void(std::uint32_t)>& action) {
    for (std::uint32_t side = 0; side < 2; ++side) {
      node = std::move(detectors.at(side));
      if (node) {
        action(side);
        for (const PowerReadings& readings : take_messages<PowerReadings>()) {
          in_flight_.emplace(std::pair(now + 80ms, 1 - side), readings);
        }
        detectors.at(side) = std::move(node);
      }
    }
  }

  void run_for(Duration duration) {
    for (const Duration end = now + duration; now < end; now += 10ms) {
      visit_detectors([&](std::uint32_t side) {
        report_relay(1, side == frozen_side ? 300 : scales.at(side) * power_mw);
        for (auto [item, last] = in_flight_.equal_range({now, side}); item != last && is_link_up;
             ++item) {
          deliver({Role::detector, 1 - side}, item->second);
        }
        if (meter_mw && now % 1s == 0s) {
          deliver(controller,
                  PowerReadings{TimePoint(now), node->get_id(), {{0, *meter_mw, *meter_mw}}});
        }
        advance_to(now);
      });
    }
  }

  /// Returns the report of each running detector.
  std::vector<EventRecord> open_breaker() {
    std::vector<EventRecord> reports;
    visit_detectors([&](std::uint32_t /*side*/) {
      report_relay(0, 0);
      reports.push_back(take_messages<EventNotice>().at(0).event);
    });
    return reports;
  }

  void expect_reports(std::optional<std::int32_t> expected_kw) {
    for (const EventRecord& report : open_breaker()) {
      EXPECT_EQ(report.power_kw, expected_kw);
      EXPECT_FALSE(yields_to_partner(report));
    }
  }

  std::array<std::unique_ptr<FieldNode>, 2> detectors;
  std::array<double, 2> scales{1, 1};
  /// Its value stays at 300 MW.
  std::optional<std::uint32_t> frozen_side;
  double power_mw = 300;
  std::optional<float> meter_mw;
  FormatLevel format_level = FormatLevel::level_0;
  bool has_table = true;
  bool is_link_up = true;

 private:
  /// By arrival time and recipient.
  std::multimap<std::pair<Duration, std::uint32_t>, PowerReadings> in_flight_;
};

TEST_F(PowerComparisonTest, ReportOfAReadingFromBeforeAFallYieldsIfLaterReadingsWereLost) {
  run_for(3s);
  is_link_up = false;
  power_mw = 240;
  run_for(1100ms);
  for (const EventRecord& report : open_breaker()) {
    EXPECT_TRUE(report.power_kw == 240'000 || yields_to_partner(report)) << *report.power_kw;
  }
}

TEST_F(PowerComparisonTest, ReportsThatDifferAfterARealFallAreNotBothImmediate) {
  for (Duration age = 0ms; age < 1200ms; age += 10ms) {
    scales = {1, 1};
    run_for(3s);
    // Detector 1 sees the fall 50 ms before detector 0.
    scales[1] = 0.6;
    run_for(50ms);
    scales[0] = 0.6;
    run_for(age);
    const std::vector<EventRecord> reports = open_breaker();
    EXPECT_TRUE(reports.at(0).power_kw == reports.at(1).power_kw ||
                std::ranges::any_of(reports, yields_to_partner))
        << age.count();
  }
}

class FaultyDetectorTest : public PowerComparisonTest,
                           public testing::WithParamInterface<double> {};

TEST_P(FaultyDetectorTest, AFaultAtAnyTimeBeforeTheLossChangesNoReport) {
  for (const Duration age : {10ms, 50ms, 150ms, 400ms, 700ms, 800ms, 900ms, 1500ms, 5000ms}) {
    SCOPED_TRACE(age.count());
    scales = {1, 1};
    run_for(3s);
    scales[1] = GetParam();
    run_for(age);
    const std::vector<EventRecord> reports = open_breaker();
    EXPECT_EQ(reports.at(0).power_kw, 300'000);
    EXPECT_EQ(reports.at(1).power_kw, 300'000);
    EXPECT_FALSE(yields_to_partner(reports[0]));
    // By then the faulty detector has seen that its partner's value stays.
    EXPECT_TRUE(age < 1500ms || !yields_to_partner(reports[1]));
  }
}

TEST_P(FaultyDetectorTest, ARealFallIsReportedBesideAnEarlierFault) {
  run_for(2s);
  scales[0] = GetParam();
  run_for(1s);
  // At a scale of 1.5, the faulty detector now reads what the table assumes.
  power_mw = 200;
  run_for(1s);
  expect_reports(200'000);
}

TEST_P(FaultyDetectorTest, TheMeterDecidesBetweenDetectorsThatNeverAgreed) {
  meter_mw = 200;
  power_mw = 200;
  scales[0] = GetParam();
  start_detector(0);
  start_detector(1);
  run_for(3s);
  meter_mw.reset();
  run_for(20s);
  expect_reports(200'000);
}

TEST_P(FaultyDetectorTest, ARestartedDetectorTakesItsPartnersValueWithNoTableOrMeter) {
  power_mw = 200;
  run_for(3s);
  has_table = false;
  scales[1] = GetParam();
  start_detector(1);
  run_for(300ms);
  expect_reports(200'000);
}

TEST_P(FaultyDetectorTest, WithNoThirdSourceNeitherValueIsReported) {
  has_table = false;
  scales[1] = GetParam();
  start_detector(0);
  start_detector(1);
  run_for(2s);
  expect_reports(std::nullopt);
}

TEST_P(FaultyDetectorTest, AReportThatTheMeterDisputesYieldsToAnUnheardPartner) {
  is_link_up = false;
  meter_mw = 300;
  scales[0] = GetParam();
  run_for(3s);
  const auto reports = open_breaker();
  EXPECT_TRUE(yields_to_partner(reports.at(0)));
  EXPECT_FALSE(yields_to_partner(reports.at(1)));
  EXPECT_TRUE(outranks_report(reports[1], reports[0]));
}

INSTANTIATE_TEST_SUITE_P(Scales, FaultyDetectorTest, testing::Values(0.001, 0.6, 1.5, 10, -1));

TEST_F(PowerComparisonTest, OneDetectorReportsARealFallJustAfterItsPartnerHasStopped) {
  run_for(3s);
  detectors[1].reset();
  power_mw = 180;
  run_for(1400ms);
  expect_reports(180'000);
}

TEST_F(PowerComparisonTest, AWrongMeterDoesNotOverruleTwoDetectors) {
  meter_mw = 300;
  power_mw = 180;
  run_for(5s);
  expect_reports(180'000);
}

TEST_F(PowerComparisonTest, TheMeterExposesAFrozenDetector) {
  run_for(2s);
  scales[0] = 1.5;
  meter_mw = 200;
  power_mw = 200;
  run_for(4s);
  expect_reports(200'000);
}

TEST_F(PowerComparisonTest, AFrozenValueLosesToOneThatKeepsChangingWithNoMeter) {
  for (const double step_mw : {-50, 50}) {
    power_mw = 300;
    run_for(3s);
    frozen_side = step_mw > 0 ? 0 : 1;
    for (const double change_mw : {2 * step_mw, step_mw / 50}) {
      power_mw += change_mw;
      run_for(2500ms);
    }
    expect_reports(1000 * power_mw);
  }
}

class WitnessTest : public PowerComparisonTest {
 protected:
  WitnessTest() { format_level = FormatLevel::level_1; }

  /// What each report lets the entry rule count.
  std::vector<std::int32_t> list_confirmed_powers_kw() {
    std::vector<std::int32_t> powers_kw;
    for (const EventRecord& report : open_breaker()) {
      powers_kw.push_back(std::min(report.power_kw.value_or(0), report.witness_kw.value_or(0)));
    }
    return powers_kw;
  }
};

TEST_F(WitnessTest, ThePartnerConfirmsARise) {
  run_for(2s);
  power_mw = 400;
  run_for(200ms);
  EXPECT_THAT(list_confirmed_powers_kw(), testing::ElementsAre(400'000, 400'000));
}

TEST_F(WitnessTest, BothReportsConfirmADriftThatNoReadingHasShown) {
  run_for(2s);
  power_mw = 306;
  run_for(10ms);
  EXPECT_THAT(list_confirmed_powers_kw(), testing::ElementsAre(306'000, 306'000));
}

TEST_F(WitnessTest, ADetectorAloneConfirmsNothing) {
  run_for(2s);
  detectors[1].reset();
  scales[0] = 10;
  run_for(4s);
  EXPECT_THAT(list_confirmed_powers_kw(), testing::ElementsAre(0));
}

TEST_F(WitnessTest, TheMeterConfirmsADetectorAlone) {
  detectors[1].reset();
  meter_mw = power_mw = 400;
  run_for(4s);
  EXPECT_THAT(list_confirmed_powers_kw(), testing::ElementsAre(400'000));
}

TEST_F(WitnessTest, OneFaultyDetectorNeverConfirmsItsOwnValue) {
  for (const Duration age : {10ms, 100ms, 400ms, 3000ms}) {
    scales = {1, 1};
    run_for(3s);
    scales[0] = 10;
    run_for(age);
    EXPECT_THAT(list_confirmed_powers_kw(), testing::Each(testing::Le(300'000)));
  }
}

TEST_F(WitnessTest, TheMeterBoundsAnErrorThatBothDetectorsShare) {
  meter_mw = 300;
  scales = {10, 10};
  run_for(4s);
  EXPECT_THAT(list_confirmed_powers_kw(), testing::ElementsAre(300'000, 300'000));
}

TEST_F(PowerComparisonTest, ReadingsOfAnotherSiteOrAnOldDateAreDropped) {
  visit_detectors([&](std::uint32_t side) {
    const std::vector<PowerReading> readings = {{0, 50, 50, PowerStanding::verified}};
    deliver({Role::detector, 2}, PowerReadings{TimePoint(now), node->get_id(), readings});
    deliver({Role::detector, 1 - side},
            PowerReadings{TimePoint(now - 1s), node->get_id(), readings});
    EXPECT_EQ(get_drop_count(DropCause::unauthorized), 1);
    EXPECT_EQ(get_drop_count(DropCause::expired), 1);
  });
}

}  // namespace
}  // namespace ras
