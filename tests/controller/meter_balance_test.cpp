#include "controller/alarms/meter_balance.hpp"

#include <ranges>

#include "grid/element_names.hpp"
#include "grid/measurement_points.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using namespace testing;

class MeterBalanceTest : public Test {
 protected:
  /// Returns the alarms of the last second. The meter of scaled_point reads scale times its power.
  std::vector<Alarm> measure_for(Duration duration, PointId scaled_point = {}, float scale = 1) {
    const auto points = list_substation_points(model);
    std::vector<Alarm> alarms;
    for (const TimePoint end = now + duration; now < end;) {
      grid.advance_to(now += 1s);
      for (const PointId point : points | std::views::join) {
        PointSample sample = grid.measure_point(point);
        sample.value *= point == scaled_point ? scale : 1;
        telemetry.add_sample(sample, now);
      }
      alarms.clear();
      balance.add_alarms(model, telemetry, now, alarms);
    }
    return alarms;
  }

  const GridModel& model = *get_test_model();
  TimePoint now{1'800'000'000s};
  sim::GridSimulation grid{model, {}, now};
  TelemetryStore telemetry{model};
  MeterBalance balance;
};

TEST_F(MeterBalanceTest, NamesThePointWithAWrongSignUntilItIsCorrected) {
  const auto feeder = static_cast<FeederId>(
      std::ranges::max_element(model.feeders, {}, &Feeder::load_mw) - model.feeders.begin());
  for (const auto& [point, kind] :
       {std::pair(PointId{PointKind::feeder, feeder}, ElementKind::feeder),
        std::pair(PointId{PointKind::generator, 0}, ElementKind::generator)}) {
    const std::string advice = "check the sign of " + get_element_name(model, {kind, point.index});
    EXPECT_THAT(measure_for(12s, point, -1), ElementsAre(Field(&Alarm::detail, HasSubstr(advice))));
    EXPECT_THAT(measure_for(3s), IsEmpty());
  }
}

TEST_F(MeterBalanceTest, WrongScaleNamesOnlyTheSubstation) {
  const auto alarms = measure_for(12s, {PointKind::generator, 0}, 0.001F);
  ASSERT_THAT(alarms, ElementsAre(Field(&Alarm::detail, Not(HasSubstr("sign")))));
  const SubstationId substation = model.buses[model.generators[0].bus].substation;
  EXPECT_THAT(alarms[0].elements, ElementsAre(ElementId{ElementKind::substation, substation}));
}

TEST_F(MeterBalanceTest, LoadStepsAndInvalidValuesRaiseNothing) {
  for (const double percent : {8.0, -20.0}) {
    grid.step_load(percent);
    EXPECT_THAT(measure_for(12s), IsEmpty());
  }
  EXPECT_THAT(measure_for(12s, {PointKind::generator, 0}, std::nanf("")), IsEmpty());
}

}  // namespace
}  // namespace ras
