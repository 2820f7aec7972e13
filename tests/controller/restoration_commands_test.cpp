// The life cycle of a restoration, and the feeders that close only by name.

#include "controller/commands/load_pickup.hpp"
#include "controller/commands/pickup_bounds.hpp"
#include "controller/commands/restoration_preview.hpp"
#include "tests/controller/restoration_fixture.hpp"

namespace ras {
namespace {

using namespace testing;

class RestorationCommands : public Restorations {
 protected:
  CommandResult start_command(OperatorCommand command) {
    CommandResult result = execute(get_follower(), std::move(command));
    EXPECT_EQ(result.status, CommandStatus::committed) << result.message;
    return result;
  }

  /// Returns a shed feeder whose substation reports an unproven opening with opening_id.
  FeederId shed_unproven_feeder() {
    const FeederId feeder = shed_manually().front();
    report_opening(feeder, OpeningCause::unproven, get_now() - 3s, opening_id);
    return feeder;
  }

  /// Returns a shed feeder whose substation has recorded a load of load_mw at its trip.
  FeederId shed_feeder_with_load(float load_mw) {
    const FeederId feeder = shed_manually().front();
    report_opening(feeder, OpeningCause::trip, get_now() - 3s, no_opening_id, load_mw);
    return feeder;
  }

  static constexpr OpeningId opening_id = 41;
};

TEST_F(RestorationCommands, ASelectionByMwClosesOnlyItsFeedersAndNoMoreLoadThanAsked) {
  const std::vector<FeederId> feeders = execute(get_leader(), ShedManually{100, 0}).feeders;
  execute_orders_for(20s);
  const auto view = get_view(get_follower());
  const RestorationPreview preview(model, *view);
  ASSERT_EQ(preview.get_feeders().size(), feeders.size());
  EXPECT_GT(preview.get_reserve().value().reserve_mw, 100);
  std::set<FeederId> selected;
  for (const ShedFeeder* const shed : preview.select_feeders(std::nullopt, 40)) {
    selected.insert(shed->opening.feeder);
  }
  start_command(RestoreFeeders{.selected_feeders = {selected.begin(), selected.end()}});
  execute_orders_for(20s);
  EXPECT_EQ(get_outcome().state, CommandState::completed);
  double closed_mw = 0;
  for (const FeederId feeder : feeders) {
    EXPECT_EQ(grid.is_feeder_closed(feeder), selected.contains(feeder)) << feeder;
    closed_mw += grid.is_feeder_closed(feeder) ? grid.get_feeder_load_mw(feeder) : 0;
  }
  EXPECT_LT(closed_mw, 40.4);
  for (const ShedFeeder& shed : preview.get_feeders()) {
    EXPECT_TRUE(selected.contains(shed.opening.feeder) || closed_mw + shed.load_mw > 39.6);
  }
}

TEST_F(RestorationCommands, PreviewDatesAnOpeningByItsTripAfterARestart) {
  shed_manually();
  const TimePoint shed_by = get_now();
  restart_controllers_after(5s);
  const auto view = get_view(get_follower());
  const RestorationPreview preview(model, *view);
  ASSERT_THAT(preview.get_feeders(), Not(IsEmpty()));
  EXPECT_LT(preview.get_feeders().front().opening.opened_at, shed_by);
}

TEST_F(RestorationCommands, PreviewHasTheReportedLoadOfATripThatTheHistoryLacks) {
  constexpr FeederId feeder = 3;
  const auto load_mw = static_cast<float>(1.2 * model.feeders[feeder].load_mw);
  open_feeder(feeder);
  const TimePoint opened_at = get_now();
  restart_controllers_after(1s);
  for (int count = 0; count < 5; ++count) {
    report_opening(feeder, OpeningCause::trip, opened_at, no_opening_id, load_mw);
  }
  const auto view = get_view(get_follower());
  const RestorationPreview preview(model, *view);
  ASSERT_THAT(preview.get_feeders(), SizeIs(1));
  EXPECT_NEAR(preview.get_feeders().front().load_mw, load_mw, 0.001);
  EXPECT_EQ(preview.get_feeders().front().opening.cause, std::nullopt);
}

TEST_F(RestorationCommands, PreviewSkipsAFeederWhoseColdLoadPickupNeedsForce) {
  const FeederId feeder = shed_manually().front();
  const TimePoint opened_at = get_now() - 3s;
  run_for(30s);
  const double max_mw = compute_max_feeder_pickup_mw(model, *get_view(0)->grid_snapshot);
  report_opening(feeder, OpeningCause::trip, opened_at, no_opening_id,
                 static_cast<float>(0.9 * max_mw));
  run_for(4s);
  const auto view = get_view(get_follower());
  const RestorationPreview preview(model, *view);
  for (const ShedFeeder& shed : preview.get_feeders()) {
    EXPECT_EQ(shed.obstacle == CloseObstacle::needs_force, shed.opening.feeder == feeder);
  }
  EXPECT_THAT(restore_feeders().oversized_feeders, ElementsAre(feeder));
}

TEST_F(RestorationCommands, SelectingAnUnprovenFeederIsNoConfirmation) {
  const FeederId feeder = shed_unproven_feeder();
  const auto view = get_view(get_follower());
  const RestorationPreview preview(model, *view);
  for (const ShedFeeder* const shed : preview.select_feeders(std::nullopt, 1000)) {
    EXPECT_NE(shed->opening.feeder, feeder);
  }
  start_command(RestoreFeeders{.selected_feeders = {feeder}});
  execute_orders_for(20s);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::close), IsEmpty());
  EXPECT_THAT(get_outcome().unproven_feeders, ElementsAre(feeder));
}

