#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

class Alarms : public ControllerCluster {
 protected:
  void SetUp() override {
    do_detectors_acknowledge = true;
    run_until_armed();
    silent_substations = {1};
    run_for(AlarmManager::warm_up_time);
    ASSERT_EQ(execute(0, AcknowledgeAlarm{key}).status, CommandStatus::committed);
    run_for(500ms);
  }

  Alarm get_alarm(std::uint32_t index) {
    const auto alarms = get_view(index)->alarms;
    const auto alarm = std::ranges::find(*alarms, key, &Alarm::name);
    return alarm != alarms->end() ? *alarm : Alarm{.is_active = false};
  }

  void restart_each_controller() {
    for (std::uint32_t index = 0; index < controller_count; ++index) {
      start_controller(index);
      run_for(8s);
    }
  }

  const std::string key = "substation_silent";
};

TEST_F(Alarms, AcknowledgementSurvivesARollingRestart) {
  restart_each_controller();
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    EXPECT_TRUE(get_alarm(index).acknowledgement) << index;
  }
}

TEST_F(Alarms, NewElementIsUnacknowledgedAndStaysSoThroughRestarts) {
  const TimePoint raised_at = get_alarm(1).raised_at;
  silent_substations = {1, 2};
  run_for(5s);
  EXPECT_GT(get_alarm(1).raised_at, raised_at);
  EXPECT_FALSE(get_alarm(1).acknowledgement);
  restart_each_controller();
  EXPECT_THAT(get_alarm(1).detail, testing::HasSubstr(model.substations[2].name));
  EXPECT_FALSE(get_alarm(1).acknowledgement);
}

TEST_F(Alarms, ReturningConditionStaysRaisedAsIntermittent) {
  for (const bool is_expected_active : {false, true, true}) {
    silent_substations = {};
    run_for(5s);
    EXPECT_EQ(get_alarm(0).is_active, is_expected_active);
    silent_substations = {1};
    run_for(5s);
    EXPECT_TRUE(get_alarm(0).is_intermittent);
  }
  silent_substations = {};
  run_for(5s + AlarmManager::chatter_window);
  EXPECT_FALSE(get_alarm(0).is_active);
}

}  // namespace
}  // namespace ras
