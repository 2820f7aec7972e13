#include "arming/estimation/model_conversion.hpp"
#include "controller/api/historical_names.hpp"
#include "grid/change/model_merge.hpp"
#include "grid/change/node_equipment.hpp"
#include "grid/grid_file.hpp"
#include "grid/scheme_design.hpp"
#include "scheme/table/entry.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using testing::Contains;
using testing::Each;

/// Makes every list of the model longer.
GridModel add_substation(const GridModel& current) {
  GridModel grid = current;
  const auto substation = static_cast<SubstationId>(grid.substations.size());
  const auto bus = static_cast<BusIndex>(grid.buses.size());
  const std::string name = "Added " + std::to_string(substation);
  grid.substations.push_back({name, static_cast<ZoneId>(grid.zones.size())});
  grid.zones.push_back({name});
  grid.buses.push_back({substation});
  grid.branches.push_back({0, bus, 0.01, 0, 100});
  grid.generators.push_back({.bus = bus, .output_mw = 2, .capacity_mw = 2});
  grid.feeders.push_back({"Works", bus, 1});
  grid.feeders.push_back({"Hospital", bus, 1, true});
  add_contingency(grid, ContingencyKind::generator, grid.generators.size() - 1);
  return merge_model(current, grid);
}

class ModelChange : public ControllerCluster {
 protected:
  ChangeModel make_change(const GridModel& successor) const {
    const History& history = get_history();
    const SettingsRevision& settings = *history.settings.back();
    return {history.models.back()->revision,
            encode_model(successor),
            "test",
            {settings.revision,
             convert_settings(*history.models.back()->grid, successor, settings.settings)}};
  }

  void commit_model(const GridModel& successor) {
    ASSERT_EQ(execute(get_leader(), make_change(successor)).status, CommandStatus::committed);
  }

  const GridModel& get_model() const { return *get_history().models.back()->grid; }

  ComputedTable wait_for_table() {
    run_for(2 * timing::table_period);
    const TablePointer active = get_history().find_active_table(get_now());
    EXPECT_EQ(active->later_model, nullptr);
    return decode_stored_table(*active);
  }
};

TEST_F(ModelChange, CostsNoTableSlotAtAnyPhase) {
  run_until_armed();
  const Version first = get_history().find_newest_table()->image.id.version;
  for (int count = 0; count < 10; ++count) {
    commit_model(add_substation(get_model()));
    run_for(570ms);
  }
  EXPECT_EQ(wait_for_table().table.zones.size(), model.zones.size() + 10);
  const History& history = get_history();
  ASSERT_GE(history.get_newest_version(), first + 3);
  // Each change also causes an urgent table, so no table in use gets older than on the schedule.
  for (Version version = first; version < history.get_newest_version(); ++version) {
    EXPECT_LE(history.find_version(version + 1)->image.header.activation_time,
              history.find_version(version)->image.id.snapshot_time + timing::snapshot_lead +
                  timing::table_period);
  }
  EXPECT_EQ(history.default_table->image.header.event_sources.value().contingency_sites.size(),
            model.contingencies.size() + 10);
}

TEST_F(ModelChange, AnOpenEpisodeIsStillReportedAndMadeUp) {
  run_until_armed();
  run_for(3s);
  const EventRecord event = trip_contingency(find_large_contingency());
  const std::set<FeederId> jammed(targets.begin(), targets.begin() + std::ssize(targets) / 2);
  commit_model(add_substation(model));
  open_targets(event, jammed);
  run_for(event.detected_at + 150ms - get_now());
  for (const Node& node : nodes) {
    EXPECT_EQ(node.record.get_statuses(event.id).size(), targets.size());
  }
  for (const FeederId feeder : jammed) {
    confirm_trip(event, feeder, TripOutcome::breaker_failed);
  }
  run_until([&] { return !get_ordered_feeders(BreakerAction::trip).empty(); });
  EXPECT_THAT(get_ordered_feeders(BreakerAction::trip), Each(testing::Lt(model.feeders.size())));
}

