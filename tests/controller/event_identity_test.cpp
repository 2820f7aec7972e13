// One loss is one event of the history, whatever the numbers and clocks of its reports.

#include "controller/tracking/tracking_parameters.hpp"
#include "grid/scheme_design.hpp"
#include "scheme/protocol/event_time.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using namespace testing;

class EventIdentity : public ControllerCluster {
 protected:
  void SetUp() override { run_until_armed(); }

  void confirm_event(const EventRecord& event, Duration clock_error = {}) {
    send_to_controllers(get_detector(event.id), Confirmation{{event}, {}, get_now() + clock_error});
    run_for(300ms);
  }
  const std::vector<EventPointer>& get_events() const { return get_history().events; }
};

class MisdatedReport : public EventIdentity, public WithParamInterface<Duration> {};

TEST_P(MisdatedReport, IsStoredOnceWithItsCorrectedTime) {
  const EventRecord report{
      .id = {0, 1}, .detected_at = get_now() + GetParam(), .clock_correction = 0us};
  send_to_controllers(get_detector(report.id), EventNotice{report});
  confirm_event(report, GetParam());
  EXPECT_THAT(get_events(), IsEmpty());
  EXPECT_THAT(nodes[get_leader()].record.get_messages<Acknowledgement>(), IsEmpty());

  EventRecord corrected = report;
  shift_event_time(corrected, -GetParam());
  confirm_event(corrected);
  // A substation that has restarted confirms the uncorrected copy from its journal.
  confirm_trip(report, 0);
  run_for(300ms);
  ASSERT_THAT(get_events(), SizeIs(1));
  EXPECT_EQ(get_events()[0]->record, corrected);
  EXPECT_THAT(get_events()[0]->trips, SizeIs(1));
}

INSTANTIATE_TEST_SUITE_P(ClockErrors, MisdatedReport, Values<Duration>(-37s, 1s, 1h));

TEST_F(EventIdentity, StreamIsResetOnlyIfAnAnnouncedIdIsReplaced) {
  run_for(2s);
  for (Node& node : nodes) {
    node.record.feed_gap_count = 0;
  }
  const EventRecord stored{{0, 1}, get_now(), get_history().find_active_table(get_now())->image.id};
  EventRecord replaced = stored;
  replaced.id.sequence = 7;
  for (const EventRecord& report : {replaced, stored}) {
    for (Node& node : nodes) {
      node.is_cut_from_field = report == replaced && &node == &nodes[get_leader()];
    }
    send_to_controllers(get_detector(report.id), EventNotice{report});
  }
  run_for(TrackingParameters::event_horizon + 2s);
  ASSERT_NE(get_history().find_event(stored.id), nullptr);
  EXPECT_EQ(nodes[get_follower()].record.feed_gap_count, 1);
  EXPECT_EQ(nodes[get_leader()].record.feed_gap_count, 0);
  EXPECT_EQ(get_history().find_alias(replaced.id), get_history().find_event(stored.id));
}

TEST_F(EventIdentity, ContingencyThatIsAddedAfterARestoreHasItsLostEventsCovered) {
  send_detector_heartbeats({get_now(), get_history().get_newest_version() + 100});
  run_for(6s);
  GridModel successor = model;
  successor.generators.push_back(
      {.bus = model.generators[0].bus, .output_mw = 2, .capacity_mw = 2});
  add_contingency(successor, ContingencyKind::generator, successor.generators.size() - 1);
  const ChangeModel change{
      0, encode_model(successor), "test", {0, make_default_settings(successor)}};
  ASSERT_EQ(execute(get_leader(), change).status, CommandStatus::committed);
  run_for(6s);
  const EventId lost_event{static_cast<ContingencyId>(model.contingencies.size()), 1};
  EXPECT_TRUE(
      is_covered(get_history().find_newest_table()->image.header.covered_counts, lost_event));
}

TEST_F(EventIdentity, EarlierLossWithAUsedSequenceIsAnEventOfItsOwn) {
  const EventRecord earlier{{0, 1}, get_now()};
  run_for(6s);
  confirm_event({earlier.id, get_now()});
  confirm_event(earlier);
  confirm_trip(earlier, 0);
  run_for(300ms);
  ASSERT_THAT(get_events(), SizeIs(2));
  EXPECT_THAT(get_events()[0]->trips, SizeIs(1));
  EXPECT_THAT(get_events()[1]->trips, IsEmpty());
}

TEST_F(EventIdentity, ForwardedTripStaysWithItsLossWhenTheLeaderHasUsedItsId) {
  const std::uint32_t leader = get_leader();
  const EventRecord earlier{{0, 1}, get_now() - 3s};
  nodes[leader].is_cut_from_field = true;
  send_to_controllers(get_detector(earlier.id), Confirmation{{earlier}, {}, get_now()});
  confirm_trip(earlier, 0);
  nodes[leader].is_cut_from_field = false;
  run_for(500ms);
  // The followers forward their event while the leader's has the same ID and is not committed.
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    nodes[index].is_cut_from_field = nodes[index].is_disk_full = index != leader;
  }
  confirm_event({earlier.id, get_now()});
  run_for(400ms);
  for (Node& node : nodes) {
    node.is_cut_from_field = node.is_disk_full = false;
  }
  run_for(3s);
  ASSERT_THAT(get_events(), SizeIs(2));
  EXPECT_THAT(get_events()[0]->trips, SizeIs(1));
  EXPECT_THAT(get_events()[1]->trips, IsEmpty());
}

TEST_F(EventIdentity, TablesCoverTheSequenceOfAReportThatIsNotStored) {
  const EventRecord event{{0, 1}, get_now()};
  confirm_event(event);
  confirm_event({{0, 2}, event.detected_at + 1ms});
  run_for(3s);
  EXPECT_THAT(get_history().find_newest_table()->image.header.covered_counts,
              ElementsAre(Pair(0, 2)));
}

TEST_F(EventIdentity, OldEventOfOneSubstationIsStoredAndAlarmedButClaimsNoOtherFeeder) {
  const EventRecord event{{find_large_contingency(), 1},
                          get_now(),
                          get_history().find_active_table(get_now())->image.id};
  run_for(10s);
  confirm_trip(event, 0);
  run_for(2s);
  ASSERT_THAT(get_events(), SizeIs(1));
  EXPECT_THAT(get_events()[0]->trips, SizeIs(1));
  EXPECT_THAT(get_events()[0]->entry.feeders, SizeIs(Gt(1)));
  EXPECT_THAT(nodes[0].controller->get_state().get_ledger().get_entries(), ElementsAre(Key(0)));
  EXPECT_THAT(get_ordered_feeders(BreakerAction::trip), IsEmpty());
  EXPECT_TRUE(has_alarm(0, alarm_names::unknown_event));
}

TEST_F(EventIdentity, RestartedControllersInferNoTripFromALaterOpening) {
  const EventRecord event = trip_contingency(find_large_contingency());
  const FeederId feeder = targets.front();
  silent_substations = {get_substation(feeder).index};
  open_targets(event, {feeder});
  run_for(300ms);
  for (Node& node : nodes) {
    node.controller.reset();
  }
  run_for(70s);
  grid.set_feeder_closed(feeder, false);
  silent_substations.clear();
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
  run_for(6s);
  EXPECT_THAT(get_history().find_event(event.id)->trips, SizeIs(targets.size() - 1));
}

}  // namespace
}  // namespace ras
