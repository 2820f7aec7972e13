#include "controller/alarms/detection_health.hpp"

#include <gmock/gmock.h>

#include "arming/calculation/compute_table.hpp"
#include "controller/alarms/protection_state.hpp"
#include "controller/alarms/what_if.hpp"
#include "grid/detector_sites.hpp"
#include "sim/physics/grid_generator.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// A line whose four detectors report three working relays at 100 MW.
class DetectionHealthTest : public testing::Test {
 protected:
  DetectionHealthTest() {
    for (std::uint32_t index = 0; index < 2 * model.detector_sites.size(); ++index) {
      health.detectors.push_back({.node = {Role::detector, index}, .is_silent = false});
    }
    report_status(sites.at(0), healthy);
    report_status(sites.at(1), healthy);
  }

  void report_status(std::uint32_t site, const ElementStatus& status) {
    telemetry.add_sample({.point = {PointKind::branch_from, model.contingencies[line].element},
                          .value = 100,
                          .measured_at = now},
                         now);
    for (NodeHealth& detector : std::span(health.detectors).subspan(2UL * site, 2)) {
      detector.heard_at[0] = now;
      detector.heartbeat.elements = {status};
      update_element_health(model, telemetry, detector);
    }
  }

  DetectionState get_state() const { return assess_detection(model, health, line).state; }

  std::vector<std::string> list_alarms() const {
    std::vector<Alarm> alarms;
    add_detection_alarms(model, health, alarms);
    std::vector<std::string> texts;
    std::ranges::transform(alarms, std::back_inserter(texts),
                           [](const Alarm& alarm) { return alarm.get_key() + " " + alarm.detail; });
    return texts;
  }

  static constexpr ContingencyId line = 7;
  const GridModel model = sim::generate_grid({24, 3, 96, 8}, 1);
  const std::vector<std::uint32_t> sites = list_contingency_sites(model.contingencies[line]);
  const ElementStatus healthy{line, 3, 3, 2, {}, true, 100};
  TelemetryStore telemetry{model};
  FieldHealth health;
  TimePoint now{100s};
};

TEST_F(DetectionHealthTest, SupplyWithReversedRelaysIsUnprotectedUnlessItsTableIgnoresTheirValue) {
  for (SubstationId id = 0; id < model.substations.size(); ++id) {
    health.substations.push_back({.node = {Role::substation, id}, .is_silent = false});
  }
  ComputedTable computed =
      compute_table(model, make_nominal_snapshot(model), make_default_settings(model), {});
  const auto assess_supply = [&](float relay_mw, bool is_armed) {
    for (int count = 0; count < 7; ++count) {
      now += 1s;
      telemetry.add_sample({.point = {PointKind::generator, model.contingencies[0].element},
                            .value = 200,
                            .measured_at = now},
                           now);
      report_status(model.contingencies[0].detector_site, {0, 3, 3, 2, {}, true, relay_mw});
    }
    ControllerView view;
    view.field = std::make_shared<const FieldHealth>(health);
    view.status.is_armed = is_armed;
    ArmingMatrix matrix;
    matrix.rows.resize(1);
    return assess_protection(model, view, computed, matrix).front().state;
  };
  EXPECT_EQ(assess_supply(200, true), ProtectionState::on_table);
  EXPECT_EQ(assess_supply(200, false), ProtectionState::on_default);
  EXPECT_EQ(assess_supply(-200, true), ProtectionState::unprotected);
  computed.table.common.contingencies[0].min_power_kw = 0;
  EXPECT_EQ(assess_supply(-200, true), ProtectionState::on_table);
  EXPECT_EQ(assess_supply(-200, false), ProtectionState::unprotected);
}

