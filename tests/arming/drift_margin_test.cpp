#include <rapidcheck.h>

#include <numeric>

#include "arming/network/drift_exposure.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

TEST(MaxChange, IsTheSumOfAFewZonesAndAMultipleOfTheNormOfMany) {
  EXPECT_FLOAT_EQ(compute_max_change(Eigen::Array3f(3, -2, 0.1F), 0), 5.1F);
  EXPECT_FLOAT_EQ(compute_max_change(Eigen::ArrayXf::Ones(100), 0), 25);
  EXPECT_FLOAT_EQ(compute_max_change(Eigen::ArrayXf::Zero(5), 2), 5);
  EXPECT_FLOAT_EQ(compute_max_change(Eigen::Array2f(10, -10), 1), 20 + std::sqrt(4.25F));
  EXPECT_EQ(compute_max_change(Eigen::ArrayXf::Zero(5), 0), 0);
}

TEST(MaxChange, IsSubadditive) {
  EXPECT_TRUE(rc::check([] {
    const auto draw_value = [] {
      return std::pow(float(*rc::gen::resize(rc::kNominalSize, rc::gen::inRange(-9, 10))), 3.0F);
    };
    const Eigen::ArrayXf first = Eigen::ArrayXf::NullaryExpr(20, draw_value);
    const Eigen::ArrayXf second = Eigen::ArrayXf::NullaryExpr(20, draw_value);
    const float norm = std::abs(draw_value());
    RC_ASSERT(compute_max_change(first + second, norm) <=
              1.0001F * (compute_max_change(first, norm) + compute_max_change(second, 0)));
  }));
}

class DriftMarginTest : public ArmingTest, public testing::WithParamInterface<float> {
 protected:
  /// Bit z of directions says whether the load of zone z has risen or fallen by the drift.
  OperatingPoint make_drifted_point(std::uint32_t directions) const {
    OperatingPoint point = make_operating_point(model, snapshot);
    const double load_mw = std::reduce(point.feeder_mw.begin(), point.feeder_mw.end());
    for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
      const bool has_risen = (directions >> model.get_feeder_zone(feeder) & 1) != 0;
      point.feeder_mw[feeder] *= 1 + (has_risen ? GetParam() : -GetParam());
    }
    const double scale = std::reduce(point.feeder_mw.begin(), point.feeder_mw.end()) / load_mw;
    for (std::size_t unit = 0; unit < model.generators.size(); ++unit) {
      point.generator_mw[unit] *= model.generators[unit].is_interconnector ? 1 : scale;
    }
    point.generator_mw = PowerFlow(model, point.topology)
                             .solve(point.feeder_mw, point.generator_mw)
                             .generator_output_mw;
    return point;
  }

  void check_every_case(double max_alarmed_share) {
    snapshot.zone_drifts.assign(model.zones.size(), GetParam());
    const ComputedTable computed = compute();
    std::vector<Contingencies> cases = list_all_cases();
    const double max_alarmed_count = max_alarmed_share * double(cases.size());
    ASSERT_FALSE(is_alarmed(computed.details, {}));
    const auto alarmed_count =
        std::erase_if(cases, [&](const auto& ids) { return is_alarmed(computed.details, ids); });
    ASSERT_LT(alarmed_count, max_alarmed_count);
    for (std::uint32_t directions = 0; directions < 1U << model.zones.size(); ++directions) {
      TableDetails drifted{.contingencies = computed.details.contingencies};
      store_operating_point(make_drifted_point(directions), drifted);
      for (const Contingencies& ids : cases) {
        ASSERT_LE(assess_entry(model, drifted, ids, list_entry(computed, ids)).max_loading_percent,
                  100)
            << testing::PrintToString(ids) << " with directions " << directions;
      }
    }
  }
};

TEST_P(DriftMarginTest, EveryUnalarmedCaseIsSecureWithEveryZoneAtEitherExtreme) {
  check_every_case(0.1);
}

TEST_P(DriftMarginTest, EveryUnalarmedCaseIsSecureIfDriftAloneCanOverloadABranch) {
  strengthen_frequency_response();
  const ComputedTable before = compute();
  const ContingencyId line = find_largest_line(before);
  model.branches[model.contingencies[line].element].emergency_rating_mw =
      1.011 * before.details.contingencies[line].flow_mw;
  check_every_case(0.1);
}

INSTANTIATE_TEST_SUITE_P(Drifts, DriftMarginTest, testing::Values(0.012F, 0.04F));

/// Drift alone can take the branch of the line contingency to its rating.
class DriftOverloadTest : public ArmingTest {
 protected:
  DriftOverloadTest() {
    strengthen_frequency_response();
    model.branches[model.contingencies[line].element].emergency_rating_mw =
        1.03 * before.details.contingencies[line].flow_mw;
    snapshot.zone_drifts.assign(model.zones.size(), 0.05F);
  }

  const ComputedTable before = compute();
  const ContingencyId line = find_largest_line(before);
  const ZoneId zone = model.get_feeder_zone(list_entry(before, {line}).front());
};

TEST_F(DriftOverloadTest, EveryEntryShedsForTheBranch) {
  const ComputedTable computed = compute();
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    EXPECT_FALSE(is_alarmed(computed.details, Contingencies{id})) << id;
    EXPECT_TRUE(std::ranges::any_of(list_entry(computed, {id}), [&](FeederId feeder) {
      return model.get_feeder_zone(feeder) == zone;
    })) << id;
  }
}

TEST_F(DriftOverloadTest, OnlyTheBranchIsAlarmedIfNoFeederRelievesIt) {
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if (model.get_feeder_zone(feeder) == zone) {
      settings.inhibited_feeders.push_back(feeder);
    }
  }
  const TableDetails details = compute().details;
  EXPECT_FALSE(is_alarmed(details, {}));
  ASSERT_EQ(details.base_overloads.size(), 1);
  EXPECT_EQ(details.base_overloads[0].branch, model.contingencies[line].element);
  EXPECT_THAT(details.alarms, has_alarm(ArmingAlarmKind::base_overload));
}

enum class Unavailability : std::uint8_t { zone_cap, degraded, silent, failed_breaker };

class UnrelievedBranchTest : public DriftOverloadTest,
                             public testing::WithParamInterface<Unavailability> {};

TEST_P(UnrelievedBranchTest, IsABaseOverloadThatAlarmsNoDistantSingle) {
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if (model.get_feeder_zone(feeder) != zone) {
      continue;
    }
    SubstationHealth& health = snapshot.substations[model.get_feeder_substation(feeder)];
    switch (GetParam()) {
      case Unavailability::zone_cap:
        settings.zone_caps_mw[zone] = 0;
        break;
      case Unavailability::degraded:
        health = SubstationHealth::degraded;
        break;
      case Unavailability::silent:
        health = SubstationHealth::silent;
        break;
      case Unavailability::failed_breaker:
        snapshot.feeders[feeder].has_failed_breaker = true;
        break;
    }
  }
  const TableDetails details = compute().details;
  ASSERT_EQ(details.base_overloads.size(), 1);
  EXPECT_EQ(details.base_overloads[0].branch, model.contingencies[line].element);
  std::size_t alarmed_count = 0;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    alarmed_count += is_alarmed(details, Contingencies{id}) ? 1 : 0;
  }
  EXPECT_LT(alarmed_count, model.contingencies.size() / 2);
}

INSTANTIATE_TEST_SUITE_P(Causes, UnrelievedBranchTest,
                         testing::Values(Unavailability::zone_cap, Unavailability::degraded,
                                         Unavailability::silent, Unavailability::failed_breaker));

}  // namespace
}  // namespace ras
