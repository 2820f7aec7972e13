#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

class EntryAlarm : public ControllerCluster {
 protected:
  void SetUp() override { run_until_armed(); }
};

TEST_F(EntryAlarm, SecureEntryRaisesNoAlarm) {
  open_targets(trip_contingency(find_large_contingency()));
  run_for(2s);
  EXPECT_FALSE(has_alarm(0, alarm_names::entry_insecure));
}

TEST_F(EntryAlarm, CascadeBeyondTheEntryIsAlarmedOnEveryController) {
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    open_targets(trip_contingency(id));
    run_for(10ms);
  }
  run_for(2s);
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    EXPECT_TRUE(has_alarm(index, alarm_names::entry_insecure)) << "controller " << index;
  }
}

}  // namespace
}  // namespace ras
