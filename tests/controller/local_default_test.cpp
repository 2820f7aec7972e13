#include "arming/calculation/compute_table.hpp"
#include "arming/local_default/compute_default.hpp"
#include "arming/local_default/load_range.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using namespace testing;

class LocalDefaults : public ControllerCluster {
 protected:
  TableId restart_and_get_default_id() {
    for (std::uint32_t index = 0; index < controller_count; ++index) {
      start_controller(index);
    }
    run_until_armed();
    run_for(5s);
    return get_history().default_table->image.id;
  }

  void provision_another_default() {
    StoredTable second = *provisioned_default;
    ++second.image.id.digest_prefix;
    provisioned_default = std::make_shared<const StoredTable>(second);
  }
};

TEST_F(LocalDefaults, OneThatWasStoredAsAnArmingTableIsReplacedOnce) {
  provisioned_default = std::make_shared<const StoredTable>(make_stored_table(
      compute_table(model, make_nominal_snapshot(model), make_default_settings(model)), {}, {}, 0));
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
  run_until_armed();
  const TablePointer replacement = get_history().default_table;
  EXPECT_TRUE(decode_stored_table(*replacement).local_default);
  run_for(5s);
  EXPECT_EQ(get_history().find_newest_table()->image.header.default_table, replacement->image.id);
}

TEST_F(LocalDefaults, OneWithoutTheDataOfTheFrequencyLoopIsReplaced) {
  ComputedTable earlier = decode_stored_table(*provisioned_default);
  LocalDefault local_default = earlier.local_default.value_or(LocalDefault{});
  const std::int32_t inertia = std::exchange(local_default.common.inertia_kw_s_per_hz, 0);
  local_default.common.secure_deficit_kw = 0;
  ASSERT_GT(inertia, 0);
  earlier.local_default = local_default;
  provisioned_default = std::make_shared<const StoredTable>(make_stored_table(earlier, {}, {}, 0));
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
  run_until_armed();
  const auto replacement = decode_stored_table(*get_history().default_table).local_default;
  EXPECT_EQ(replacement.value_or(LocalDefault{}).common.inertia_kw_s_per_hz, inertia);
  EXPECT_GT(replacement.value_or(LocalDefault{}).common.secure_deficit_kw, 0);
}

TEST_F(LocalDefaults, OneOfAnEarlierProvisioningIsComputedAgainOnce) {
  snapshot_threshold_entries = 2;
  const TableId first_id = restart_and_get_default_id();
  ASSERT_EQ(first_id, provisioned_default->image.id);
  provision_another_default();
  const TableId computed_id = restart_and_get_default_id();
  EXPECT_GT(computed_id.snapshot_time, first_id.snapshot_time);
  EXPECT_EQ(restart_and_get_default_id(), computed_id);
}

TEST_F(LocalDefaults, CommittedOneIsComputedAgainAfterASecondProvisioning) {
  run_until_armed();
  Settings settings = make_default_settings(model);
  settings.gain_scale = 1.1;
  ASSERT_EQ(execute(get_leader(), ChangeSettings{0, settings}).status, CommandStatus::committed);
  const TableId committed_id = restart_and_get_default_id();
  ASSERT_EQ(get_history().default_table->settings_revision, 1);
  ASSERT_EQ(restart_and_get_default_id(), committed_id);
  provision_another_default();
  GridModel derated = model;
  for (Branch& branch : derated.branches) {
    branch.emergency_rating_mw *= 0.9;
  }
  second_model = std::make_shared<const GridModel>(derated);
  const TableId current_id = restart_and_get_default_id();
  EXPECT_GT(current_id.snapshot_time, committed_id.snapshot_time);
  const auto expected = compute_default_table(derated, settings, 1).local_default;
  EXPECT_TRUE(expected != compute_default_table(model, settings, 1).local_default);
  EXPECT_TRUE(decode_stored_table(*get_history().default_table).local_default == expected);
  EXPECT_EQ(restart_and_get_default_id(), current_id);
}

TEST_F(LocalDefaults, SubstationThatKeepsAnotherOneIsAlarmed) {
  run_until_armed();
  const auto report_default = [&](const TableId& held, int second_count) {
    for (int count = 0; count < second_count; ++count) {
      send_to_controllers({Role::substation, 3},
                          Heartbeat{.sent_at = get_now(), .default_table = held});
      run_for(1s);
    }
  };
  const TableId lost{get_now()};
  report_default(lost, 8);
  EXPECT_FALSE(has_alarm(0, alarm_names::default_outdated));
  report_default(lost, 4);
  EXPECT_TRUE(has_alarm(0, alarm_names::default_outdated));
  report_default(get_history().default_table->image.id, 3);
  EXPECT_FALSE(has_alarm(0, alarm_names::default_outdated));
}

TEST_F(LocalDefaults, ReportedTargetsAreOpenedAtEveryLoad) {
  run_until([&] { return nodes[0].controller->get_consensus_status().is_caught_up; });
  const EventRecord event{{0, 1}, get_now()};
  send_to_controllers(get_detector(event.id), EventNotice{event});
  run_for(150ms);
  std::vector<FeederId> reported;
  for (const auto& [feeder, status] : nodes[0].record.get_statuses(event.id)) {
    reported.push_back(feeder);
  }
  const LocalDefault local_default =
      decode_stored_table(*provisioned_default).local_default.value_or(LocalDefault{});
  for (const StudiedLoad& level : solve_load_range(model, make_default_settings(model), 3)) {
    const std::vector<FeederId> opened = level.get_entry(local_default, {&event.id.contingency, 1});
    EXPECT_THAT(reported, AllOf(IsSubsetOf(opened), SizeIs(Gt(opened.size() / 2))));
  }
}

}  // namespace
}  // namespace ras