TEST_F(ModelChange, AFeederIsArmedOnlyOnceItsSubstationHasIt) {
  run_until_armed();
  GridModel proposed = model;
  proposed.feeders.push_back({"Added", model.feeders[0].bus, 1});
  commit_model(merge_model(model, proposed));
  const auto added = static_cast<FeederId>(model.feeders.size());
  const NodeId substation = get_substation(0);
  EXPECT_THAT(wait_for_table().details.unavailable_feeders, Contains(added));
  send_to_controllers(substation, Heartbeat{get_now()});
  run_until([&] { return has_alarm(get_leader(), alarm_names::model_outdated); });

  const ProvisionedModel provisioned{1, compute_equipment_digests(get_model()).at(substation)};
  send_to_controllers(substation,
                      Heartbeat{.sent_at = get_now(), .provisioned_model = provisioned});
  EXPECT_THAT(wait_for_table().details.unavailable_feeders, testing::Not(Contains(added)));
}

TEST_F(ModelChange, ASubstationThatChangesItsZoneStaysArmed) {
  run_until_armed();
  const NodeId substation = get_substation(0);
  const ZoneId zone = model.substations[substation.index].zone;
  const auto is_feeder_available = [&] {
    send_to_controllers(substation,
                        Heartbeat{.sent_at = get_now(), .provisioned_model = {.zone = zone}});
    return std::ranges::count(wait_for_table().details.unavailable_feeders, 0) == 0;
  };
  ASSERT_TRUE(is_feeder_available());
  GridModel proposed = model;
  proposed.substations[substation.index].zone = (zone + 1) % model.zones.size();
  commit_model(merge_model(model, proposed));
  EXPECT_TRUE(is_feeder_available());
  for (const TablePointer& table :
       {get_history().find_newest_table(), get_history().default_table}) {
    EXPECT_EQ(table->image.header.get_substation_zone(substation.index, zone),
              proposed.substations[substation.index].zone);
  }
}

TEST_F(ModelChange, FilesOfARevisionThatARestoreHasLostNeedAReload) {
  run_until_armed();
  const NodeId detector{Role::detector, 0};
  const ProvisionedModel provisioned{4, compute_equipment_digests(model).at(detector)};
  commit_model(add_substation(model));
  send_to_controllers(detector, Heartbeat{.sent_at = get_now(), .provisioned_model = provisioned});
  run_for(1s);
  EXPECT_EQ(get_view(get_leader())->field->detectors.at(0).pending_step, PendingStep::reload);
}

TEST_F(ModelChange, KeepsTheRevocationsOfUsers) {
  run_until_armed();
  for (Node& node : nodes) {
    node.controller->add_accounts({2});
  }
  commit_model(add_substation(model));
  run_for(1s);
  EXPECT_EQ(get_view(0)->accounts->revision, 2);
}

TEST_F(ModelChange, ARetiredFeederIsNeitherArmedNorReclosed) {
  run_until_armed();
  const ContingencyId contingency = find_large_contingency();
  open_targets(trip_contingency(contingency));
  run_for(1s);
  GridModel proposed = model;
  proposed.feeders[targets.front()].is_retired = true;
  proposed.contingencies[contingency].is_retired = true;
  commit_model(merge_model(model, proposed));
  const ComputedTable computed = wait_for_table();
  EXPECT_EQ(get_contingency_state(computed.table.common, contingency),
            ContingencyState::out_of_service);
  EXPECT_EQ(execute(get_leader(), RestoreFeeders{}).feeders,
            std::vector(targets.begin() + 1, targets.end()));
}

TEST_F(ModelChange, AConcurrentChangeConflictsAndARepeatCommitsOnce) {
  run_until_armed();
  const ChangeModel stale = make_change(add_substation(model));
  execute(get_leader(), ChangeSettings{0, make_default_settings(model)});
  EXPECT_EQ(execute(get_follower(), stale).status, CommandStatus::conflict);
  const ChangeModel change = make_change(add_substation(model));
  EXPECT_EQ(execute(get_follower(), change, "repeated").status, CommandStatus::committed);
  EXPECT_EQ(execute(get_leader(), change, "repeated").status, CommandStatus::committed);
  EXPECT_EQ(execute(get_leader(), change).status, CommandStatus::conflict);
  EXPECT_EQ(get_history().models.back()->revision, 1);
}

