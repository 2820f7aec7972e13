#include "base/time_units.hpp"
#include "scheme/protocol/lease.hpp"
#include "scheme/protocol/timing.hpp"
#include "tests/controller/controller_cluster.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

using namespace testing;

class Tables : public ControllerCluster {
 protected:
  const TableId& get_newest_id() const { return get_history().find_newest_table()->image.id; }

  void set_telemetry_queue_delay(Duration delay) {
    for (Node& node : nodes) {
      node.telemetry_queue_delay = delay;
    }
  }

  bool is_armed_in_newest_table(SubstationId substation) const {
    const auto unavailable =
        decode_stored_details(*get_history().find_newest_table()).unavailable_feeders;
    for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
      if (get_substation(feeder).index == substation &&
          !std::ranges::binary_search(unavailable, feeder)) {
        return true;
      }
    }
    return false;
  }

  /// Silences a supply's site 100 ms before a snapshot, and lets the frequency fall from then on.
  /// Returns the headroom of that slot's table over that of the previous one; 0 if it is skipped.
  double measure_headroom_share_after_hidden_loss(double start_offset_hz, double rate_hz_per_s) {
    TimePoint lost_at = no_deadline;
    edit_sample = [&](PointSample& sample) {
      if (sample.point.kind == PointKind::frequency) {
        const double elapsed_s = get_now() > lost_at ? to_seconds(get_now() - lost_at) : 0;
        sample.value += static_cast<float>(start_offset_hz - rate_hz_per_s * elapsed_s);
      }
    };
    run_until_armed();
    run_for(2s);
    run_until([&] { return get_now().time_since_epoch() % timing::table_period / 20ms == 25; });
    const TablePointer previous = get_history().find_newest_table();
    lost_at = get_now();
    silent_substations = {model.detector_sites[model.contingencies[0].detector_site]};
    run_for(timing::snapshot_lead);
    edit_sample = [](PointSample& /*sample*/) {};
    const TablePointer table = get_history().find_newest_table();
    return table == previous ? 0
                             : decode_stored_details(*table).balance_headroom_mw /
                                   decode_stored_details(*previous).balance_headroom_mw;
  }
};

TEST_F(Tables, OneVersionIsCommittedAndPushedForEachSlot) {
  run_for(11s);
  std::vector<VersionPushed> pushes;
  for (const Milestone& milestone : nodes[get_leader()].record.milestones) {
    if (const auto* const pushed = std::get_if<VersionPushed>(&milestone)) {
      pushes.push_back(*pushed);
    }
  }
  ASSERT_GE(pushes.size(), 4);
  for (std::size_t index = 0; index < pushes.size(); ++index) {
    EXPECT_EQ(pushes[index].version, index + 1);
    EXPECT_EQ(pushes[index].activation_time, pushes[0].activation_time + index * 2s);
  }
  EXPECT_THAT(nodes[get_follower()].record.get_messages<TableFragment>(), IsEmpty());
  EXPECT_FALSE(has_alarm(get_follower(), alarm_names::table_disagreement));
}

TEST_F(Tables, StormWithNoPauseDoesNotStopThePush) {
  run_until_armed();
  const TableId earlier = get_newest_id();
  run_until([&] { return get_newest_id() != earlier; });
  for (ContingencyId contingency = 0; contingency < 8; ++contingency) {
    trip_contingency(contingency);
    run_for(80ms);
  }
  // The common section is pushed last.
  EXPECT_TRUE(std::ranges::any_of(
      nodes[get_leader()].record.get_messages<TableFragment>(), [&](const TableFragment& fragment) {
        return fragment.manifest.table == get_newest_id() && fragment.section == 0;
      }));
}

