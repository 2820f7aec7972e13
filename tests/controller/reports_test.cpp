#include "scheme/protocol/target_bitmap.hpp"
#include "scheme/protocol/timing.hpp"
#include "tests/controller/controller_cluster.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

using namespace testing;

class Reports : public ControllerCluster {
 protected:
  void SetUp() override { run_until_armed(); }
};

TEST_F(Reports, EveryControllerReportsEveryTargetBy117MsAndResolvesItWithinOneSecond) {
  const EventRecord event = trip_contingency(find_large_contingency());
  const FeederId lost = targets.front();
  open_targets(event, {lost});
  run_for(117ms);
  for (const Node& node : nodes) {
    auto statuses = node.record.get_statuses(event.id);
    EXPECT_EQ(statuses.size(), targets.size());
    EXPECT_EQ(statuses.extract(lost).mapped(), TargetStatus::unconfirmed);
    EXPECT_THAT(statuses, Each(Pair(_, TargetStatus::tripped)));
  }
  run_for(800ms);
  EXPECT_EQ(nodes[0].record.get_statuses(event.id).at(lost), TargetStatus::unreachable);
  confirm_trip(event, lost);
  run_for(10ms);
  EXPECT_EQ(nodes[0].record.get_statuses(event.id).at(lost), TargetStatus::tripped);
}

TEST_F(Reports, FailedTargetThatOpensMuchLaterStaysFailed) {
  const EventRecord event = trip_contingency(find_large_contingency());
  const FeederId jammed = targets.front();
  open_targets(event, {jammed});
  confirm_trip(event, jammed, TripOutcome::breaker_failed);
  run_for(10s);
  edit_sample = [&](PointSample& sample) {
    sample.is_closed &= sample.point != PointId{PointKind::feeder, jammed};
  };
  run_for(3s);
  for (const Node& node : nodes) {
    EXPECT_EQ(node.record.get_statuses(event.id).at(jammed), TargetStatus::breaker_failed);
  }
  EXPECT_THAT(get_history().find_event(event.id)->open_targets, IsEmpty());
}

// A confirmation over two paths of 80 ms takes 160 ms, so at 150 ms the controllers have the same
// inputs from a dead substation as from a distant one.
TEST_F(Reports, TargetOfANewlyDeadSubstationIsReportedWithin150MsAndUnreachableWithin1S) {
  const EventRecord event = trip_contingency(find_large_contingency());
  const FeederId lost = targets.front();
  silent_substations.insert(get_substation(lost).index);
  std::set<FeederId> dead_targets;
  std::ranges::copy_if(
      targets, std::inserter(dead_targets, dead_targets.end()),
      [&](FeederId feeder) { return get_substation(feeder) == get_substation(lost); });
  open_targets(event, dead_targets);
  run_for(150ms);
  const TargetStatus status = nodes[0].record.get_statuses(event.id).at(lost);
  EXPECT_EQ(status, TargetStatus::unconfirmed);
  run_for(850ms);
  EXPECT_EQ(nodes[0].record.get_statuses(event.id).at(lost), TargetStatus::unreachable);
}

// A controller that skipped the entry would diverge from a peer that can decode it.
TEST_F(Reports, UndecodableEntryOfAPeerStopsNoController) {
  const std::uint32_t faulty = get_leader();
  const Version version = get_history().get_newest_version();
  raft::StoredState& disk = nodes[faulty].disk;
  raft::LogPosition position = disk.entries.back().position;
  ++position.index;
  disk.entries.push_back({position, raft::share_bytes({0xff})});
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
  run_for(5s);
  EXPECT_GT(get_history().get_newest_version(), version);
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    EXPECT_TRUE(get_view(index)->status.is_armed);
    EXPECT_THAT(nodes[index].disk.entries,
                Each(Field(&raft::Entry::payload, Pointee(Ne(Bytes{0xff})))));
  }
}

TEST_F(Reports, RecoveringControllerReportsFromTheBitmap) {
  const std::uint32_t index = get_follower();
  nodes[index].disk = {};
  nodes[index].is_cut_from_peers = true;
  start_controller(index);
  const EventRecord event = trip_contingency(find_large_contingency());
  run_for(117ms);
  EXPECT_EQ(get_view(index)->status.consensus.role, raft::NodeRole::recovering);
  EXPECT_EQ(nodes[index].record.get_statuses(event.id).size(), targets.size());
}

