// The audit judges the frequency loop by the true frequency.

#include <cmath>

#include "tests/audit/recorded_run.hpp"

namespace ras::sim {
namespace {

using testing::ElementsAre;

class FrequencyLoopAuditTest : public RecordedRunTest {
 protected:
  /// The frequency falls from 7 s on towards nadir_hz, and the loop opens a feeder at 8.5 s.
  void add_loop_trip(double nadir_hz) {
    for (int time_ms = 7000; time_ms <= 8500; time_ms += 100) {
      add_record("frequency", time_ms,
                 {{"frequency_hz", std::lerp(nadir_hz, 50.0, std::exp((7000 - time_ms) / 400.0))},
                  {"max_loading_percent", 90}});
    }
    add_trip(8500, 5, "", {{"cause", "frequency_loop"}, {"event_id", nullptr}, {"version", 0}});
  }
};

TEST_F(FrequencyLoopAuditTest, AcceptsATripBelowTheSecurityLimit) {
  add_loop_trip(48.9);
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST_F(FrequencyLoopAuditTest, RejectsATripFromASecureGrid) {
  add_loop_trip(49.9);
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
  EXPECT_THAT(result_.text, testing::HasSubstr("the frequency loop shed"));
}

}  // namespace
}  // namespace ras::sim