TEST_F(Tables, LeaderThatIsIsolatedAtItsSnapshotProposesNoTable) {
  run_until_armed();
  run_until([&] { return get_now().time_since_epoch() % timing::table_period / 20ms == 25; });
  const TimePoint isolated_at = get_now();
  Node& leader = nodes[get_leader()];
  leader.is_cut_from_field = true;
  run_for(1s);
  EXPECT_LT(get_newest_id().snapshot_time, isolated_at);
  leader.is_cut_from_field = false;
  run_for(2s);
  EXPECT_GT(get_newest_id().snapshot_time, isolated_at + 1s);
}

TEST_F(Tables, SilentSupplyKeepsTheHeadroomWhileTheFrequencyIsSteady) {
  EXPECT_NEAR(measure_headroom_share_after_hidden_loss(0.3, 0), 1, 0.02);
}

TEST_F(Tables, HiddenLossAboveTheNominalFrequencyGetsNoSecondHeadroom) {
  EXPECT_LT(measure_headroom_share_after_hidden_loss(0.3, 0.4), 0.5);
}

// Such a fall ends about 0.07 Hz lower, which is 9% of the band to the security limit.
TEST_F(Tables, SmallHiddenLossGetsNoSecondHeadroom) {
  EXPECT_KNOWN_BUG(measure_headroom_share_after_hidden_loss(0, 0.03) < 0.96);
}

TEST_F(Tables, FirstTableWaitsForLateSubstations) {
  silent_substations = {3, 4};
  run_for(3s);
  EXPECT_EQ(get_history().find_newest_table(), nullptr);
  silent_substations = {3};
  run_until_armed();
  EXPECT_TRUE(is_armed_in_newest_table(4));
  EXPECT_FALSE(is_armed_in_newest_table(3));
}

TEST_F(Tables, NewLeaderPushesAgainAndActivatesAVersionWithinFiveSeconds) {
  run_until_armed();
  const Version version = get_newest_id().version;
  nodes[get_leader()].controller.reset();
  run_for(5s);
  EXPECT_GT(get_history().find_active_table(get_now())->image.id.version, version);
  const auto fragments = nodes[get_leader()].record.get_messages<TableFragment>();
  EXPECT_EQ(fragments.at(0).manifest.table.version, version);
}

TEST_F(Tables, NewLeaderTakesASlotThatIsAboutToActivate) {
  run_until_armed();
  run_until([&] { return get_now().time_since_epoch() % timing::table_period / 20ms == 99; });
  run_for(900ms);
  const TimePoint activation_time = get_now() - get_now().time_since_epoch() % 2s + 2s;
  ASSERT_LT(get_history().find_newest_table()->image.header.activation_time, activation_time);
  nodes[get_leader()].controller.reset();
  run_for(activation_time - get_now());
  const TablePointer table = get_history().find_newest_table();
  EXPECT_EQ(table->image.header.activation_time,
            table->image.id.snapshot_time + timing::trip_deadline + get_activation_lead());
  EXPECT_LT(table->image.header.activation_time, activation_time + get_activation_lead());
  EXPECT_GT(table->image.id.snapshot_time, activation_time - 600ms);
}

TEST_F(Tables, LeaderThatHearsNoTelemetryYields) {
  run_until_armed();
  const std::uint32_t deaf = get_leader();
  nodes[deaf].is_cut_from_field = true;
  run_for(8s);
  EXPECT_NE(get_leader(), deaf);
  for (const auto& [id, table] : get_history().tables) {
    EXPECT_LT(decode_stored_details(*table).unavailable_feeders.size(), model.feeders.size() / 2);
  }
  EXPECT_LT(get_now() - get_newest_id().snapshot_time, timing::table_period + 100ms);
}

TEST_F(Tables, TablesFlowBetweenBriefBacklogsOfTelemetry) {
  run_until_armed();
  const TableId earlier = get_newest_id();
  const std::uint32_t leader = get_leader();
  for (int step = 0; step < 120; ++step) {
    set_telemetry_queue_delay(step % 9 == 0 ? 700ms : 0ms);
    run_for(100ms);
  }
  EXPECT_GE(get_newest_id().version, earlier.version + 5);
  EXPECT_EQ(get_leader(), leader);
}

