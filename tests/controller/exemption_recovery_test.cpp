#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LostExemptions : public ControllerCluster {
 protected:
  LostExemptions() { run_until_armed(); }

  const SettingsRevision& get_settings() const { return *get_history().settings.back(); }

  void report_inhibit(NodeId sender, const TableId& local_default) {
    Heartbeat heartbeat{get_now()};
    heartbeat.exemptions = {local_default, {}, {feeder}};
    send_to_controllers(sender, heartbeat);
    run_for(1s);
  }

  void set_inhibited_feeders(std::vector<FeederId> feeders) {
    Settings settings = get_settings().settings;
    settings.inhibited_feeders = std::move(feeders);
    ASSERT_EQ(execute(get_follower(), ChangeSettings{get_settings().revision, settings}).status,
              CommandStatus::committed);
  }

  const FeederId feeder = 7;
};

TEST_F(LostExemptions, AreCommittedOnceAndCanThenBeLifted) {
  const TableId lost_default{get_now()};
  report_inhibit(get_substation(feeder), lost_default);
  report_inhibit(get_substation(feeder), lost_default);
  EXPECT_THAT(get_settings().settings.inhibited_feeders, ElementsAre(feeder));
  EXPECT_EQ(get_settings().revision, 1);
  set_inhibited_feeders({});
  run_for(3s);
  report_inhibit(get_substation(feeder), lost_default);
  EXPECT_THAT(get_settings().settings.inhibited_feeders, IsEmpty());
}

TEST_F(LostExemptions, AreNotTakenFromProvisionedFilesOrFromAnotherSubstation) {
  report_inhibit(get_substation(feeder), {.digest_prefix = 1});
  report_inhibit(get_substation(model.feeders.size() - 1), {get_now()});
  EXPECT_EQ(get_settings().revision, 0);
}

// An interim default keeps a lifted exemption, so its time does not show that the history had it.
TEST_F(LostExemptions, AreNotTakenFromADefaultThatHasExpired) {
  const TableId expired_default{get_now()};
  for (std::size_t index = 0; index <= RetentionLimits{}.recent_table_count; ++index) {
    set_inhibited_feeders({FeederId(index % 2)});
    run_for(1s);
  }
  set_inhibited_feeders({});
  report_inhibit(get_substation(feeder), expired_default);
  EXPECT_THAT(get_settings().settings.inhibited_feeders, IsEmpty());
}

TEST_F(LostExemptions, ARollbackOnAnyControllerKeepsAnInhibit) {
  set_inhibited_feeders({feeder});
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    EXPECT_EQ(execute(index, RollBackSettings{1 + index, 0}).status, CommandStatus::committed);
    EXPECT_THAT(get_settings().settings.inhibited_feeders, ElementsAre(feeder));
  }
}

}  // namespace
}  // namespace ras
