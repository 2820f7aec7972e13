#include "protocol/target_bitmap.hpp"
#include "protocol/timing.hpp"
#include "tests/controller/controller_cluster.hpp"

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
  EventNotice disputed{event, {}, encode_target_bitmaps(1, std::span(targets).first(1), 750).at(0)};
  disputed.event.open_since -= 1s;
  send_to_controllers(get_detector(event.id), disputed);
  run_for(117ms);
  EXPECT_EQ(nodes[index].record.get_statuses(event.id).size(), targets.size());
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
  EXPECT_THAT(nodes[get_leader()].record.get_messages<Acknowledgement>(), SizeIs(targets.size()));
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

TEST_F(Reports, TripOfASubstationThatDiedIsInferredAndThenCorrected) {
  const EventRecord event = trip_contingency(find_large_contingency());
  const FeederId feeder = targets.front();
  silent_substations = {get_substation(feeder).index};
  open_targets(event, {feeder});
  grid.set_feeder_closed(feeder, false);
  run_for(70s);
  silent_substations.clear();
  run_for(2s);
  const auto get_trip = [&] {
    return summarize_event(*get_view(get_follower()), event.id)->targets.front().trip;
  };
  ASSERT_TRUE(get_trip());
  EXPECT_TRUE(get_trip()->is_inferred);
  EXPECT_EQ(nodes[0].record.get_statuses(event.id).at(feeder), TargetStatus::tripped);
  confirm_trip(event, feeder);
  run_for(200ms);
  EXPECT_FALSE(get_trip()->is_inferred);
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

TEST_F(Reports, SubstationsCorrectTheRecordOfAnEvent) {
  run_for(2s);
  EventRecord event = trip_contingency(find_large_contingency());
  run_for(300ms);
  event.pin = get_history().find_version(event.pin.version - 1)->image.id;
  open_targets(event);
  run_for(300ms);
  EXPECT_EQ(get_history().find_event(event.id)->entry.table, event.pin);
}

TEST_F(Reports, DegradedSubstationsDoNotOutvoteANewerPin) {
  run_for(2s);
  const EventRecord event = trip_contingency(find_large_contingency());
  EventRecord first_copy = event;
  first_copy.pin = get_history().find_version(event.pin.version - 1)->image.id;
  for (const FeederId feeder : targets) {
    const TripRecord trip{feeder, event.id, default_version, TripCause::local_default};
    send_to_controllers(get_substation(feeder), Confirmation{{first_copy}, {trip}});
  }
  run_for(600ms);
  EXPECT_EQ(get_history().find_event(event.id)->record, event);
}

TEST_F(Reports, DefaultPinIsInferredOnlyFromATableThatASubstationHolds) {
  const TableId active = get_history().find_active_table(get_now())->image.id;
  const auto report_default_pin = [&](ContingencyId contingency) {
    const EventRecord event{{contingency, 1}, get_now()};
    send_to_controllers(get_detector(event.id), EventNotice{event});
    run_for(300ms);
    return get_history().find_event(event.id)->record.pin;
  };
  EXPECT_EQ(report_default_pin(0), TableId{});
  send_to_controllers(get_substation(0), Heartbeat{get_now(), {}, active, get_now() + 1ms});
  EXPECT_EQ(report_default_pin(1), TableId{}) << "the table arrived after the detection";
  send_to_controllers(get_substation(0), Heartbeat{get_now(), {}, active, get_now()});
  EXPECT_EQ(report_default_pin(2), active);
}

TEST_F(Reports, DataOfAnotherNodeIsDroppedAndCounted) {
  const NodeId stranger{Role::substation, (get_substation(0).index + 1) % 60};
  const NodeId other_detector{Role::detector, get_detector({}).index ^ 2U};
  send_to_controllers(stranger, Confirmation{{}, {{.feeder = 0}}});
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