TEST_F(Tables, NoSnapshotIsTakenDuringABriefBacklogOfTelemetry) {
  run_until_armed();
  const auto snapshot_phase = timing::table_period - timing::snapshot_lead;
  run_until([&] {
    return get_now().time_since_epoch() % timing::table_period / 100ms + 1 ==
           snapshot_phase / 100ms;
  });
  const TableId earlier = get_newest_id();
  set_telemetry_queue_delay(700ms);
  run_for(500ms);
  const TimePoint drained_at = get_now();
  set_telemetry_queue_delay({});
  run_until([&] { return get_newest_id() != earlier; });
  EXPECT_GE(get_newest_id().snapshot_time, drained_at);
  EXPECT_LT(get_newest_id().snapshot_time, drained_at + 200ms);
}

TEST_F(Tables, NoTableIsComputedFromABacklogOfTelemetry) {
  run_until_armed();
  const TimePoint delayed_at = get_now();
  set_telemetry_queue_delay(2s);
  run_for(5s);
  EXPECT_LE(get_newest_id().snapshot_time, delayed_at);

  const TableId earlier = get_newest_id();
  const TimePoint drained_at = get_now();
  set_telemetry_queue_delay({});
  run_until([&] { return get_newest_id() != earlier; }, 4s);
  EXPECT_GE(get_newest_id().snapshot_time, drained_at + 900ms);
}

TEST_F(Tables, LeaderWithABacklogOfTelemetryYields) {
  run_until_armed();
  for (const Duration queue_delay : {2000ms, 700ms}) {
    const std::uint32_t delayed_leader = get_leader();
    nodes[delayed_leader].telemetry_queue_delay = queue_delay;
    run_for(8s);
    EXPECT_NE(get_leader(), delayed_leader);
    EXPECT_LT(get_now() - get_newest_id().snapshot_time, timing::table_period + 100ms);
    set_telemetry_queue_delay({});
  }
}

// At rated size the proof of the triples can take over 1 s in a storm.
TEST_F(Tables, ComputationInAStormEndsInTimeForItsPush) {
  run_until_armed();
  auto& leader = nodes[get_leader()];
  run_until([&] { return get_now().time_since_epoch() % timing::table_period / 20ms == 5; });
  leader.is_starved = true;
  for (ContingencyId contingency = 0; contingency < 4; ++contingency) {
    trip_contingency(contingency);
    run_for(100ms);
  }
  const auto find_computation = [&] {
    return std::ranges::find(leader.starved_computations, ComputationKind::table,
                             &Computation::kind);
  };
  run_until([&] { return find_computation() != leader.starved_computations.end(); });
  run_for(timing::snapshot_lead - timing::push_pacing - timing::round_trip);
  EXPECT_EQ(find_computation()->run(1).details->max_verified_size, 2);
}

TEST_F(Tables, ComputationThatIsOverdueVerifiesNoTriples) {
  run_until_armed();
  auto& leader = nodes[get_leader()];
  leader.is_starved = true;
  run_until([&] { return !leader.starved_computations.empty(); });
  const auto get_verified_size = [&] {
    return leader.starved_computations.front().run(1).details->max_verified_size;
  };
  run_for(700ms);
  EXPECT_EQ(get_verified_size(), 3);
  run_for(200ms);
  EXPECT_EQ(get_verified_size(), 2);
}

TEST_F(Tables, LeaderWhoseComputationStallsYieldsBeforeItsTableExpires) {
  run_until_armed();
  const TableId last = get_newest_id();
  nodes[get_leader()].is_starved = true;
  run_until([&] { return get_history().find_active_table(get_now())->image.id > last; });
  EXPECT_LT(get_now(), last.snapshot_time + timing::table_life);
}

