#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

class EntryAlarm : public ControllerCluster {
 protected:
  void SetUp() override { run_until_armed(); }

  /// The first contingencies of the test grid are interconnectors.
  void run_cascade_of_four() {
    for (ContingencyId id = 0; id < 4; ++id) {
      open_targets(trip_contingency(id));
      run_for(10ms);
    }
    run_for(2s);
  }
};

TEST_F(EntryAlarm, SecureEntryRaisesNoAlarm) {
  run_cascade_of_four();
  EXPECT_FALSE(has_alarm(0, alarm_names::entry_insecure));
}

TEST_F(EntryAlarm, UndersizedEntryIsAlarmedOnEveryController) {
  Settings settings = make_default_settings(model);
  settings.gain_scale = 0.5;
  ASSERT_EQ(execute(0, ChangeSettings{0, settings}).settings_revision, 1);
  run_for(6s);
  EXPECT_FALSE(has_alarm(0, alarm_names::entry_insecure));
  run_cascade_of_four();
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    EXPECT_TRUE(has_alarm(index, alarm_names::entry_insecure)) << "controller " << index;
  }
}

}  // namespace
}  // namespace ras
