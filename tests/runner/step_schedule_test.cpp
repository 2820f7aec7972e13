#include "sim/runner/step_schedule.hpp"

#include <gtest/gtest.h>

namespace ras::sim {
namespace {

constexpr TimePoint origin(1000s);

Step make_step(const std::string& name, Alignment alignment = Alignment::none,
               Duration offset = 0s) {
  return {.alignment = alignment, .alignment_offset = offset, .location = name};
}

TablePush make_push(Duration pushed_at, Duration activation) {
  return {1, origin + pushed_at, origin + activation};
}

TEST(StepSchedule, StepsThatAreDueTogetherKeepTheirOrder) {
  StepSchedule schedule;
  schedule.add_step(make_step("late"), origin + 2s);
  schedule.add_step(make_step("first"), origin + 1s);
  schedule.add_step(make_step("second"), origin + 1s);
  EXPECT_FALSE(schedule.take_due_step(origin + 999ms));
  EXPECT_EQ(schedule.take_due_step(origin + 1s)->location, "first");
  EXPECT_EQ(schedule.take_due_step(origin + 1s)->location, "second");
  EXPECT_EQ(schedule.get_deadline(), origin + 2s);
}

TEST(StepSchedule, SwitchAfterAtSCountsEvenIfItsPushCameBefore) {
  StepSchedule schedule;
  schedule.add_step(make_step("step", Alignment::table_switch, -500ms), origin + 3900ms);
  schedule.add_push(make_push(1s, 2s));
  schedule.add_push(make_push(3s, 4s));
  schedule.add_push(make_push(5s, 6s));
  EXPECT_EQ(schedule.get_deadline(), origin + 3500ms);
}

TEST(StepSchedule, PushMustComeAfterAtS) {
  StepSchedule schedule;
  schedule.add_step(make_step("step", Alignment::table_push, 40ms), origin + 1500ms);
  schedule.add_push(make_push(1s, 2s));
  schedule.add_push(make_push(3s, 4s));
  EXPECT_EQ(schedule.get_deadline(), origin + 3040ms);
}

TEST(StepSchedule, StepBeforeAPushIsTimedFromThePreviousPush) {
  StepSchedule schedule;
  schedule.add_push(make_push(1s, 2s));
  schedule.add_step(make_step("step", Alignment::table_push, -100ms), origin + 1500ms);
  EXPECT_EQ(schedule.get_deadline(), origin + 2900ms);
}

TEST(StepSchedule, WaitingStepDelaysNoOtherAndExpires) {
  StepSchedule schedule;
  schedule.add_step(make_step("aligned", Alignment::table_switch), origin);
  schedule.add_step(make_step("plain"), origin + 1s);
  EXPECT_EQ(schedule.take_due_step(origin + 1s)->location, "plain");
  EXPECT_FALSE(schedule.take_expired_step(origin + 9s));
  EXPECT_FALSE(schedule.take_due_step(origin + 10s));
  EXPECT_EQ(schedule.take_expired_step(origin + 10s)->location, "aligned");
  EXPECT_TRUE(schedule.is_empty());
}

}  // namespace
}  // namespace ras::sim
