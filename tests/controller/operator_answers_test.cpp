// What the API's handlers tell an operator, judged by the simulated grid.

#include "controller/api/event_report.hpp"
#include "controller/api/incident_document.hpp"
#include "controller/api/routes.hpp"
#include "tests/controller/restoration_fixture.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

class OperatorAnswers : public Restorations, public OperatorService {
 public:
  using Restorations::get_view;

  std::shared_ptr<const ControllerView> get_view() const override { return view_; }
  bool confirm_view(Duration /*timeout*/) override { return true; }
  const Feed& get_feed() const override { return feed_; }
  CommandResult execute_request(OperatorRequest /*request*/) override {
    return {CommandStatus::unavailable, "the test only reads"};
  }

 protected:
  nlohmann::json list_losses() { return list_view_losses(get_view(get_leader())); }

  nlohmann::json list_view_losses(std::shared_ptr<const ControllerView> view) {
    view_ = std::move(view);
    api::Context context(*this, view_->history->models.back(), {});
    return nlohmann::json::parse(api::get_measurements(context, {.view = view_}).body).at("losses");
  }

  /// The rows of the event's sequence of events that name the feeder.
  std::size_t count_sequence_rows(FeederId feeder) {
    const auto view = get_view(get_leader());
    const EventSummary summary = summarize_event(*view, event.id).value();
    const std::string text = api::format_sequence_of_events(*view->history, {&summary, 1});
    const std::string cells = fmt::format(",{},{},", feeder, model.feeders[feeder].name);
    std::size_t row_count = 0;
    for (auto at = text.find(cells); at != std::string::npos; at = text.find(cells, at + 1)) {
      ++row_count;
    }
    return row_count;
  }

  /// Replaces the history and the element's state of a copy of the leader's view.
  nlohmann::json list_losses_after(std::span<const EventRecord> records) {
    auto view = std::make_shared<ControllerView>(*get_view(get_leader()));
    auto history = std::make_shared<History>(*view->history);
    for (const EventRecord& record : records) {
      history->insert_event(std::make_shared<StoredEvent>(StoredEvent{record, records[0].id}));
    }
    auto field = std::make_shared<FieldHealth>(*view->field);
    field->element_states.at(records[0].id.contingency) = ElementState::out;
    view->history = history;
    view->field = field;
    return list_view_losses(view);
  }

 private:
  std::shared_ptr<const ControllerView> view_;
  Feed feed_{7, 16};
};

TEST_F(OperatorAnswers, StandingLossIsTheSumOfARunDownsSteps) {
  std::vector<EventRecord> records;
  // An earlier loss of the supply, and then a run-down from 90 MW.
  for (const auto& [power_kw, remaining_kw] :
       {std::pair{80'000, 0}, {90'000, 50'000}, {50'000, 10'000}, {10'000, 0}}) {
    const auto sequence = static_cast<std::uint32_t>(records.size() + 1);
    EventRecord& record =
        records.emplace_back(EventRecord{{0, sequence}, get_now() + sequence * 1s});
    record.power_kw = power_kw;
    if (remaining_kw > 0) {
      record.remaining_kw = remaining_kw;
    }
  }
  EXPECT_EQ(list_losses_after(records).at(0).at("lost_mw"), 90);
}

TEST_F(OperatorAnswers, LossThatHasReturnedIsNotShownAgainWhenItsZoneFallsSilent) {
  shed_for(0);
  run_for(3s);
  ASSERT_EQ(list_losses().size(), 1);
  grid.restore_element(0);
  run_for(6s);
  ASSERT_THAT(list_losses(), testing::IsEmpty());
  silent_substations = list_zone_substations(
      model
          .substations[model.buses[model.generators[model.contingencies[0].element].bus].substation]
          .zone);
  run_for(6s);
  EXPECT_KNOWN_BUG(list_losses().empty());
}

TEST_F(OperatorAnswers, SequenceOfEventsHasAnOpeningWithNoCommand) {
  shed_for(find_large_contingency());
  FeederId feeder = 0;
  while (std::ranges::binary_search(targets, feeder)) {
    ++feeder;
  }
  run_for(100ms);
  open_feeder(feeder);
  send_to_controllers(
      get_substation(feeder),
      Confirmation{{}, {}, get_now(), {UncommandedOpening{feeder, get_now(), get_now()}}});
  run_for(2s);
  ASSERT_EQ(api::convert_openings(get_history(), get_history().find_episode(event.id))
                .back()
                .at("feeders"),
            nlohmann::json::array({feeder}));
  ASSERT_EQ(count_sequence_rows(targets.front()), 1);
  EXPECT_KNOWN_BUG(count_sequence_rows(feeder) == 1);
}

