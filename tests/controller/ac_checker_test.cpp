#include "controller/tables/ac_checker.hpp"

#include <gmock/gmock.h>

#include "arming/local_default/compute_default.hpp"
#include "arming/optimization/table_plan.hpp"
#include "controller/tables/table_calculator.hpp"
#include "tests/arming/load_pocket.hpp"

namespace ras {
namespace {

History make_history(const GridModel& model, const Settings& settings) {
  History history;
  history.settings.push_back(
      std::make_shared<SettingsRevision>(SettingsRevision{.settings = settings}));
  history.default_table = std::make_shared<const StoredTable>(
      make_stored_table(compute_default_table(model, settings), {}, {}, 0));
  return history;
}

class AcCheckerTest : public testing::Test {
 protected:
  std::shared_ptr<const GridSnapshot> take_snapshot() const {
    return std::make_shared<GridSnapshot>(make_nominal_snapshot(model));
  }

  ComputedTable compute_table_with(const AcFindings& findings) const {
    return compute_corrected_table(model, *take_snapshot(), settings, {}, findings);
  }

  GridModel model = make_load_pocket(reactive_overload);
  Settings settings = make_default_settings(model);
  History history = make_history(model, settings);
  AcChecker checker{model};
};

TEST_F(AcCheckerTest, RunsOneCheckAtATimeAndOneForEachSnapshot) {
  const auto snapshot = take_snapshot();
  const Computation check = checker.start_check(snapshot, history).value();
  EXPECT_FALSE(checker.start_check(take_snapshot(), history));
  EXPECT_EQ(checker.get_findings(0), nullptr);
  checker.handle_result(check.run(1));
  EXPECT_THAT(list_vouching_models(compute_table_with(*checker.get_findings(0)).details),
              testing::ElementsAre("ac"));
  EXPECT_FALSE(checker.start_check(snapshot, history));
  EXPECT_TRUE(checker.start_check(take_snapshot(), history));
}

TEST_F(AcCheckerTest, PausesForThreeTimesItsDurationOnceEverySliceIsOfThePresentTopology) {
  const auto start_check = [&](Duration time, std::vector<std::uint32_t> open_generators = {}) {
    GridSnapshot snapshot = make_nominal_snapshot(model);
    snapshot.time = TimePoint{time};
    return checker.start_check(
        std::make_shared<GridSnapshot>(snapshot), history,
        {std::make_shared<TablePlan>(TablePlan{.open_generators = std::move(open_generators)})});
  };
  // Each takes 3 s, and the pauses are 4 s.
  for (Duration time = 44s; time <= 100s; time += 7s) {
    checker.handle_result(start_check(time).value().run(1), TimePoint{time + 3s});
    EXPECT_FALSE(start_check(time + 6s));
  }
  EXPECT_FALSE(start_check(111s));
  checker.handle_result(start_check(112s).value().run(1), TimePoint{115s});
  EXPECT_FALSE(start_check(116s));
  checker.handle_result(start_check(117s, {0}).value().run(1), TimePoint{120s});
  EXPECT_TRUE(start_check(124s, {0}));
}

TEST_F(AcCheckerTest, FollowerChecksEveryTableOfASmallGridAndEverySixthOfTheLargest) {
  const auto count_checks = [&] {
    TableCalculator calculator(model);
    const auto snapshot = std::make_shared<const GridSnapshot>();
    int count = 0;
    for (int period = 0; period < 12; ++period) {
      count += calculator.make_follower_table({snapshot, history}) ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(count_checks(), 12);
  model.contingencies.resize(1000);
  model.branches.resize(16000);
  EXPECT_EQ(count_checks(), 2);
}

TEST_F(AcCheckerTest, OtherSettingsOrAnotherLeaderKeepTheCorrectionAndDropTheClaim) {
  checker.handle_result(checker.start_check(take_snapshot(), history).value().run(1));
  const auto checked = std::make_shared<const StoredTable>(
      make_stored_table(compute_table_with(*checker.get_findings(0)), {.version = 1}, {}, 0));
  for (const auto& findings : {checker.get_findings(1), inherit_stored_findings(model, checked)}) {
    const TableDetails details = compute_table_with(*findings).details;
    EXPECT_THAT(list_vouching_models(details), testing::ElementsAre("dc"));
    EXPECT_EQ(details.contingencies[0].armed_mw, 20);
  }
}

TEST(AcChecker, KeepsAFailedPairWhileItSolvesTheOtherSlices) {
  const GridModel model = make_weak_pair_pocket();
  const Settings settings = make_default_settings(model);
  const GridSnapshot snapshot = make_nominal_snapshot(model);
  History history = make_history(model, settings);
  history.tables[{}] = std::make_shared<const StoredTable>(
      make_stored_table(compute_table(model, snapshot, settings), {.version = 1}, {}, 0));
  AcChecker checker(model);
  std::string verdicts;
  for (int count = 0; count < 30; ++count) {
    checker.handle_result(
        checker.start_check(std::make_shared<GridSnapshot>(snapshot), history).value().run(1));
    const ComputedTable computed =
        compute_corrected_table(model, snapshot, settings, {}, *checker.get_findings(0));
    history.tables[{}] =
        std::make_shared<const StoredTable>(make_stored_table(computed, {.version = 1}, {}, 0));
    verdicts += computed.details.alarmed_cases.empty() ? 'v' : 'a';
  }
  EXPECT_THAT(verdicts, testing::MatchesRegex("v{0,7}a+"));
}

}  // namespace
}  // namespace ras
