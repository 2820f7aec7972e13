// The summary names the cause of each event's wait.

#include "tests/audit/recorded_run.hpp"

namespace ras::sim {
namespace {

class TripWaitCauses : public RecordedRunTest {
 protected:
  /// The trip of feeder 0, which is the target of event 0-1 at 5000 ms, comes at 5090 ms.
  TripWaitCauses() { change_records("breakers", {{"feeder", 0}}, {{"time_us", 5'090'000}}); }

  void add_wait(double time_ms, const std::string& node, const std::string& cause, int wait_ms) {
    add_record(
        "log", time_ms,
        {{"node", node}, {"event", "trip_wait"}, {"cause", cause}, {"wait_us", 1000 * wait_ms}});
  }

  std::string get_cause() {
    list_violated_promises();
    return summary_["events"][0].value("wait_cause", "");
  }
};

TEST_F(TripWaitCauses, LoggedWaitOfTheLastSubstationMustCoverHalfOfTheOverhead) {
  add_wait(5090, "substation:1", "top_up", 60);
  add_wait(5090, "substation:0", "input_queue", 3);
  EXPECT_EQ(get_cause(), "delivery");
  add_wait(5090, "substation:0", "storm_budget", 60);
  EXPECT_EQ(get_cause(), "storm_budget");
  EXPECT_EQ(summary_["wait_causes"]["storm_budget"]["count"], 1);
}

TEST_F(TripWaitCauses, DetectorExplainsAHoldWithNoCandidates) {
  add_wait(5090, "substation:0", "unknown_candidates", 60);
  add_wait(5001, "detector:0", "expired_lease", 85);
  EXPECT_EQ(get_cause(), "expired_lease");
}

TEST_F(TripWaitCauses, StallIsTheCauseOnlyIfItCoversHalfOfTheOverhead) {
  add_record("log", 5060, {{"node", "detector:0"}, {"event", "loss"}, {"event_id", "0-1"}});
  add_record("stalls", 5001, {{"duration_us", 5000}, {"core", 0}, {"external", true}});
  EXPECT_EQ(get_cause(), "slow_detector");
  add_record("stalls", 5010, {{"duration_us", 50'000}, {"core", 0}, {"external", true}});
  EXPECT_EQ(get_cause(), "host_stall");
}

}  // namespace
}  // namespace ras::sim