TEST_F(OperatorAnswers, SequenceOfEventsListsATargetThatAStageOpenedOnce) {
  event = trip_contingency(find_large_contingency());
  const FeederId feeder = targets.front();
  run_for(10ms);
  send_confirmation(trip_on_underfrequency(feeder));
  run_for(3s);
  auto history = get_history();
  StoredEvent stored = *history.find_event(event.id);
  stored.open_targets = {feeder};
  history.events.back() = std::make_shared<StoredEvent>(stored);
  ControllerView view = *get_view(get_leader());
  view.history = std::make_shared<History>(history);
  const EventSummary summary = summarize_event(view, event.id).value();
  const std::string text = api::format_sequence_of_events(history, {&summary, 1});
  const std::string cells = fmt::format("tripped,{},", feeder);
  ASSERT_NE(text.find(cells), std::string::npos);
  EXPECT_EQ(text.find(cells), text.rfind(cells));
}

TEST_F(OperatorAnswers, IncidentReportListsTheUnconfirmedTargetsOfAManualShed) {
  const CommandResult result = execute(get_leader(), ShedManually{60, 0});
  unreachable_substations =
      silent_substations = {model.get_feeder_substation(result.feeders.at(0))};
  execute_orders_for(8s);
  ASSERT_THAT(get_command(result).outcome.unconfirmed_feeders, testing::Not(testing::IsEmpty()));
  const auto view = get_view(get_leader());
  const IncidentReport report = make_incident_report(*view->history, *view->unclosed_actuators,
                                                     list_incidents(*view->history).at(0));
  EXPECT_KNOWN_BUG(api::convert_incident(*view->history, report, true).at("failure_count") > 0);
}

TEST_F(OperatorAnswers, CancelledRestorationHasNoFailedFeederThatItNeverCommanded) {
  start_waiting_restoration();
  const std::uint64_t command_id = get_history().actions.back()->field_command->id;
  ASSERT_EQ(execute(get_leader(), CancelCommand{command_id}).status, CommandStatus::committed);
  run_for(3s);
  ASSERT_THAT(get_ordered_feeders(BreakerAction::close), testing::IsEmpty());
  EXPECT_KNOWN_BUG(
      get_history().find_command(command_id)->field_command->outcome.failed_feeders.empty());
}

TEST_F(OperatorAnswers, RestorationOutlastsARestartOfAMajority) {
  start_waiting_restoration();
  const CommandOutcome standing = get_outcome();
  const std::uint32_t leader = get_leader();
  const std::uint32_t survivor = get_follower();
  // The two that restart elect a leader before they hear the third.
  nodes[survivor].is_cut_from_peers = true;
  start_controller(leader);
  start_controller((survivor + 1) % controller_count);
  run_for(6s);
  nodes[survivor].is_cut_from_peers = false;
  run_for(3s);
  EXPECT_KNOWN_BUG(get_outcome().state == standing.state);
}

TEST_F(OperatorAnswers, RestorationOutlastsARestartOfAllControllers) {
  start_waiting_restoration();
  const CommandState standing = get_outcome().state;
  restart_controllers_after(0s);
  EXPECT_KNOWN_BUG(get_outcome().state == standing);
}

TEST_F(OperatorAnswers, AlarmKeepsItsTimeThroughARestartOfAllControllers) {
  const auto get_raised_time = [&] {
    const auto alarms = get_view(0)->alarms;
    const auto alarm = std::ranges::find(*alarms, alarm_names::node_silent, &Alarm::name);
    return alarms->at(alarm - alarms->begin()).raised_at;
  };
  silent_substations = {3};
  run_for(10s);
  const TimePoint raised_at = get_raised_time();
  restart_controllers_after(5s);
  run_for(15s);
  const TimePoint raised_again_at = get_raised_time();
  EXPECT_KNOWN_BUG(raised_again_at < raised_at + 1s);
}

TEST_F(OperatorAnswers, TableOfARestorationsStepKeepsTheZonesCap) {
  constexpr double cap_mw = 30;
  const ContingencyId contingency = find_large_contingency();
  const ZoneId zone = model.get_feeder_zone(list_targets(contingency).at(0));
  change_settings([&](Settings& settings) { settings.zone_caps_mw[zone] = cap_mw; });
  run_for(5s);
  ASSERT_EQ(execute(get_leader(), ShedManually{0.95 * cap_mw, zone}).status,
            CommandStatus::committed);
  execute_orders_for(9s);
  // What would be open in the zone if the element tripped now.
  const auto compute_zone_shed_mw = [&] {
    const std::vector<FeederId> entry = list_targets(contingency);
    double load_mw = 0;
    for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
      const bool is_shed = !grid.is_feeder_closed(feeder) || std::ranges::count(entry, feeder) > 0;
      load_mw +=
          is_shed && model.get_feeder_zone(feeder) == zone ? model.feeders[feeder].load_mw : 0;
    }
    return load_mw;
  };
  ASSERT_LE(compute_zone_shed_mw(), 1.05 * cap_mw);
  ASSERT_EQ(execute(get_leader(), RestoreFeeders{zone}).status, CommandStatus::committed);
  double max_mw = 0;
  for (const TimePoint end = get_now() + 5s; get_now() < end; run_for(100ms)) {
    max_mw = std::max(max_mw, compute_zone_shed_mw());
  }
  EXPECT_KNOWN_BUG(max_mw <= 1.05 * cap_mw);
}

}  // namespace
}  // namespace ras
