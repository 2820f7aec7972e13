#include "scheme/protocol/timing.hpp"
#include "tests/controller/controller_cluster.hpp"
#include "tests/controller/small_entry.hpp"

namespace ras {
namespace {

using namespace testing;

class Requests : public ControllerCluster {
 protected:
  void SetUp() override {
    run_until_armed();
    do_detectors_acknowledge = true;
  }

  ChangeSettings make_gain_change(std::uint64_t expected_revision, double gain_scale) const {
    Settings settings = make_default_settings(model);
    settings.gain_scale = gain_scale;
    return {expected_revision, settings};
  }

  void clear_messages() {
    for (Node& node : nodes) {
      node.record.messages.clear();
    }
  }

  void shed_and_wait_for_cover() {
    open_targets(trip_contingency(find_one_step_contingency(model, get_history())));
    run_for(200ms);
    EXPECT_EQ(execute(get_follower(), RestoreFeeders{}).status, CommandStatus::refused);
    run_until([&] { return !get_view(get_leader())->status.is_episode_open; });
  }
};

TEST_F(Requests, FollowerAnswersAChangeOnceItCanBeReadThere) {
  const std::uint32_t follower = get_follower();
  EXPECT_EQ(execute(follower, make_gain_change(0, 1.2)).settings_revision, 1);
  const SettingsRevision stored = *get_view(follower)->history->settings.back();
  EXPECT_EQ(stored.settings.gain_scale, 1.2);
  EXPECT_EQ(stored.attribution.user, "engineer");
  run_for(4s);
  const TablePointer newest = get_history().find_newest_table();
  EXPECT_EQ(newest->settings_revision, 1);
  EXPECT_EQ(get_history().default_table->settings_revision, 1);
  EXPECT_EQ(newest->image.header.default_table, get_history().default_table->image.id);
}

TEST_F(Requests, RestorationIsRefusedWhileAManualShedOrderIsLive) {
  execute(0, ShedManually{30});
  EXPECT_THAT(execute(0, RestoreFeeders{}).message, testing::HasSubstr("still being carried out"));
}

TEST_F(Requests, RepeatReturnsTheFirstResultAndAConcurrentEditConflicts) {
  EXPECT_EQ(execute(0, make_gain_change(0, 1.2), "first").status, CommandStatus::committed);
  EXPECT_EQ(execute(1, make_gain_change(0, 1.2), "first").status, CommandStatus::committed);
  EXPECT_EQ(execute(2, make_gain_change(0, 1.3)).status, CommandStatus::conflict);
  EXPECT_EQ(execute(2, RollBackSettings{1, 0}).settings_revision, 2);
  EXPECT_EQ(get_history().settings.back()->settings, make_default_settings(model));
  EXPECT_THAT(get_history().actions, SizeIs(2));
}

TEST_F(Requests, InvalidValuesAreRefusedByName) {
  EXPECT_THAT(execute(0, make_gain_change(0, -1)).message, HasSubstr("gain_scale"));
  EXPECT_THAT(execute(0, RestoreFeeders{6}).message, HasSubstr("zone is 6"));
  EXPECT_THAT(execute(0, ShedManually{-5}).message, HasSubstr("load_mw is -5"));
  EXPECT_THAT(execute(0, ShedManually{1e9}).message, HasSubstr("can be shed"));
  EXPECT_THAT(execute(0, RollBackSettings{0, 9}).message, HasSubstr("revision 9"));
  EXPECT_THAT(execute(0, AcknowledgeAlarm{"none"}).message, HasSubstr("not active"));
  EXPECT_EQ(execute(0, OverrideRecovery{}).status, CommandStatus::refused);
  EXPECT_THAT(get_history().actions, IsEmpty());
}

TEST_F(Requests, WithoutALeaderTheAnswerIsUnavailable) {
  nodes[0].is_cut_from_peers = true;
  EXPECT_EQ(execute(0, make_gain_change(0, 1.2)).status, CommandStatus::unavailable);
}

TEST_F(Requests, ShedFeedersAreShownWithoutAQuorum) {
  for (Node& node : nodes) {
    node.is_cut_from_peers = true;
  }
  open_targets(trip_contingency(find_large_contingency()));
  run_for(15s);
  EXPECT_THAT(*get_view(0)->shed_feeders, AllOf(Not(IsEmpty()), ElementsAreArray(targets)));
}

TEST_F(Requests, RestorationIsRepeatedUntilEachBreakerShowsClosed) {
  const FeederId opened_by_hand = 299;
  grid.set_feeder_closed(opened_by_hand, false);
  run_for(4s);
  shed_and_wait_for_cover();
  grid.restore_element(get_history().events.back()->record.id.contingency);
  run_for(2 * timing::table_period);
  EXPECT_EQ(execute(get_follower(), RestoreFeeders{}).feeders, targets);
  run_for(2 * timing::table_period);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::close), ElementsAreArray(targets));
  for (const FeederId feeder : std::span(targets).subspan(1)) {
    grid.set_feeder_closed(feeder, true);
  }
  run_for(500ms);
  clear_messages();
  run_for(3s);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::close), ElementsAre(targets.front()));
  EXPECT_THAT(*get_view(0)->shed_feeders, ElementsAre(targets.front()));
}