TEST_F(RestorationCommands, ASelectionWithAFeederThatIsNotShedClosesNothing) {
  const std::vector<FeederId> feeders = shed_manually();
  const FeederId other = std::ranges::count(feeders, 0) == 0 ? 0 : feeders.back() + 1;
  const RestoreFeeders restoration{
      .selected_feeders = {std::min(feeders[0], other), std::max(feeders[0], other)}};
  EXPECT_EQ(execute(get_follower(), restoration).status, CommandStatus::refused);
  // A leader of the previous release would ignore the selection, and restore every feeder.
  EXPECT_EQ(get_required_format_level(OperatorCommand(restoration)), FormatLevel::level_2);
}

TEST_F(RestorationCommands, RestorationWaitsUntilItsExpiryAndClosesNothingAfterItHasFailed) {
  const std::vector<FeederId> feeders = start_waiting_restoration();
  const CommandResult result = get_history().actions.back()->result;
  execute_orders_for(60s);
  const FieldCommand waiting = get_command(result);
  EXPECT_EQ(waiting.get_state_name(), "waiting");
  EXPECT_THAT(waiting.outcome.message, HasSubstr("frequency"));
  EXPECT_THAT(waiting.outcome.failed_feeders, IsEmpty());
  execute_orders_for(waiting.get_expiry() + 5s - get_now());
  EXPECT_EQ(get_outcome().state, CommandState::failed);
  EXPECT_THAT(get_outcome().message, AllOf(HasSubstr("timed out"), HasSubstr("frequency")));
  report_frequency(50);
  execute_orders_for(20s);
  EXPECT_THAT(feeders, Each(is_open()));
  EXPECT_EQ(get_outcome().state, CommandState::failed);
}

TEST_F(RestorationCommands, CancelledRestorationClosesNothingAfterAChangeOfLeader) {
  const std::vector<FeederId> feeders = start_waiting_restoration();
  const CommandResult result = get_history().actions.back()->result;
  start_command(CancelCommand{result.command_id});
  report_frequency(50);
  restart_controllers_after(0s);
  execute_orders_for(15s);
  EXPECT_THAT(feeders, Each(is_open()));
  EXPECT_EQ(get_command(result).get_state_name(), "cancelled");
  EXPECT_EQ(get_command(result).outcome.failed_feeders, feeders);
  EXPECT_FALSE(has_alarm(0, alarm_names::command_failed));
  EXPECT_THAT(restore_feeders().operated_feeders, Not(IsEmpty()));
}

TEST_F(RestorationCommands, CancelledRestorationClosesNothingAfterARestoreFromABackup) {
  const std::vector<FeederId> feeders = start_waiting_restoration();
  std::vector<raft::StoredState> backups;
  backups.reserve(nodes.size());
  for (const Node& node : nodes) {
    backups.push_back(node.disk);
  }
  start_command(CancelCommand{get_history().actions.back()->result.command_id});
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    nodes[index].controller.reset();
    nodes[index].disk = backups[index];
  }
  report_frequency(50);
  restart_controllers_after(0s);
  execute_orders_for(15s);
  EXPECT_THAT(feeders, Each(is_open()));
  EXPECT_EQ(get_outcome().state, CommandState::failed);
  EXPECT_THAT(get_outcome().message, HasSubstr("restart of all controllers"));
  EXPECT_THAT(restore_feeders().operated_feeders, Not(IsEmpty()));
}