TEST_F(ModelChange, ARollbackOfTheSettingsKeepsAnAddedFeederProtected) {
  run_until_armed();
  commit_model(add_substation(model));
  EXPECT_EQ(execute(get_leader(), RollBackSettings{1, 0}).status, CommandStatus::committed);
  const Settings& settings = get_history().settings.back()->settings;
  validate_settings(get_model(), settings);
  EXPECT_THAT(settings.protected_feeders, Contains(get_model().feeders.size() - 1));
}

TEST_F(ModelChange, RecordsKeepTheirNamesAndSettingsAfterManyRevisions) {
  run_until_armed();
  GridModel proposed = model;
  proposed.feeders[0].name = "Quay";
  commit_model(proposed);
  const TimePoint recorded_at = get_now();
  run_for(1s);
  for (std::size_t count = 0; count <= RetentionLimits{}.model_revision_count; ++count) {
    proposed.branches[0].emergency_rating_mw += 1;
    commit_model(proposed);
  }
  EXPECT_EQ(api::get_feeder_names(get_history(), 0, recorded_at).feeder, "Quay");
  EXPECT_EQ(get_history().settings.front()->revision, 0);
}

TEST_F(ModelChange, NamesAndSettingsOfExpiredModelsSurviveASnapshot) {
  retention.model_revision_count = 2;
  snapshot_threshold_entries = 2;
  const auto restart_controllers = [&] {
    for (std::uint32_t index = 0; index < controller_count; ++index) {
      start_controller(index);
    }
    run_until_armed();
  };
  restart_controllers();
  std::map<TimePoint, std::string> expected_names;
  for (const std::string name : {"Quay", "Quay", "Dock", "Pier", "Pier", "Mole"}) {
    GridModel proposed = add_substation(get_model());
    proposed.substations[proposed.get_feeder_substation(0)].name = name;
    proposed.contingencies[0].name = name;
    commit_model(proposed);
    expected_names[get_now()] = name;
    run_for(1s);
  }
  restart_controllers();
  for (const auto& [time, name] : expected_names) {
    EXPECT_EQ(api::get_feeder_names(get_history(), 0, time).substation, name);
    EXPECT_EQ(api::get_contingency_name(get_history(), 0, time), name);
  }
  const auto expected_feeders = get_history().settings.back()->settings.protected_feeders;
  for (std::uint64_t target = 0; target < 6; ++target) {
    EXPECT_EQ(execute(get_leader(), RollBackSettings{6 + target, target}).status,
              CommandStatus::committed);
    EXPECT_EQ(get_history().settings.back()->settings.protected_feeders, expected_feeders);
  }
  // A replica of an earlier build refuses this command, so all must.
  ReplicatedState replica = nodes[get_leader()].controller->get_state();
  const CommitOperatorRequest rollback{{"rollback", {"engineer"}, RollBackSettings{12, 0}}};
  EXPECT_EQ(replica.apply_command(rollback).answer->second.status, CommandStatus::invalid);
}

TEST_F(ModelChange, AControllerWithAnEmptyDiskGetsTheModelFromASnapshot) {
  snapshot_threshold_entries = 8;
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
  run_until_armed();
  const std::uint32_t replaced = get_follower();
  nodes.at(replaced) = {};
  const TablePointer first_table = get_history().find_newest_table();
  const std::size_t change_count = RetentionLimits{}.model_revision_count + 2;
  for (std::size_t count = 0; count < change_count; ++count) {
    commit_model(add_substation(get_model()));
  }
  start_controller(replaced);
  run_until_armed();
  const auto view = get_view(replaced);
  const History& history = *view->history;
  EXPECT_EQ(format_grid(*history.models.back()->grid), format_grid(get_model()));
  EXPECT_EQ(view->field->substations.size(), model.substations.size() + change_count);
  EXPECT_EQ(decode_stored_details(*history.find_table(first_table->image.id)).feeder_kw.size(),
            get_model().feeders.size());
  EXPECT_EQ(history.get_settings_model(1)->revision, 3);
}

}  // namespace
}  // namespace ras