TEST_F(Tables, CalculationThatIsSlowEverywhereChangesTheLeaderOnlyOnce) {
  run_until_armed();
  // Each controller leads once, and so has the time of an ordinary table.
  for (std::set<std::uint32_t> leaders; leaders.insert(get_leader()), leaders.size() < 3;) {
    const std::uint32_t leader = get_leader();
    for (std::uint32_t index = 0; index < controller_count; ++index) {
      nodes[index].telemetry_queue_delay = leaders.contains(index) ? 5s : 0s;
    }
    run_until([&] { return !leaders.contains(get_leader()); }, 30s);
    ASSERT_NE(get_leader(), leader);
    run_for(5s);
  }
  std::ranges::for_each(nodes, [](Node& node) { node.telemetry_queue_delay = 0s; });
  run_for(10s);
  const std::uint32_t first_leader = get_leader();
  nodes[first_leader].is_starved = true;
  run_until([&] {
    return nodes[first_leader].controller->get_consensus_status().role != raft::NodeRole::leader;
  });
  std::ranges::for_each(nodes, [](Node& node) { node.is_starved = true; });
  run_for(1s);
  const raft::Term term = get_view(get_leader())->status.consensus.term;
  run_for(6s);
  EXPECT_EQ(get_view(get_leader())->status.consensus.term, term);
}

TEST_F(Tables, SubstationsDegradedByAnOutageOfTheControllersAreArmedAgain) {
  const Heartbeat degraded{.alarm_mask = 1U << static_cast<unsigned>(FieldAlarm::degraded)};
  const auto send_degraded = [&] {
    Heartbeat heartbeat = degraded;
    heartbeat.sent_at = get_now();
    send_to_controllers({Role::substation, 4}, heartbeat);
  };
  send_degraded();
  run_until_armed();
  EXPECT_TRUE(is_armed_in_newest_table(4));
  // A version is active now, but no field node holds it.
  send_degraded();
  run_for(2s);
  EXPECT_TRUE(is_armed_in_newest_table(4));
  send_to_controllers({Role::detector, 0}, Heartbeat{get_now(), {}, get_newest_id()});
  run_for(100ms);
  send_degraded();
  run_for(2s);
  EXPECT_FALSE(is_armed_in_newest_table(4));
}

TEST_F(Tables, VersionsStayAboveThoseInTheField) {
  send_to_controllers({Role::substation, 0}, Heartbeat{get_now(), {}, {get_now() - 5s, 500}});
  send_to_controllers({Role::substation, 1}, Heartbeat{get_now(), {}, {get_now(), UINT64_MAX}});
  run_until_armed();
  EXPECT_EQ(get_newest_id().version, 501);
}

TEST_F(Tables, SettlementWaitsForEveryDetector) {
  run_until_armed();
  const ControllerRecord& record = nodes[get_leader()].record;
  send_detector_heartbeats(get_newest_id(), 1);
  run_for(200ms);
  EXPECT_THAT(record.get_messages<Lease>(), Each(Field(&Lease::settled_table, TableId{})));
  const TimePoint received_at = get_now();
  send_to_controllers({Role::detector, 0}, Heartbeat{get_now(), {}, get_newest_id(), received_at});
  run_for(200ms);
  EXPECT_THAT(
      record.get_messages<Lease>().back(),
      AllOf(Field(&Lease::settled_table, get_newest_id()), Field(&Lease::settled_at, received_at)));
}

TEST_F(Tables, SilentDetectorStopsBlockingSettlementOnceItsTablesHaveExpired) {
  run_for(timing::table_life + 1s);
  send_detector_heartbeats(get_newest_id(), 1);
  run_for(600ms);
  EXPECT_NE(nodes[get_leader()].record.get_messages<Lease>().back().settled_table, TableId{});
  EXPECT_TRUE(has_alarm(0, alarm_names::detector_side_lost));
  EXPECT_FALSE(has_alarm(0, alarm_names::detector_site_lost));
}

