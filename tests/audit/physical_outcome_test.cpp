// The physical outcome counts what the promises excuse.

#include "sim/audit/physical_outcome.hpp"

#include "base/files.hpp"
#include "sim/report/html_report.hpp"
#include "tests/audit/recorded_run.hpp"

namespace ras::sim {
namespace {

using namespace testing;

class PhysicalOutcomeTest : public RecordedRunTest {
 protected:
  void add_sample(double time_ms, double frequency_hz, double loading_percent) {
    add_record("frequency", time_ms,
               {{"frequency_hz", frequency_hz}, {"max_loading_percent", loading_percent}});
  }

  void add_excused_overload() {
    records_["physics"][0]["max_loading_percent"] = 170;
    tables_["7"]["details"]["alarmed_cases"] = {{1}};
  }

  json compute_outcome() {
    list_violated_promises();
    return summary_["outcome"];
  }
};

TEST_F(PhysicalOutcomeTest, SecureRunPasses) {
  EXPECT_EQ(compute_outcome()["insecure_episodes"], 0);
  EXPECT_EQ(summary_["verdict"], "passed");
  EXPECT_THAT(result_.text, AllOf(StartsWith("Physical outcome"), EndsWith("\nPASSED\n")));
}

TEST_F(PhysicalOutcomeTest, ExcusedOverloadIsCountedAndIsNoPass) {
  add_excused_overload();
  EXPECT_THAT(list_violated_promises(), IsEmpty());
  EXPECT_EQ(summary_["outcome"]["overloaded_episodes"], 1);
  EXPECT_EQ(summary_["verdict"], "insecure");
  EXPECT_THAT(result_.text, AllOf(HasSubstr("170.00%"), HasSubstr("\nINSECURE in 1 of 1 episodes"),
                                  Not(HasSubstr("PASSED"))));
  EXPECT_THAT(read_file(write_html_report(directory_.get_path())),
              AllOf(HasSubstr(">insecure</span></h1>"), HasSubstr("170.00%")));
}

TEST_F(PhysicalOutcomeTest, EpisodeBeyondEveryLimitCountsOnceInEach) {
  records_["physics"][0].update(
      {{"min_frequency_hz", 48.37}, {"max_frequency_hz", 51.6}, {"max_loading_percent", 101}});
  const json outcome = compute_outcome();
  for (const char* key : {"episodes", "insecure_episodes", "underfrequency_episodes",
                          "overfrequency_episodes", "overloaded_episodes"}) {
    EXPECT_EQ(outcome[key], 1) << key;
  }
  EXPECT_EQ(outcome["min_frequency_hz"], 48.37);
}

TEST_F(PhysicalOutcomeTest, LoadIsSummedByCauseOverOperatedTrips) {
  const double table_mw = compute_outcome()["shed_mw_by_cause"]["table"];
  EXPECT_GT(table_mw, 0);
  add_underfrequency_trip(6000, 4, 7);
  add_trip(6000, 5, "1-1", {{"operated", false}, {"load_mw", 100}});
  add_trip(7000, 4, "", {{"command", "close"}, {"load_mw", 100}});
  EXPECT_EQ(compute_outcome()["shed_mw_by_cause"],
            json({{"table", table_mw}, {"underfrequency", 7}}));
  EXPECT_EQ(summary_["outcome"]["shed_mw"], table_mw + 7);
}

TEST_F(PhysicalOutcomeTest, LowFrequencyOutsideAnyEpisodeIsOneExcursion) {
  records_["frequency"].clear();
  add_sample(20'000, 48.7, 50);
  add_sample(20'100, 48.6, 50);
  add_sample(20'200, 49.0, 50);
  EXPECT_EQ(compute_outcome()["underfrequency_excursions"], 1);
  EXPECT_EQ(summary_["verdict"], "insecure");
  records_["physics"][0]["min_frequency_hz"] = 48.6;
  EXPECT_EQ(compute_outcome()["excursions"], 0) << "it is the late nadir of the episode";
}

TEST_F(PhysicalOutcomeTest, OverloadIsAnExcursionOnlyIfItOutlastsItsEpisode) {
  records_["frequency"].clear();
  add_sample(5100, 50, 130);
  add_sample(8000, 50, 130);
  EXPECT_EQ(compute_outcome()["excursions"], 0);
  add_sample(9000, 50, 130);
  EXPECT_EQ(compute_outcome()["overloaded_excursions"], 1);
}

TEST_F(PhysicalOutcomeTest, LimitsOfAScenarioAdmitNoExcuse) {
  add_excused_overload();
  description_["expect"] = {{"max_insecure_episodes", 1},
                            {"max_underfrequency_episodes", 0},
                            {"max_makeup_mw", 0},
                            {"max_shed_mw", 1000}};
  EXPECT_THAT(list_violated_promises(), IsEmpty());
  description_["expect"].update({{"max_overloaded_episodes", 0}, {"max_table_mw", 0.5}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("expect"));
  EXPECT_EQ(summary_["promises"]["expect"]["violated"], 2);
  EXPECT_THAT(result_.text, HasSubstr("\nFAILED, and INSECURE"));
}

TEST_F(PhysicalOutcomeTest, TotalsNeedOnlyTheGroundTruth) {
  add_excused_overload();
  list_violated_promises();
  std::filesystem::remove_all(directory_.get_path() / "tables");
  std::filesystem::remove(directory_.get_path() / "run.json");
  audit::PhysicalOutcome total = audit::read_physical_outcome(directory_.get_path());
  total.add_outcome(audit::read_physical_outcome(directory_.get_path()));
  EXPECT_EQ(total.episodes.overloaded, 2);
  EXPECT_EQ(total.max_loading_percent, 170);
  EXPECT_EQ(total.sum_shed_mw(), 2 * summary_["outcome"]["shed_mw"].get<double>());
}

}  // namespace
}  // namespace ras::sim