TEST_F(Reports, RecoveringControllerIgnoresTheBitmapOfALosingCopy) {
  const std::uint32_t index = get_follower();
  nodes[index].disk = {};
  nodes[index].is_cut_from_peers = true;
  start_controller(index);
  const EventRecord event = trip_contingency(find_large_contingency());
  EventNotice losing{event, {}, encode_target_bitmaps(1, std::span(targets).first(1), 750).at(0)};
  losing.event.table = {};
  send_to_controllers(get_detector(event.id), losing);
  run_for(117ms);
  EXPECT_EQ(nodes[index].record.get_statuses(event.id).size(), targets.size());
}

TEST_F(Reports, ControllerThatCannotFinishItsRecoveryReportsFromTheTablesInItsLog) {
  const std::uint32_t index = get_follower();
  nodes[index].disk = {};
  nodes[index].is_disk_full = true;
  start_controller(index);
  run_for(6s);
  const EventRecord event{{find_large_contingency(), 1},
                          get_now(),
                          get_history().find_active_table(get_now())->image.id};
  send_to_controllers(get_detector(event.id), EventNotice{event});
  run_for(117ms);
  EXPECT_EQ(get_view(index)->status.consensus.role, raft::NodeRole::recovering);
  EXPECT_THAT(nodes[index].record.get_statuses(event.id),
              AllOf(Not(IsEmpty()), nodes[get_leader()].record.get_statuses(event.id)));
}

class ReportsOnTheDefault : public Reports {
 protected:
  void SetUp() override {
    Reports::SetUp();
    SettingsRevision current = *get_history().settings.back();
    std::ranges::reverse(current.settings.zone_priorities);
    execute(get_leader(), ChangeSettings{current.revision, current.settings});
    run_until(
        [&] { return get_history().default_table->image.id != provisioned_default->image.id; },
        60s);
    run_for(150s);
    default_table = get_history().default_table->image.id;
    leader = get_leader();
    follower = get_follower();
    for (Node& node : nodes) {
      node.is_cut_from_peers = true;
    }
  }

  /// Restarts the follower, and sends an event once every version has expired.
  EventId send_event_after_restart() {
    start_controller(follower);
    run_for(12s);
    const EventRecord event{{0, 1}, get_now(), default_table};
    send_to_controllers(get_detector(event.id), EventNotice{event});
    run_for(150ms);
    return event.id;
  }

  TableId default_table;
  std::uint32_t leader = 0;
  std::uint32_t follower = 0;
};

TEST_F(ReportsOnTheDefault, RestartedControllerWithoutAQuorumUsesTheDefaultInItsLog) {
  const EventId event = send_event_after_restart();
  EXPECT_THAT(nodes[follower].record.get_statuses(event),
              AllOf(Not(IsEmpty()), nodes[leader].record.get_statuses(event)));
}

TEST_F(ReportsOnTheDefault, ControllerThatLacksTheDefaultSaysSoAndGuessesNoTarget) {
  nodes[follower].disk = {};
  const EventId event = send_event_after_restart();
  run_for(1s);
  EXPECT_THAT(nodes[follower].record.get_statuses(event), IsEmpty());
  EXPECT_TRUE(has_alarm(follower, alarm_names::unknown_event));
}

TEST_F(Reports, TargetsOnTheDefaultIgnoreAnUncommittedVersion) {
  const auto run_to_phase = [&](Duration phase) {
    run_for(timing::table_period - (get_now().time_since_epoch() - phase) % timing::table_period);
  };
  const std::uint32_t leader = get_leader();
  const std::uint32_t follower = get_follower();
  run_to_phase(1800ms);
  open_targets(trip_contingency(0));
  // Just after the first snapshot that covers the event.
  run_to_phase(650ms);
  const TableId field_table = get_history().find_newest_table()->image.id;
  for (Node& node : nodes) {
    node.is_cut_from_peers = true;
  }
  run_for(12s);
  ASSERT_GT(nodes[leader].disk.entries.size(), nodes[follower].disk.entries.size());
  send_detector_heartbeats(field_table);
  const EventRecord event{{1, 1}, get_now(), provisioned_default->image.id};
  send_to_controllers(get_detector(event.id), EventNotice{event});
  run_for(150ms);
  EXPECT_THAT(nodes[leader].record.get_statuses(event.id),
              AllOf(Not(IsEmpty()), nodes[follower].record.get_statuses(event.id)));
}

