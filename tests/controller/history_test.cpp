// What the controllers have acknowledged stays as it is.

#include "base/codec.hpp"
#include "controller/tracking/tracking_parameters.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using namespace testing;

class StoredHistory : public ControllerCluster {
 protected:
  StoredHistory() { run_until_armed(); }

  void restart_controllers() {
    for (std::uint32_t index = 0; index < controller_count; ++index) {
      start_controller(index);
    }
    run_until_armed();
  }

  EventPointer store_large_event() {
    const EventRecord event = trip_contingency(find_large_contingency());
    open_targets(event);
    run_for(1s);
    return get_history().find_event(event.id);
  }
};

TEST_F(StoredHistory, OverrideIsRecordedAfterARestartAndAnsweredAgain) {
  nodes[1].controller.reset();
  nodes[2].controller.reset();
  start_controller(0);
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(execute(0, OverrideRecovery{}, "override").status, CommandStatus::committed);
    run_for(3s);
  }
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
  run_until([&] { return get_history().find_action("override") != nullptr; });
  run_for(1s);
  EXPECT_THAT(get_history().actions, SizeIs(1));
}

class EventOnAnOldTable : public StoredHistory {
 protected:
  void SetUp() override {
    const TableId table = get_history().find_active_table(get_now())->image.id;
    run_for(table.snapshot_time + 9s - get_now());
    send_to_controllers(get_detector(event), EventNotice{{event, get_now(), table}});
    run_for(12s);
    expected = get_history().find_event(event)->entry;
    ASSERT_EQ(expected.table, table);
  }

  /// Encodes each stored table as an earlier build did.
  void remove_timing_from_logs() {
    for (Node& node : nodes) {
      for (raft::Entry& entry : node.disk.entries) {
        const LogCommand command =
            entry.payload->empty() ? RecordTrips{} : decode_log_command(*entry.payload);
        if (const auto* const commit = std::get_if<CommitTable>(&command)) {
          Bytes payload{entry.payload->front()};
          append_encoded(
              payload, std::tuple(command.index(), std::tuple(commit->table, commit->history_id)));
          entry.payload = std::make_shared<const Bytes>(std::move(payload));
        }
      }
    }
  }

  void restart_with_shorter_table_life() {
    timing::configure({.table_life = 7s});
    restart_controllers();
    timing::configure({});
  }

  const EventId event{find_large_contingency(), 1};
  PrefixEntry expected;
};

TEST_F(EventOnAnOldTable, ShorterTableLifeRewritesNoStoredEvent) {
  restart_with_shorter_table_life();
  EXPECT_EQ(get_history().find_event(event)->entry, expected);
}

TEST_F(EventOnAnOldTable, ShorterTableLifeRewritesNoEventOfAnEarlierBuild) {
  remove_timing_from_logs();
  restart_controllers();
  run_for(4s);
  restart_with_shorter_table_life();
  EXPECT_EQ(get_history().find_event(event)->entry, expected);
}

TEST_F(EventOnAnOldTable, ShorterTableLifeAtTheUpgradeRewritesNoEvent) {
  remove_timing_from_logs();
  restart_with_shorter_table_life();
  const EventPointer stored = get_history().find_event(event);
  ASSERT_NE(stored, nullptr);
  EXPECT_EQ(stored->entry, expected);
}

TEST_F(StoredHistory, DiskOfAnotherHistoryChangesNothing) {
  const raft::StoredState foreign_disk = [&] {
    run_for(20s);
    return nodes[0].disk;
  }();
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    nodes[index].disk = {};
    start_controller(index);
  }
  run_until_armed();
  const EventPointer event = store_large_event();
  nodes[0].disk = foreign_disk;
  nodes[0].disk.hard_state.term += 10;
  start_controller(0);
  run_for(5s);
  EXPECT_TRUE(nodes[0].controller->get_consensus_status().has_conflicting_log);
  EXPECT_TRUE(get_view(get_leader())->status.is_armed);
  EXPECT_NE(get_history().find_event(event->record.id), nullptr);
}