TEST_F(Tables, ReplayedHeartbeatDoesNotHideALostSite) {
  run_for(5s);
  const Heartbeat last{get_now()};
  send_to_controllers({Role::detector, 0}, last);
  run_for(6s);
  send_detector_heartbeats({}, 2);
  send_to_controllers({Role::detector, 0}, last);
  run_for(600ms);
  EXPECT_TRUE(has_alarm(0, alarm_names::detector_site_lost));
}

TEST_F(Tables, StartingControllerAlarmsALostSiteAfterFourSeconds) {
  start_controller(0);
  const auto run_without_site = [&](Duration duration) {
    for (; duration > 0s; duration -= 250ms) {
      send_detector_heartbeats({}, 2);
      run_for(250ms);
    }
  };
  run_without_site(3750ms);
  EXPECT_FALSE(has_alarm(0, alarm_names::detector_site_lost));
  run_without_site(750ms);
  EXPECT_TRUE(has_alarm(0, alarm_names::detector_site_lost));
  EXPECT_FALSE(has_alarm(0, alarm_names::node_silent));
}

TEST_F(Tables, SilentSiteBlocksSettlement) {
  run_for(timing::table_life + 1s);
  send_detector_heartbeats(get_newest_id(), 2);
  run_for(600ms);
  EXPECT_EQ(nodes[get_leader()].record.get_messages<Lease>().back().settled_table, TableId{});
}

TEST_F(Tables, ControllerWithAWrongClockAdoptsThePeersTime) {
  start_controller(0, 37s);
  run_until_armed();
  EXPECT_LT(std::chrono::abs(get_view(0)->status.time - get_now()), 2 * peer_delay);
  EXPECT_LT(get_newest_id().snapshot_time, get_now() + 2 * peer_delay);
  EXPECT_TRUE(has_alarm(0, alarm_names::clock_suspect));
}

TEST_F(Tables, FullDiskAndLostQuorumAreAlarmed) {
  run_until_armed();
  const std::uint32_t full = get_follower();
  nodes[full].is_disk_full = true;
  run_for(3s);
  EXPECT_TRUE(has_alarm(full, alarm_names::disk_failure));
  nodes[full].is_cut_from_peers = true;
  run_for(15s);
  EXPECT_TRUE(has_alarm(full, alarm_names::no_quorum));
  EXPECT_TRUE(has_alarm(full, alarm_names::table_stale));
  EXPECT_TRUE(has_alarm(get_leader(), alarm_names::peer_lost));
  EXPECT_FALSE(has_alarm(get_leader(), alarm_names::no_quorum));
}

TEST_F(Tables, EmptyDiskGetsTheHistoryAndItsTablesFromASnapshot) {
  snapshot_threshold_entries = 8;
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
  run_until_armed();
  const EventRecord event = trip_contingency(find_large_contingency());
  open_targets(event);
  run_for(80s);
  const std::uint32_t index = get_follower();
  ASSERT_LT(nodes[index].disk.entries.size(), 20);
  nodes[index].disk = {};
  start_controller(index);
  run_until_armed();
  const auto history = get_view(index)->history;
  EXPECT_EQ(summarize_episode(history->find_episode(event.id)).tripped_feeders, targets);
  EXPECT_NE(history->find_table(event.table), nullptr);
  EXPECT_EQ(history->tables.size(), get_history().tables.size());
}

TEST_F(Tables, TheFeedReportsWhatASnapshotHasSkipped) {
  snapshot_threshold_entries = 8;
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
  run_until_armed();
  Node& follower = nodes.at(get_follower());
  const std::size_t earlier_count = follower.record.feed_gap_count;
  follower.is_cut_from_peers = true;
  run_for(80s);
  EXPECT_EQ(follower.record.feed_gap_count, earlier_count);
  follower.is_cut_from_peers = false;
  run_until([&] { return follower.record.feed_gap_count > earlier_count; });
}

}  // namespace
}  // namespace ras