TEST_F(Reports, ControllerReportsWhileItReplaysALongLog) {
  run_for(120s);
  const std::uint32_t index = get_follower();
  start_controller(index);
  run_until([&] { return get_view(index)->history->find_newest_table() != nullptr; });
  EXPECT_FALSE(get_view(index)->status.consensus.is_caught_up);
  const EventRecord event = trip_contingency(find_large_contingency());
  run_for(117ms);
  EXPECT_EQ(nodes[index].record.get_statuses(event.id).size(), targets.size());
  EXPECT_TRUE(get_view(index)->status.is_armed);
}

TEST_F(Reports, ControllerWithAnEstimatedTimeDoesNotRelyOnIt) {
  const std::uint32_t index = get_follower();
  start_controller(index, -1s);
  run_until_armed();
  const EventRecord event = trip_contingency(find_large_contingency());
  run_for(55ms);
  EXPECT_EQ(nodes[index].record.get_statuses(event.id).size(), targets.size());
}

TEST_F(Reports, ControllerWithAnUncheckedTimeReportsOnTime) {
  const std::uint32_t index = get_follower();
  start_controller(index, 37s);
  nodes[index].is_cut_from_peers = true;
  const EventRecord event = trip_contingency(find_large_contingency());
  run_for(55ms);
  EXPECT_EQ(nodes[index].record.get_statuses(event.id).size(), targets.size());
}

TEST_F(Reports, DeadlineRunsFromTheEarliestReportOfTheLoss) {
  const EventRecord event = trip_contingency(find_large_contingency());
  send_to_controllers(get_detector(event.id), EventNotice{{event.id, event.detected_at - 50ms,
                                                           event.table, timing::arrival_bound}});
  run_for(67ms);
  EXPECT_EQ(nodes[0].record.get_statuses(event.id).size(), targets.size());
}

TEST_F(Reports, LateTripThatOneControllerSeesIsReportedByAllBeforeTheDeadline) {
  const EventRecord event = trip_contingency(find_large_contingency());
  run_for(125ms);
  nodes[1].is_cut_from_field = nodes[2].is_cut_from_field = true;
  open_targets(event, {targets.back()});
  run_for(peer_delay + 8ms);
  for (const Node& node : nodes) {
    auto statuses = node.record.get_statuses(event.id);
    EXPECT_EQ(statuses.extract(targets.back()).mapped(), TargetStatus::unconfirmed);
    EXPECT_THAT(statuses, AllOf(SizeIs(targets.size() - 1), Each(Pair(_, TargetStatus::tripped))));
  }
}

TEST_F(Reports, EventIsRepeatedOnlyToUnconfirmedSubstations) {
  const EventRecord event = trip_contingency(find_large_contingency());
  open_targets(event, {targets.back()});
  run_for(1s);
  std::vector<NodeId> recipients;
  for (const OutgoingMessage& outgoing : nodes[0].record.messages) {
    if (std::holds_alternative<EventNotice>(outgoing.message)) {
      recipients.push_back(outgoing.destination.node);
    }
  }
  EXPECT_THAT(recipients, AllOf(SizeIs(2), Each(get_substation(targets.back()))));
}

TEST_F(Reports, NothingIsAcknowledgedWithoutAMajority) {
  const std::uint32_t leader = get_leader();
  nodes[leader].is_cut_from_peers = true;
  const EventRecord event = trip_contingency(find_large_contingency());
  open_targets(event);
  run_for(6s);
  EXPECT_THAT(nodes[leader].record.acknowledged, IsEmpty());
  EXPECT_THAT(nodes[leader].record.get_messages<Acknowledgement>(), IsEmpty());
  // The others had heard the same confirmations, and commit them under their new leader.
  EXPECT_THAT(nodes[get_leader()].record.acknowledged, SizeIs(targets.size() + 1));
  // One for each trip, and one for the detector's report.
  EXPECT_THAT(nodes[get_leader()].record.get_messages<Acknowledgement>(),
              SizeIs(targets.size() + 1));
}