TEST_F(Requests, ExpiredTableClosesNothing) {
  shed_and_wait_for_cover();
  grid.restore_element(get_history().events.back()->record.id.contingency);
  execute(0, RestoreFeeders{});
  run_until([&] { return !get_ordered_feeders(BreakerAction::close).empty(); });
  for (Node& node : nodes) {
    node.is_starved = true;
  }
  run_for(timing::table_life);
  clear_messages();
  run_for(2s);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::close), IsEmpty());
}

TEST_F(Requests, RestorationOfOneZoneEndsAtTheNextEvent) {
  shed_and_wait_for_cover();
  grid.restore_element(get_history().events.back()->record.id.contingency);
  run_for(2 * timing::table_period);
  const ZoneId zone = model.get_feeder_zone(targets.front());
  execute(0, RestoreFeeders{zone});
  run_for(2 * timing::table_period);
  EXPECT_THAT(
      get_ordered_feeders(BreakerAction::close),
      AllOf(Not(IsEmpty()),
            Each(ResultOf([&](FeederId feeder) { return model.get_feeder_zone(feeder); }, zone))));
  open_targets(trip_contingency(find_large_contingency()));
  clear_messages();
  run_for(6s);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::close), IsEmpty());
}

TEST_F(Requests, RequestThatWaitedThroughALongPauseIsNotExecuted) {
  const std::uint32_t follower = get_follower();
  auto paused = std::move(nodes[follower].controller);
  run_for(11s);
  nodes[follower].controller = std::move(paused);
  EXPECT_EQ(execute(follower, ShedManually{50}).status, CommandStatus::unavailable);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::trip), IsEmpty());
  EXPECT_EQ(execute(follower, ShedManually{50}).status, CommandStatus::committed);
}

TEST_F(Requests, RequestJustAfterAPauseIsNotDatedBeforeIt) {
  const std::uint32_t follower = get_follower();
  auto paused = std::move(nodes[follower].controller);
  run_for(3s);
  nodes[follower].controller = std::move(paused);
  const TimePoint sent_at = get_now();
  ASSERT_EQ(execute(follower, ShedManually{50}).status, CommandStatus::committed);
  EXPECT_GE(get_history().actions.back()->attribution.time, sent_at);
  EXPECT_LE(get_history().actions.back()->attribution.time, get_now());
}

TEST_F(Requests, RestorationIsRefusedBelowTheFirstUnderfrequencyStage) {
  shed_and_wait_for_cover();
  for (ContingencyId supply = 1; supply < 3; ++supply) {
    grid.trip_element(supply);
  }
  run_until([&] { return grid.get_frequency_hz() < model.frequency.get_first_stage_hz(); });
  run_for(300ms);
  EXPECT_THAT(execute(0, RestoreFeeders{}).message, HasSubstr("below 48.8 Hz"));
}