TEST_F(DetectionHealthTest, DetectorsThatDifferGetTheMeterAndAreAlarmedAfterFiveSeconds) {
  NodeHealth& faulty = health.detectors[2UL * sites[0]];
  NodeHealth& partner = health.detectors[faulty.node.index + 1];
  const auto report_power = [&](float power_mw, PowerStanding standing) {
    now += 1s;
    report_status(sites[0], {line, 3, 3, 2, {}, true, 100, PowerStanding::verified});
    faulty.heartbeat.elements = {{line, 3, 3, 2, {}, true, power_mw, standing}};
    update_element_health(model, telemetry, faulty);
    compare_with_partner(model, telemetry, faulty, partner);
    return compare_with_partner(model, telemetry, partner, faulty);
  };
  EXPECT_THAT(report_power(101, PowerStanding::verified), ElementsAre());
  for (int count = 0; count < 6; ++count) {
    EXPECT_THAT(list_alarms(), ElementsAre());
    EXPECT_THAT(report_power(80, PowerStanding::refuted),
                ElementsAre(testing::Field(&PowerReading::power_mw, 100)));
  }
  EXPECT_EQ(get_state(), DetectionState::degraded);
  EXPECT_THAT(assess_detection(model, health, line).input_faults,
              ElementsAre(HasSubstr("reads 80 MW, but its partner reads 100 MW")));
  report_power(100, PowerStanding::verified);
  EXPECT_THAT(list_alarms(), ElementsAre());
}

TEST_F(DetectionHealthTest, FollowsTheRelaysAndDetectorsOfBothEnds) {
  EXPECT_EQ(get_state(), DetectionState::normal);
  EXPECT_THAT(list_alarms(), ElementsAre());
  constexpr RelayFaultMask silent = to_mask(RelayFault::silent);
  report_status(sites[1], {line, 3, 2, 2, {0, silent, 0}, true, 100});
  EXPECT_EQ(get_state(), DetectionState::degraded);
  EXPECT_EQ(count_ready_relays(health, sites[1], line), 2);
  EXPECT_THAT(
      list_alarms(),
      ElementsAre(testing::ContainsRegex("^detection_degraded/contingency:7 .*relay 1: silent")));
  report_status(sites[1], {line, 3, 0, 1, {silent, silent, silent}});
  EXPECT_EQ(get_state(), DetectionState::partial);
  EXPECT_THAT(list_alarms(), ElementsAre(HasSubstr("detection_lost/contingency:7")));
  health.detectors[2UL * sites[0]].is_silent = health.detectors[2UL * sites[0] + 1].is_silent =
      true;
  EXPECT_EQ(get_state(), DetectionState::lost);
}

TEST_F(DetectionHealthTest, WhatIfShowsTheShedOfALineThatOneEndWatches) {
  const ComputedTable computed =
      compute_table(model, make_nominal_snapshot(model), make_default_settings(model));
  health.substations.assign(model.substations.size(), {.is_silent = false});
  report_status(sites[1], {line, 3, 0, 1});
  ASSERT_EQ(get_state(), DetectionState::partial);
  const WhatIf result = evaluate_what_if(model, computed, &health, {&line, 1});
  EXPECT_THAT(result.undetectable_contingencies, ElementsAre());
  EXPECT_EQ(result.explanation.assurance, Assurance::alarmed);
}

TEST_F(DetectionHealthTest, TheSubstationsMeterExposesAWrongPickupAndAWrongSign) {
  for (int second = 0; second <= 5; ++second, now += 1s) {
    EXPECT_EQ(get_state(), DetectionState::normal);
    report_status(sites[0], {line, 3, 3, 2, {}, false, 100});
    report_status(sites[1], {line, 3, 3, 2, {}, true, -100});
  }
  EXPECT_EQ(get_state(), DetectionState::partial);
  EXPECT_THAT(list_alarms(), ElementsAre(testing::AllOf(
                                 HasSubstr("read less than the pickup"),
                                 HasSubstr("read -100 MW, but the substation measures 100 MW"))));
}

}  // namespace
}  // namespace ras
