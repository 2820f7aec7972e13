// A request that was answered as unavailable does not act once the log commits again.

#include "tests/controller/restoration_fixture.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

class LateRequests : public Restorations {
 protected:
  /// Submits the command to the leader, after its followers' disks have been full for the delay.
  /// They work again 10 s after the answer.
  void execute_on_full_disks(const OperatorCommand& command, Duration delay) {
    const std::uint32_t leader = get_leader();
    const auto set_disks_full = [&](bool is_full) {
      for (std::uint32_t index = 0; index < controller_count; ++index) {
        nodes[index].is_disk_full = is_full && index != leader;
      }
    };
    set_disks_full(true);
    run_for(delay);
    ASSERT_EQ(execute(leader, command).status, CommandStatus::unavailable);
    run_for(10s);
    set_disks_full(false);
    const TimePoint repaired_at = get_now();
    execute_orders_for(10s);
    ASSERT_GT(get_history().find_newest_table()->image.id.snapshot_time, repaired_at);
  }
};

TEST_F(LateRequests, RestorationDuringNoQuorumIsNotAccepted) {
  shed_manually();
  run_for(4s);
  execute_on_full_disks(RestoreFeeders{}, 6s);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::close), testing::IsEmpty());
  EXPECT_THAT(get_history().actions, testing::SizeIs(1));
}

TEST_F(LateRequests, RestorationThatIsTheFirstWriteToFailClosesNothing) {
  shed_manually();
  run_for(4s);
  execute_on_full_disks(RestoreFeeders{}, 0s);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::close), testing::IsEmpty());
  EXPECT_THAT(get_outcome().stop_reason, testing::HasSubstr("not committed in time"));
}

TEST_F(LateRequests, ManualShedThatIsTheFirstWriteToFailOpensNothing) {
  execute_on_full_disks(ShedManually{10}, 0s);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::trip), testing::IsEmpty());
}

TEST_F(LateRequests, SettingsDuringNoQuorumStayUnchanged) {
  execute_on_full_disks(ChangeSettings{0, make_default_settings(model)}, 6s);
  EXPECT_EQ(get_history().settings.back()->revision, 0);
}

TEST_F(LateRequests, SettingsThatAreTheFirstWriteToFailStayUnchanged) {
  execute_on_full_disks(ChangeSettings{0, make_default_settings(model)}, 0s);
  EXPECT_KNOWN_BUG(get_history().settings.back()->revision == 0);
}

}  // namespace
}  // namespace ras