TEST_F(Requests, RestorationThatOvertakesAnEventDoesNotApplyToIt) {
  shed_and_wait_for_cover();
  EventRecord loss = get_history().events.back()->record;
  loss.id = {find_large_contingency(1), 1};
  loss.detected_at = get_now() - 20ms;
  loss.table = get_history().find_active_table(get_now())->image.id;
  ASSERT_EQ(execute(get_leader(), RestoreFeeders{}).status, CommandStatus::committed);
  send_to_controllers({Role::detector, 2 * model.contingencies[loss.id.contingency].detector_site},
                      EventNotice{loss});
  clear_messages();
  run_for(12s);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::close), IsEmpty());
}

TEST_F(Requests, TwoManualShedsOpenDifferentFeeders) {
  const CommandResult first = execute(0, ShedManually{50});
  const CommandResult second = execute(1, ShedManually{50});
  run_for(50ms);
  EXPECT_GE(first.load_mw, 50);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::trip),
              SizeIs(first.feeders.size() + second.feeders.size()));
}

TEST_F(Requests, FunctionalTestIsOrderedAtBothDetectorsAndOpensNoEpisode) {
  const ContingencyId contingency = find_large_contingency();
  const EventId test = *execute(get_follower(), StartFunctionalTest{contingency}).test_event;
  EXPECT_EQ(execute(0, StartFunctionalTest{contingency}).status, CommandStatus::refused);
  const auto orders = nodes[get_leader()].record.get_messages<TestOrder>();
  ASSERT_GE(orders.size(), 2);
  run_for(orders[0].detected_at - get_now());
  const TableId table = get_history().find_active_table(get_now())->image.id;
  send_to_controllers(get_detector(test), EventNotice{{test, get_now(), table}});
  run_for(1s);
  const auto summary = summarize_event(*get_view(0), test);
  EXPECT_TRUE(summary->is_acknowledged);
  EXPECT_THAT(summary->targets, Not(IsEmpty()));
  EXPECT_THAT(get_history().get_episodes(), IsEmpty());
  EXPECT_THAT(*get_view(0)->shed_feeders, IsEmpty());
}

TEST_F(Requests, FunctionalTestIsStoredWithTheNewerOfTwoDetectorsVersions) {
  const TableId older = get_history().find_active_table(get_now())->image.id;
  run_for(2s);
  const EventId test =
      execute(0, StartFunctionalTest{find_large_contingency()}).test_event.value_or(EventId{});
  run_for(nodes[get_leader()].record.get_messages<TestOrder>().at(0).detected_at - get_now());
  const TimePoint detected_at = get_now();
  const TableId newer = get_history().find_active_table(detected_at)->image.id;
  for (const TableId& table : {older, newer, older}) {
    send_to_controllers(get_detector(test), EventNotice{{test, detected_at, table, 85ms}});
    run_for(10ms);
  }
  run_for(1s);
  EXPECT_EQ(get_history().find_event(test)->entry.table.version, newer.version);
}

TEST_F(Requests, AcknowledgementReachesEveryControllerAndEndsWithTheOccurrence) {
  const auto is_acknowledged = [&](std::uint32_t index) {
    const auto alarms = get_view(index)->alarms;
    const auto alarm = std::ranges::find(*alarms, "substation_silent", &Alarm::name);
    return alarm != alarms->end() && alarm->acknowledgement;
  };
  silent_substations = {1};
  run_for(5s);
  EXPECT_EQ(execute(0, AcknowledgeAlarm{"substation_silent"}).status, CommandStatus::committed);
  run_for(100ms);
  EXPECT_TRUE(is_acknowledged(0) && is_acknowledged(2));
  silent_substations = {};
  run_for(5s);
  silent_substations = {1};
  run_for(5s);
  EXPECT_TRUE(has_alarm(0, "substation_silent"));
  EXPECT_FALSE(is_acknowledged(0));
}

TEST_F(Requests, RecoveryOverrideEndsAStallAndIsRecorded) {
  nodes[2].controller.reset();
  start_controller(0);
  run_for(12s);
  ASSERT_TRUE(has_alarm(0, alarm_names::recovering));
  EXPECT_EQ(execute(0, OverrideRecovery{}).status, CommandStatus::committed);
  run_until_armed();
  run_for(1s);
  ASSERT_THAT(get_history().actions, SizeIs(1));
  EXPECT_EQ(get_history().actions[0]->description, "override the recovery of controller 0");
}

}  // namespace
}  // namespace ras