TEST_F(StoredHistory, EveryLeaderRepeatsTheIdForAControllerWhoseSnapshotLacksIt) {
  const std::uint64_t history_id = get_history().id;
  ASSERT_NE(history_id, raft::unknown_history_id);
  restart_controllers();
  run_for(6s);
  for (const raft::Entry& entry : nodes[0].disk.entries) {
    const LogCommand command =
        entry.payload->empty() ? RecordTrips{} : decode_log_command(*entry.payload);
    if (const auto* const commit = std::get_if<CommitTable>(&command)) {
      EXPECT_EQ(commit->history_id, history_id) << entry.position.index;
    }
  }
}

TEST_F(StoredHistory, OrderedTestThatOnlyOneSubstationReportsIsStored) {
  const EventId test =
      execute(0, StartFunctionalTest{find_large_contingency()}).test_event.value_or(EventId{});
  const EventRecord event{test, get_now(), get_history().find_active_table(get_now())->image.id};
  send_to_controllers(get_substation(0), Confirmation{{event}, {{.event = test}}, get_now()});
  run_for(3s);
  EXPECT_NE(get_history().find_event(test), nullptr);
}

TEST_F(StoredHistory, EventFromALongPartitionKeepsItsEntry) {
  retention = {.recent_table_count = 6, .recent_table_bytes = 0};
  restart_controllers();
  do_detectors_acknowledge = true;
  run_for(30s);
  do_detectors_acknowledge = false;
  const EventRecord event{{find_large_contingency(), 1},
                          get_now(),
                          get_history().find_active_table(get_now())->image.id};
  run_for(20s);
  restart_controllers();
  run_for(40s);
  do_detectors_acknowledge = true;
  run_for(4s);
  send_to_controllers(get_detector(event.id), Confirmation{{event}, {}, get_now()});
  run_for(40s);
  const EventPointer stored = get_history().find_event(event.id);
  ASSERT_NE(stored, nullptr);
  EXPECT_THAT(stored->entry.feeders, Not(IsEmpty()));
  EXPECT_THAT(get_history().tables, SizeIs(7));
}

TEST_F(StoredHistory, ARestartedControllerKeepsATargetThatWasOpenAlreadyAsTripped) {
  constexpr FeederId feeder = 0;
  grid.set_feeder_closed(feeder, false);
  run_for(800ms);
  const EventRecord event = trip_contingency(find_large_contingency());
  ASSERT_EQ(targets.front(), feeder);
  open_targets(event);
  run_for(12s);
  grid.set_feeder_closed(feeder, true);
  const std::uint32_t follower = get_follower();
  start_controller(follower);
  run_for(5s);
  EXPECT_EQ(summarize_event(*get_view(follower), event.id)->targets.front().status,
            TargetStatus::tripped);
  EXPECT_EQ(nodes[follower].record.get_statuses(event.id).at(feeder), TargetStatus::tripped);
}

TEST_F(StoredHistory, TheFeedReportsAGapForAnEventThatIsTooOldToTrack) {
  Node& follower = nodes[get_follower()];
  const std::size_t earlier_count = follower.record.feed_gap_count;
  follower.is_cut_from_peers = follower.is_cut_from_field = true;
  store_large_event();
  run_for(TrackingParameters::event_horizon);
  follower.is_cut_from_peers = follower.is_cut_from_field = false;
  run_for(5s);
  EXPECT_GT(follower.record.feed_gap_count, earlier_count);
}

using Leadership = ControllerCluster;

TEST_F(Leadership, PassesDirectlyToTheControllerThatHearsTheField) {
  run_until_armed();
  for (int count = 0; count < 3; ++count) {
    const std::uint32_t last = get_leader() == 2 ? 1 : 2;
    for (std::uint32_t index = 0; index < controller_count; ++index) {
      nodes[index].is_cut_from_field = index != last;
    }
    const raft::Term term = nodes[last].controller->get_consensus_status().term;
    run_for(8s);
    EXPECT_EQ(get_leader(), last);
    EXPECT_EQ(nodes[last].controller->get_consensus_status().term, term + 1);
  }
}

}  // namespace
}  // namespace ras