TEST_F(Reports, FollowerForwardsWhatTheLeaderDidNotHear) {
  const std::uint32_t leader = get_leader();
  nodes[leader].is_cut_from_field = true;
  const EventRecord event = trip_contingency(find_large_contingency());
  open_targets(event);
  nodes[leader].is_cut_from_field = false;
  run_for(1200ms);
  ASSERT_EQ(get_leader(), leader);
  EXPECT_EQ(summarize_episode(get_history().find_episode(event.id)).tripped_feeders, targets);
}

TEST_F(Reports, TargetOfASubstationThatDiedHasAnUnknownCauseUntilItsTripIsConfirmed) {
  const EventRecord event = trip_contingency(find_large_contingency());
  const FeederId feeder = targets.front();
  silent_substations = {get_substation(feeder).index};
  open_targets(event, {feeder});
  grid.set_feeder_closed(feeder, false);
  run_for(70s);
  silent_substations.clear();
  const UncommandedOpening opening{feeder, event.detected_at - 1s, get_now(), false};
  send_to_controllers(get_substation(feeder), Confirmation{{}, {}, get_now(), {opening}});
  run_for(4s);
  const auto get_trip = [&] {
    return summarize_event(*get_view(get_follower()), event.id)->targets.front().trip;
  };
  const auto list_openings = [&] {
    return list_unexplained_openings(get_history(), get_history().find_episode(event.id));
  };
  EXPECT_FALSE(get_trip());
  EXPECT_THAT(list_openings(),
              ElementsAre(Field(&UncommandedOpening::actuator, ActuatorId(feeder))));
  EXPECT_THAT(*get_view(get_follower())->shed_feeders, Contains(feeder));
  confirm_trip(event, feeder);
  run_for(200ms);
  EXPECT_TRUE(get_trip());
  EXPECT_THAT(list_openings(), IsEmpty());
  EXPECT_EQ(nodes[0].record.get_statuses(event.id).at(feeder), TargetStatus::tripped);
  EXPECT_THAT(get_history().find_event(event.id)->trips, SizeIs(targets.size()));
}

TEST_F(Reports, NoTripIsInferredForATargetThatWasClosedWhileThereWasNoLeader) {
  const EventRecord event = trip_contingency(find_large_contingency());
  const FeederId feeder = targets.front();
  open_targets(event, {feeder});
  run_for(300ms);
  cut_links = {{0, 1}, {0, 2}, {1, 2}};
  run_for(5s);
  grid.set_feeder_closed(feeder, false);
  run_for(1s);
  cut_links.clear();
  run_for(5s);
  EXPECT_THAT(summarize_episode(get_history().find_episode(event.id)).tripped_feeders,
              AllOf(SizeIs(targets.size() - 1), Not(Contains(feeder))));
}

TEST_F(Reports, RelayOfAHeldEventIsPassedOn) {
  const ContingencyId contingency = find_large_contingency();
  const EventRecord event = trip_contingency(contingency, timing::arrival_bound);
  run_for(120ms);
  nodes[1].is_cut_from_field = nodes[2].is_cut_from_field = true;
  cut_links = {{0, 2}};
  open_targets(event);
  run_for(2 * peer_delay + 8ms);
  EXPECT_THAT(nodes[2].record.get_statuses(event.id), Each(Pair(_, TargetStatus::tripped)));
}

TEST_F(Reports, OneSubstationCannotForgeAnEvent) {
  const EventRecord forged{{0, 7}, get_now(), get_history().find_newest_table()->image.id};
  confirm_trip(forged, 0);
  run_for(3s);
  EXPECT_THAT(get_history().events, IsEmpty());
  EXPECT_THAT(get_history().find_newest_table()->image.header.covered_counts, IsEmpty());
  EXPECT_THAT(nodes[0].record.reports, IsEmpty());
  EXPECT_TRUE(has_alarm(0, alarm_names::unknown_event));
}