TEST_F(RestorationCommands, CancelWithdrawsTheOrdersAndReportsOneThatWasUnderWay) {
  const std::vector<FeederId> feeders = shed_manually();
  const CommandResult result = start_command(RestoreFeeders{});
  run_until([&] { return !get_ordered_feeders(BreakerAction::close).empty(); });
  start_command(CancelCommand{result.command_id});
  run_for(900ms);
  EXPECT_THAT(nodes[get_leader()].record.get_messages<BreakerOrder>().back().feeders, IsEmpty());
  EXPECT_EQ(get_command(result).get_state_name(), "in_progress");
  grid.set_feeder_closed(feeders.front(), true);
  run_for(4s);
  EXPECT_THAT(get_command(result).outcome.operated_feeders, ElementsAre(feeders.front()));
}

TEST_F(RestorationCommands, CancelledManualShedGivesNoMoreOrders) {
  unreachable_substations = list_zone_substations(5);
  const CommandResult result = start_command(ShedManually{10, 5});
  start_command(CancelCommand{result.command_id});
  execute_orders_for(300ms);
  unreachable_substations.clear();
  execute_orders_for(10s);
  EXPECT_EQ(shed_mw, 0);
  EXPECT_EQ(get_command(result).get_state_name(), "cancelled");
}

TEST_F(RestorationCommands, CommandThatHasEndedOrIsUnknownCannotBeCancelled) {
  shed_manually();
  const CommandResult result = start_command(RestoreFeeders{});
  execute_orders_for(8s);
  EXPECT_EQ(execute(0, CancelCommand{result.command_id}).status, CommandStatus::refused);
  EXPECT_EQ(execute(0, CancelCommand{99}).status, CommandStatus::invalid);
}

TEST_F(RestorationCommands, OverlappingRestorationsShareNoFeeder) {
  const std::vector<FeederId> first_feeders = shed_manually();
  const std::vector<FeederId> second_feeders = start_command(ShedManually{10, 0}).feeders;
  execute_orders_for(3500ms);
  const CommandResult first = start_command(RestoreFeeders{5});
  EXPECT_THAT(execute(0, RestoreFeeders{5}).message, HasSubstr("command 3 is still to close"));
  const CommandResult second = start_command(RestoreFeeders{});
  execute_orders_for(8s);
  EXPECT_EQ(get_command(first).outcome.operated_feeders, first_feeders);
  EXPECT_EQ(get_command(second).outcome.operated_feeders, second_feeders);
}

TEST_F(RestorationCommands, UnconfirmedRestorationIsNotCreditedWithTheClosesOfALaterOne) {
  const std::vector<FeederId> feeders = shed_manually();
  silent_substations = list_zone_substations(5);
  run_for(2s);
  const CommandResult first = start_command(RestoreFeeders{});
  start_command(CancelCommand{first.command_id});
  execute_orders_for(6s);
  const CommandResult second = start_command(RestoreFeeders{});
  silent_substations.clear();
  execute_orders_for(10s);
  EXPECT_THAT(get_command(first).outcome.operated_feeders, IsEmpty());
  EXPECT_EQ(get_command(second).outcome.operated_feeders, feeders);
}

TEST_F(RestorationCommands, UnprovenFeederClosesOnlyOnAConfirmationOfItsOpening) {
  const FeederId feeder = shed_unproven_feeder();
  EXPECT_THAT(get_view(0)->unproven_openings, ElementsAre(Field(&BreakerOpening::id, opening_id)));
  EXPECT_THAT(restore_feeders().unproven_feeders, ElementsAre(feeder));
  for (const RestoreFeeders& request : {RestoreFeeders{.confirmed_openings = {{feeder, 40}}},
                                        RestoreFeeders{.forced_feeders = {feeder}}}) {
    start_command(request);
    execute_orders_for(8s);
    EXPECT_EQ(get_outcome().state, CommandState::failed);
    EXPECT_THAT(feeder, is_open());
  }
  start_command(RestoreFeeders{.confirmed_openings = {{feeder, opening_id}}});
  run_until([&] { return !get_ordered_feeders(BreakerAction::close).empty(); });
  EXPECT_THAT(nodes[get_leader()].record.get_messages<BreakerOrder>().back().confirmed_ids,
              ElementsAre(opening_id));
  execute_orders_for(2s);
  EXPECT_EQ(get_outcome().state, CommandState::completed);
}

