// A stall of the host explains only the violations that it can have caused, and removes none.

#include "tests/audit/recorded_run.hpp"

namespace ras::sim {
namespace {

using testing::ElementsAre;

class HostStallTest : public RecordedRunTest {
 protected:
  HostStallTest() {
    description_["node_cores"] = {{"substation:3", 0}, {"detector:0", 1}, {"detector:1", 1}};
  }

  void add_stall(double time_ms, int duration_ms, int core = 0, bool is_external = true) {
    add_record("stalls", time_ms,
               {{"duration_us", 1000 * duration_ms}, {"core", core}, {"external", is_external}});
  }

  bool is_explained(const std::string& promise) {
    EXPECT_THAT(list_violated_promises(), ElementsAre(promise));
    return result_.is_explained_by_stalls;
  }
};

TEST_F(HostStallTest, StallsMustCoverTheExcessOfALateReport) {
  change_records("reports", {{"feeder", 0}, {"controller", 2}}, {{"time_us", 5'170'000}});
  add_stall(4900, 90);
  add_stall(5171, 90);
  EXPECT_FALSE(is_explained("P3"));
  add_stall(5100, 12);
  add_stall(5101, 12, 1);
  EXPECT_FALSE(is_explained("P3")) << "stalls of two cores at one time count once";
  add_stall(5130, 8);
  EXPECT_TRUE(is_explained("P3"));
}

TEST_F(HostStallTest, MissingTripNeedsALongExternalStallOfItsOwnCore) {
  fail_target(3, "unreachable");
  add_stall(5050, 249);
  add_stall(5050, 400, 2);
  add_stall(5050, 400, 0, false);
  EXPECT_FALSE(is_explained("P2"));
  add_stall(5050, 250, 1);
  EXPECT_TRUE(is_explained("P2"));
}

TEST_F(HostStallTest, StallsAlongThePathAddUp) {
  fail_target(3, "unreachable");
  add_stall(5050, 130, 1);
  add_stall(5200, 130, 0);
  EXPECT_TRUE(is_explained("P2"));
}

TEST_F(HostStallTest, StallOfAnotherCoreCountsOnlyIfTheEmulatorWasAsLate) {
  fail_target(3, "unreachable");
  description_["emulator"]["protection"]["lateness_max_us"] = 300'000;
  EXPECT_FALSE(is_explained("P2")) << "the emulator's own lateness is not a stall";
  add_stall(5050, 300, 2);
  EXPECT_TRUE(is_explained("P2"));
  description_["emulator"]["protection"]["lateness_max_us"] = 200'000;
  EXPECT_FALSE(is_explained("P2"));
}

TEST_F(HostStallTest, StallThatHasEndedExplainsNoMissingTrip) {
  fail_target(3, "unreachable");
  add_stall(4300, 300);
  EXPECT_FALSE(is_explained("P2"));
}

TEST_F(HostStallTest, NoStallExplainsANeedlessMakeup) {
  add_trip(5700, 5, "1-1", {{"cause", "makeup"}});
  records_["episodes"][0]["tripped_feeders"].push_back(5);
  add_stall(5200, 400);
  EXPECT_FALSE(is_explained("P8"));
}

TEST_F(HostStallTest, NoStallExplainsAnInsecureGrid) {
  records_["physics"][0]["max_loading_percent"] = 101;
  add_stall(5000, 400);
  EXPECT_FALSE(is_explained("P8"));
}

TEST_F(HostStallTest, NoStallExplainsAWrongTrip) {
  add_stall(4000, 3000);
  add_trip(8000, 5, "2-1");
  EXPECT_FALSE(is_explained("P8"));
}

}  // namespace
}  // namespace ras::sim