TEST_F(Reports, SubstationsSupplyAPreferredReportThatTheControllersMissed) {
  run_for(2s);
  EventRecord event = trip_contingency(find_large_contingency(), timing::arrival_bound);
  run_for(300ms);
  event.hold = {};
  event.table = get_history().find_version(event.table.version - 1)->image.id;
  open_targets(event);
  run_for(300ms);
  EXPECT_EQ(get_history().find_event(event.id)->entry.table, event.table);
}

TEST_F(Reports, OneSubstationAndALateDetectorSupplyAPreferredReport) {
  run_for(2s);
  EventRecord event = trip_contingency(find_large_contingency(), timing::arrival_bound);
  const TableId first_table = event.table;
  run_for(300ms);
  event.hold = {};
  event.table = get_history().find_version(event.table.version - 1)->image.id;
  send_to_controllers(get_detector(event.id), Confirmation{{event}, {}, get_now()});
  run_for(300ms);
  EXPECT_EQ(get_history().find_event(event.id)->entry.table, first_table);
  confirm_trip(event, targets.front());
  run_for(300ms);
  EXPECT_EQ(get_history().find_event(event.id)->entry.table, event.table);
}

/// The controllers first hear of a loss after its expiry, from the detector with the lower rank.
class LateReports : public Reports {
 protected:
  void confirm_other_report() {
    run_for(2s);
    const Version active = get_history().find_active_table(get_now())->image.id.version;
    preferred_ = other_ = {{find_large_contingency(), 1}, get_now(), {}, timing::arrival_bound};
    preferred_.table = get_history().find_version(active - 1)->image.id;
    run_for(900ms);
    confirm_report(other_);
  }

  /// Returns the table of the stored entry afterwards.
  TableId confirm_report(const EventRecord& report) {
    send_to_controllers(get_detector(report.id), Confirmation{{report}, {}, get_now()});
    run_for(300ms);
    return get_history().events.at(0)->entry.table;
  }

  void state_empty_selection(const EventRecord& report) {
    send_to_controllers(get_substation(0),
                        Confirmation{{}, {}, get_now(), {Selection{report, report.table.version}}});
  }

  EventRecord other_;
  EventRecord preferred_;
};

TEST_F(LateReports, HistoryTakesThePreferredOfTwoLateReportsWithoutATrip) {
  confirm_other_report();
  state_empty_selection(preferred_);
  EXPECT_EQ(confirm_report(preferred_), preferred_.table);
  EXPECT_EQ(confirm_report(other_), preferred_.table);
}

TEST_F(LateReports, PreferredReportWithoutAHoldNeedsNoSelection) {
  confirm_other_report();
  preferred_.hold = {};
  EXPECT_EQ(confirm_report(preferred_), preferred_.table);
  EXPECT_EQ(confirm_report(other_), preferred_.table);
}

TEST_F(LateReports, PreferredReportThatNoSubstationHeardIsNotStored) {
  confirm_other_report();
  EXPECT_NE(confirm_report(preferred_), preferred_.table);
  EXPECT_THAT(get_history().events.at(0)->reports, SizeIs(2));
}

TEST_F(LateReports, ReportThatASubstationUsedIsKept) {
  confirm_other_report();
  confirm_trip(other_, 0);
  run_for(300ms);
  EXPECT_NE(confirm_report(preferred_), preferred_.table);
}

TEST_F(Reports, DegradedSubstationsDoNotOutvoteANewerTable) {
  run_for(2s);
  const EventRecord event = trip_contingency(find_large_contingency());
  EventRecord first_copy = event;
  first_copy.table = get_history().find_version(event.table.version - 1)->image.id;
  for (const FeederId feeder : targets) {
    const TripRecord trip{feeder, event.id, default_version, TripCause::local_default};
    send_to_controllers(get_substation(feeder), Confirmation{{first_copy}, {trip}, get_now()});
  }
  run_for(600ms);
  EXPECT_EQ(get_history().find_event(event.id)->record, event);
}

TEST_F(Reports, ReportWithNoTableIsStoredUnchangedWithTheActiveVersionsEntry) {
  const EventRecord event{{0, 1}, get_now()};
  const TableId active = get_history().find_active_table(get_now())->image.id;
  send_to_controllers(get_detector(event.id), EventNotice{event});
  run_for(300ms);
  EXPECT_EQ(get_history().find_event(event.id)->record, event);
  EXPECT_EQ(get_history().find_event(event.id)->entry.table, active);
}