TEST_F(RestorationCommands, ConfirmationOfAWaitingRestorationEndsWithItsOpening) {
  const FeederId feeder = shed_unproven_feeder();
  report_frequency(49);
  run_for(8s);
  start_command(RestoreFeeders{.confirmed_openings = {{feeder, opening_id}}});
  execute_orders_for(4s);
  report_opening(feeder, OpeningCause::unproven, get_now() - 16s, opening_id + 1);
  report_frequency(50);
  execute_orders_for(15s);
  EXPECT_THAT(feeder, is_open());
  EXPECT_THAT(get_outcome().unproven_feeders, ElementsAre(feeder));
}

TEST_F(RestorationCommands, FeederThatTheSchemeHasNotShedCannotBeNamed) {
  open_feeder(0);
  report_opening(0, OpeningCause::unproven, get_now(), opening_id);
  run_for(3s);
  EXPECT_EQ(execute(0, RestoreFeeders{.confirmed_openings = {{0, opening_id}}}).status,
            CommandStatus::refused);
  EXPECT_EQ(execute(0, RestoreFeeders{.forced_feeders = {0}}).status, CommandStatus::refused);
}

TEST_F(RestorationCommands, UnprovenTripThatTheLedgerLacksCanBeConfirmed) {
  const TripRecord trip = trip_on_underfrequency(0);
  run_for(3s);
  report_opening(0, OpeningCause::unproven, trip.commanded_at, opening_id, 2);
  EXPECT_THAT(restore_feeders().unproven_feeders, ElementsAre(0));
  start_command(RestoreFeeders{.confirmed_openings = {{0, opening_id}}});
  execute_orders_for(8s);
  EXPECT_THAT(0, Not(is_open()));
}

TEST_F(RestorationCommands, TripAfterALocalOpeningInAnOldJournalCanBeConfirmed) {
  const TimePoint journal_time = get_now() - 1s;
  const FeederId feeder = shed_manually().front();
  report_opening(feeder, OpeningCause::local, journal_time, opening_id);
  run_for(2s);
  EXPECT_THAT(get_view(0)->unproven_openings, ElementsAre(Field(&BreakerOpening::feeder, feeder)));
}

TEST_F(RestorationCommands, FeederThatExceedsAStepClosesOnlyIfItIsForced) {
  const FeederId feeder = shed_feeder_with_load(5000);
  EXPECT_THAT(restore_feeders().oversized_feeders, ElementsAre(feeder));
  EXPECT_THAT(feeder, is_open());
  start_command(RestoreFeeders{.forced_feeders = {feeder}});
  execute_orders_for(20s);
  EXPECT_THAT(get_outcome().operated_feeders, ElementsAre(feeder));
}

TEST_F(RestorationCommands, RecloseCheckKnowsTheLoadOfAShedThatTheBackupLacks) {
  std::size_t rank = 0;
  while (model.contingencies[find_large_contingency(rank)].kind != ContingencyKind::line) {
    ++rank;
  }
  const ContingencyId line = find_large_contingency(rank);
  const std::vector<FeederId> feeders = list_targets(line);
  std::map<SubstationId, Heartbeat> heartbeats;
  GridModel understated = model;
  for (const FeederId feeder : feeders) {
    understated.feeders[feeder].load_mw /= 20;
    heartbeats[get_substation(feeder).index].openings.push_back(
        {.feeder = feeder,
         .cause = OpeningCause::trip,
         .opened_at = get_now(),
         .tripped_load_mw = grid.get_feeder_load_mw(feeder)});
  }
  const SettingsRevision settings = *get_history().settings.back();
  start_command(
      ChangeModel{0, encode_model(understated), "test", {settings.revision, settings.settings}});
  for (Node& node : nodes) {
    node.controller.reset();
  }
  grid.trip_element(line);
  std::ranges::for_each(feeders, [&](FeederId feeder) { open_feeder(feeder); });
  restart_controllers_after(15s);
  for (auto& [substation, heartbeat] : heartbeats) {
    heartbeat.sent_at = get_now();
    for (BreakerOpening& opening : heartbeat.openings) {
      opening.known_at = get_now();
    }
    send_to_controllers({Role::substation, substation}, heartbeat);
  }
  run_for(3s);
  EXPECT_THAT(restore_feeders().wait_reason, HasSubstr("emergency rating"));
  EXPECT_THAT(feeders, Each(is_open()));
}

TEST(ColdLoadFactor, GrowsWithTheOutageFromOneToThree) {
  EXPECT_DOUBLE_EQ(compute_cold_load_factor(-1s), 1);
  EXPECT_NEAR(compute_cold_load_factor(2min), 1.8, 0.05);
  EXPECT_NEAR(compute_cold_load_factor(20min), 3, 0.05);
}

}  // namespace
}  // namespace ras
