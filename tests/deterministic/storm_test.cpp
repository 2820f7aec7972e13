// Cascades, storms and switching by hand, judged by what the breakers and the grid did.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/deterministic/simulation.hpp"

namespace ras::sim::deterministic {
namespace {

using namespace testing;

struct StormOutcome {
  /// By event ID.
  std::map<std::string, double> shed_mw;
  double total_mw = 0;
  std::set<Version> versions;
  /// Since the first detection.
  std::map<FeederId, Duration> trip_times;
  double min_frequency_hz = 50;
  double max_frequency_hz = 50;
  double final_loading_percent = 0;
};

std::string make_step(double at_s, std::string_view action, std::string_view keys = "") {
  return fmt::format("[[step]]\nat_s = {:.3f}\naction = '{}'\n{}\n", at_s, action, keys);
}

std::string make_cascade(int event_count, double spacing_s, std::string_view keys) {
  std::string steps;
  for (int index = 0; index < event_count; ++index) {
    steps += make_step(1 + index * spacing_s, "trip", fmt::format(fmt::runtime(keys), index));
  }
  return steps;
}

/// Expects every promise to hold.
StormOutcome simulate_steps(int duration_s, const std::string& steps) {
  const SimulatedRun run = simulate_scenario(parse_scenario(fmt::format(
      "duration_s = {}\n[grid]\nsubstations = 120\nzones = 12\nfeeders = 600\ncontingencies = 80\n"
      "[system]\ntelemetry_per_s = 2000\n{}",
      duration_s, steps)));
  EXPECT_THAT(run.findings.violations, IsEmpty());
  StormOutcome outcome;
  for (const auto& command : run.records.at("breakers")) {
    if (command.at("command") == "trip" && command.at("operated") == true) {
      outcome.shed_mw[command.at("event_id").is_null() ? "" : command.at("event_id")] +=
          command.at("load_mw").get<double>();
      outcome.total_mw += command.at("load_mw").get<double>();
      outcome.trip_times[command.at("feeder")] =
          Duration(command.at("time_us").get<std::int64_t>() -
                   run.records.at("detections").front().at("time_us").get<std::int64_t>());
      outcome.versions.insert(command.at("version").get<Version>());
    }
  }
  for (const auto& sample : run.records.at("frequency")) {
    outcome.min_frequency_hz =
        std::min<double>(outcome.min_frequency_hz, sample.at("frequency_hz"));
    outcome.max_frequency_hz =
        std::max<double>(outcome.max_frequency_hz, sample.at("frequency_hz"));
    outcome.final_loading_percent = sample.at("max_loading_percent");
  }
  return outcome;
}

TEST(Storm, SlowCascadeShedsAsMuchAsItsEventsTogether) {
  const StormOutcome together = simulate_steps(5, make_cascade(5, 0, "contingencies = [{}]"));
  const StormOutcome slow = simulate_steps(13, make_cascade(5, 2, "contingencies = [{}]"));
  EXPECT_THAT(slow.versions, AllOf(SizeIs(Ge(3)), Not(Contains(default_version))));
  EXPECT_NEAR(slow.total_mw, together.total_mw, 0.05 * together.total_mw);
  EXPECT_LE(slow.final_loading_percent, 100);
}

TEST(Storm, FortyEventsKeepTheFrequencyAndUseNoDefault) {
  for (const double spacing_s : {0.1, 0.45}) {
    const StormOutcome outcome = simulate_steps(static_cast<int>(40 * spacing_s) + 8,
                                                make_cascade(40, spacing_s, "select = 'random'"));
    EXPECT_THAT(outcome.versions, AllOf(SizeIs(Ge(2)), Not(Contains(default_version))));
    EXPECT_GE(outcome.min_frequency_hz, 48.8);
    EXPECT_LE(outcome.max_frequency_hz, 51.5);
  }
}

// Both changes just miss a snapshot. The first precedes the storm, which then keeps its older table
// for the longest time.
TEST(Storm, ProtectedFeederIsSparedFromTheSecondVersionAfterTheChange) {
  const std::string storm = make_cascade(14, 0.7, "contingencies = [{}]");
  const StormOutcome unprotected = simulate_steps(13, storm);
  for (const auto& [change_at_s, second_activation] : {std::pair(0.7, 6s), {2.7, 8s}}) {
    const auto list_late_feeders = [since = second_activation - 1s](const StormOutcome& outcome) {
      std::vector<FeederId> feeders;
      for (const auto& [feeder, time] : outcome.trip_times) {
        if (time >= since) {
          feeders.push_back(feeder);
        }
      }
      return feeders;
    };
    const std::vector<FeederId> feeders = list_late_feeders(unprotected);
    ASSERT_THAT(feeders, SizeIs(Ge(10)));
    const StormOutcome outcome = simulate_steps(
        13, storm + make_step(change_at_s, "set_settings",
                              fmt::format("protected_feeders = [{}]", fmt::join(feeders, ", "))));
    EXPECT_THAT(list_late_feeders(outcome), Each(Not(AnyOfArray(feeders))));
    EXPECT_NEAR(outcome.total_mw, unprotected.total_mw, 0.05 * unprotected.total_mw);
  }
}

TEST(Storm, LossAfterARecloseByHandIsShedInFullWithNoControllers) {
  StormOutcome outcome = simulate_steps(24, make_step(0, "kill", "nodes = 'controllers'") +
                                                make_step(12, "trip", "contingencies = [0]") +
                                                make_step(15, "close_by_hand") +
                                                make_step(20, "trip", "contingencies = [0]"));
  EXPECT_GT(outcome.shed_mw["0-1"], 0);
  EXPECT_GE(outcome.shed_mw["0-2"], 0.95 * outcome.shed_mw["0-1"]);
  EXPECT_LE(outcome.final_loading_percent, 100);
}

}  // namespace
}  // namespace ras::sim::deterministic