// The twin has no table, and every copy of the preferred report within the hold is lost.
TEST_F(Reports, TargetsAreReportedOnTimeIfOnlyAReportOnARosterArrivesWithinTheHold) {
  run_for(2s);
  const EventRecord preferred{{find_large_contingency(), 1},
                              get_now(),
                              get_history().find_active_table(get_now())->image.id,
                              timing::arrival_bound};
  EventRecord other = preferred;
  other.table = {};
  other.default_start = DefaultStart{.roster_start = RosterStart{}};
  send_to_controllers(get_detector(other.id), EventNotice{other});
  run_for(120ms);
  send_to_controllers(get_detector(preferred.id), EventNotice{preferred});
  run_for(30ms);
  EXPECT_KNOWN_BUG(!nodes[0].record.get_statuses(preferred.id).empty());
}

TEST_F(Reports, ReportWithNoTableTakesTheVersionThatItsTripsName) {
  run_for(2s);
  const EventRecord event{{0, 1}, get_now()};
  const Version older = get_history().find_active_table(get_now())->image.id.version - 1;
  send_to_controllers(get_detector(event.id), EventNotice{event});
  for (FeederId feeder = 0; const Version version : {default_version, older}) {
    const TripRecord trip{feeder++, event.id, version};
    send_to_controllers(get_substation(trip.actuator.get_feeder()),
                        Confirmation{{event}, {trip}, get_now()});
    run_for(300ms);
    EXPECT_EQ(get_history().find_event(event.id)->entry.table.version, version);
  }
}

TEST_F(Reports, ReportsOfOneLossWithDifferentSequencesAreOneEvent) {
  const EventRecord event = trip_contingency(find_large_contingency());
  const EventRecord remote{
      {event.id.contingency, 1'800'000'000}, event.detected_at + 20ms, {}, timing::arrival_bound};
  run_for(25ms);
  send_to_controllers(get_detector(event.id), EventNotice{remote});
  open_targets(remote);
  run_for(500ms);
  ASSERT_THAT(get_history().events, SizeIs(1));
  EXPECT_EQ(get_history().events[0]->record, event);
  EXPECT_THAT(get_history().events[0]->trips, SizeIs(targets.size()));
  std::size_t acknowledged_count = 0;
  for (const auto& acknowledgement : nodes[get_leader()].record.get_messages<Acknowledgement>()) {
    acknowledged_count += std::ranges::count(acknowledgement.trips, remote.id, &TripRecord::event);
  }
  EXPECT_EQ(acknowledged_count, targets.size());
}

TEST_F(Reports, LaterLossWithAnOldSequenceIsAnEventOfItsOwn) {
  const EventRecord first = trip_contingency(find_large_contingency());
  open_targets(first);
  run_for(6s);
  const EventRecord second{first.id, get_now(),
                           get_history().find_active_table(get_now())->image.id};
  send_to_controllers(get_detector(first.id), EventNotice{second});
  confirm_trip(second, 299);
  run_for(500ms);
  ASSERT_THAT(get_history().events, SizeIs(2));
  EXPECT_THAT(get_history().events[0]->trips, SizeIs(targets.size()));
  EXPECT_EQ(get_history().events[1]->record.id.sequence, first.id.sequence + 1);
  EXPECT_THAT(get_history().events[1]->trips, SizeIs(1));
}

TEST_F(Reports, DataOfAnotherNodeIsDroppedAndCounted) {
  const NodeId stranger{Role::substation, (get_substation(0).index + 1) % 60};
  const NodeId other_detector{Role::detector, get_detector({}).index ^ 2U};
  send_to_controllers(stranger, Confirmation{{}, {{.actuator = 0}}});
  send_to_controllers(stranger, Telemetry{{{.point = {PointKind::feeder, 0}}}});
  send_to_controllers(other_detector, EventNotice{{{0, 1}, get_now()}});
  run_for(500ms);
  const auto view = get_view(0);
  EXPECT_EQ(view->status.drop_counts[static_cast<std::size_t>(DropCause::unauthorized)], 3);
  EXPECT_THAT(view->tracked_events, IsEmpty());
  EXPECT_THAT(*view->history->other_trips, IsEmpty());
}

}  // namespace
}  // namespace ras
