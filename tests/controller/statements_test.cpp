// The history stores the field nodes' statements, and derives the rest from them.

#include "controller/state/statements.hpp"

#include "scheme/table/entry.hpp"
#include "tests/controller/restoration_fixture.hpp"

namespace ras {
namespace {

using namespace testing;

class Statements : public Restorations {
 protected:
  void send_statement(SubstationId substation, const Statement& statement) {
    send_to_controllers({Role::substation, substation},
                        Confirmation{{}, {}, get_now(), {statement}});
  }

  void send_report(std::uint32_t side, const EventRecord& report) {
    const NodeId detector{Role::detector, get_detector(report.id).index / 2 * 2 + side};
    send_to_controllers(detector, Confirmation{{report}, {}, get_now()});
    run_for(300ms);
  }

  EventRecord make_held_report(const TableId& table) const {
    return {{find_large_contingency(), 1}, get_now(), table, timing::arrival_bound};
  }

  EventPointer get_event() const { return get_history().events.at(0); }
};

TEST_F(Statements, BothDetectorsReportsAreStoredOnceWithTheirOwnIds) {
  const EventRecord first = make_held_report(get_history().find_active_table(get_now())->image.id);
  EventRecord second = first;
  second.id.sequence = 9;
  second.detected_at += 3ms;
  for (int repeat_index = 0; repeat_index < 2; ++repeat_index) {
    send_report(0, first);
    send_report(1, second);
  }
  restart_controllers_after(0s);
  ASSERT_THAT(get_history().events, SizeIs(1));
  EXPECT_THAT(get_event()->reports, ElementsAre(Field(&StoredReport::record, first),
                                                Field(&StoredReport::record, second)));
  EXPECT_EQ(get_history().find_alias(second.id), get_event());
}

TEST_F(Statements, SlowCommitPutsEachSelectionInTheLogOnce) {
  event = trip_contingency(find_large_contingency(), timing::arrival_bound);
  run_for(400ms);
  const std::uint32_t leader = get_leader();
  // Statuses still pass, but no full fragment of the log does.
  is_peer_message_lost = [](const Message& message) {
    const auto* const packet = std::get_if<PeerPacket>(&message);
    return packet != nullptr && packet->payload.size() > 1000;
  };
  run_for(timing::table_period);
  for (int repeat_index = 0; repeat_index < 5; ++repeat_index) {
    for (SubstationId substation = 0; substation < model.substations.size(); ++substation) {
      send_statement(substation, Selection{event, event.table.version});
    }
    run_for(1s);
  }
  ASSERT_THAT(get_event()->selections, IsEmpty());
  is_peer_message_lost = [](const Message&) { return false; };
  run_for(3s);
  ASSERT_EQ(get_leader(), leader);
  ASSERT_THAT(get_event()->selections,
              ElementsAre(Field(&SelectionGroup::substations, SizeIs(model.substations.size()))));

  std::size_t selection_count = 0;
  for (const raft::Entry& entry : nodes[leader].disk.entries) {
    const LogCommand command =
        entry.payload->empty() ? LogCommand{} : decode_log_command(*entry.payload);
    if (const auto* const records = std::get_if<RecordTrips>(&command)) {
      selection_count +=
          std::ranges::count(records->statements, Role::substation,
                             [](const NodeStatement& stated) { return stated.node.role; });
    }
  }
  EXPECT_EQ(selection_count, model.substations.size());
}

TEST_F(Statements, SelectionsOfOneReportTakeAFewBytesEachInTheLog) {
  const Selection selection{make_held_report({.version = 7}), 7};
  RecordTrips records;
  for (SubstationId substation = 0; substation < 500; ++substation) {
    records.statements.push_back({{Role::substation, substation}, selection});
  }
  Bytes payload = encode_log_command(records, FormatLevel::level_2);
  EXPECT_LT(payload.size(), 4 * records.statements.size());
  EXPECT_EQ(encode(decode_log_command(payload)), encode(LogCommand(records)));
  payload.pop_back();
  EXPECT_FALSE(is_log_command(payload));
}

TEST_F(Statements, SelectionIsAcknowledgedOnlyOnceItIsCommitted) {
  event = trip_contingency(find_large_contingency());
  const Selection selection{event, event.table.version, {}, {{targets[0], EarlierPosition::open}}};
  const auto count_acknowledgements = [&] {
    std::ptrdiff_t count = 0;
    for (const Node& node : nodes) {
      for (const Acknowledgement& sent : node.record.get_messages<Acknowledgement>()) {
        count += std::ranges::count(sent.statements, Statement(selection));
      }
    }
    return count;
  };
  run_for(400ms);
  cut_links = {{0, 1}, {0, 2}, {1, 2}, {1, 0}, {2, 0}, {2, 1}};
  send_statement(get_substation(targets[0]).index, selection);
  run_for(3s);
  EXPECT_EQ(count_acknowledgements(), 0);
  cut_links.clear();
  run_for(4s);
  EXPECT_GT(count_acknowledgements(), 0);
  EXPECT_THAT(get_event()->selections, ElementsAre(Field(&SelectionGroup::selection, selection)));
  EXPECT_TRUE(is_target_open(*get_event(), targets[0]));
}

TEST_F(Statements, SubstationCannotStateAnothersFeederOrAReport) {
  event = trip_contingency(find_large_contingency());
  const SubstationId other = (get_substation(0).index + 1) % model.substations.size();
  send_statement(other, Selection{event, event.table.version, {}, {{0}}});
  send_statement(other, UncommandedOpening{0, {}, get_now()});
  send_statement(other, event);
  run_for(1s);
  EXPECT_THAT(get_event()->selections, IsEmpty());
  EXPECT_THAT(get_event()->reports, SizeIs(1));
  EXPECT_THAT(*get_history().uncommanded_openings, IsEmpty());
}

TEST_F(Statements, AnothersTripInAConfirmationDoesNotKeepTheOwnTripOut) {
  FeederId foreign_feeder = 1;
  while (get_substation(foreign_feeder) == get_substation(0)) {
    ++foreign_feeder;
  }
  const TripRecord own{.actuator = FeederId{0},
                       .cause = TripCause::underfrequency,
                       .commanded_at = get_now(),
                       .load_mw = 2};
  TripRecord foreign = own;
  foreign.actuator = foreign_feeder;
  send_to_controllers(get_substation(0), Confirmation{{}, {own, foreign}, get_now()});
  run_for(1s);
  EXPECT_THAT(*get_history().other_trips, ElementsAre(own));
}

TEST_F(Statements, EachSideOfASplitKeepsTheVersionThatItsSubstationsState) {
  const TableId old_table = get_history().find_active_table(get_now())->image.id;
  run_for(4s);
  const TableId new_table = get_history().find_active_table(get_now())->image.id;
  const ContingencyId large = find_large_contingency();
  // The first event would have chosen the version of the second, had it been heard.
  const EventRecord first{{large == 0 ? 1U : 0U, 1}, get_now(), new_table};
  const EventRecord second{{large, 1}, get_now() + 200ms, old_table};
  for (const EventRecord& report : {first, second}) {
    send_report(0, report);
    send_statement(get_substation(0).index, Selection{report, report.table.version, {}, {{0}}});
  }
  run_for(5s);
  for (const EventRecord& report : {first, second}) {
    const EventPointer stored = get_history().find_loss(report);
    ASSERT_NE(stored, nullptr);
    EXPECT_EQ(stored->entry.table, report.table);
  }
  EXPECT_EQ(get_history().find_loss(second)->entry.feeders,
            get_entry(decode_stored_table(*get_history().find_table(old_table)).table,
                      std::array{large}));
}

TEST_F(Statements, ReportWithNoTableTakesTheLocalDefaultThatEmptySelectionsState) {
  const EventRecord report = make_held_report({});
  const TableId default_table = get_history().default_table->image.id;
  send_report(0, report);
  ASSERT_NE(get_event()->entry.table.version, default_version);
  EXPECT_FALSE(summarize_event(*get_view(0), report.id)->is_version_stated);
  send_statement(0, Selection{report, default_version, default_table});
  run_for(300ms);
  EXPECT_EQ(get_event()->entry.table, default_table);
  EXPECT_TRUE(summarize_event(*get_view(0), report.id)->is_version_stated);

  ASSERT_THAT(get_event()->entry.feeders, Not(IsEmpty()));
  const FeederId predicted = get_event()->entry.feeders.back();
  send_statement(get_substation(predicted).index,
                 Selection{report, default_version, default_table});
  run_for(300ms);
  EXPECT_THAT(get_event()->entry.feeders, Not(Contains(predicted)));
}

TEST_F(Statements, EventOnALocalDefaultThatTheHistoryLacksHasNoPredictedTargets) {
  const EventRecord report = make_held_report({});
  send_report(0, report);
  send_statement(0, Selection{report, default_version, {get_now() - 1s, default_version, 77}});
  run_for(300ms);
  EXPECT_EQ(get_event()->entry.table.version, default_version);
  EXPECT_THAT(get_event()->entry.feeders, IsEmpty());
}

TEST_F(Statements, EmptySelectionDoesNotOutweighATrip) {
  run_for(2s);
  const Version newer = get_history().find_active_table(get_now())->image.id.version;
  event = make_held_report(get_history().find_version(newer - 1)->image.id);
  send_report(0, event);
  send_statement(1, Selection{event, newer});
  run_for(100ms);
  confirm_trip(event, 0);
  run_for(6s);
  EXPECT_EQ(get_event()->entry.table, event.table);
}

TEST_F(Statements, ReportThatTheSubstationsUsedReplacesAPreferredOneThatNoneHeard) {
  EventRecord preferred = make_held_report(get_history().find_active_table(get_now())->image.id);
  preferred.power_kw = 1000;
  EventRecord used = preferred;
  used.detected_at += 5ms;
  used.power_kw = 2000;
  send_report(0, preferred);
  send_report(1, used);
  ASSERT_EQ(get_event()->record, preferred);
  send_statement(0, Selection{used, used.table.version});
  run_for(6s);
  EXPECT_EQ(get_event()->record, used);
  send_report(0, preferred);
  EXPECT_EQ(get_event()->record, used);
}

TEST_F(Statements, ManualTripThatItsSubstationLostInACrashIsStoredWithTheOrdersTime) {
  const FeederId feeder = execute(get_leader(), ShedManually{10, 5}).feeders.at(0);
  const TimePoint ordered_by = get_now();
  const double load_mw = grid.get_feeder_load_mw(feeder);
  open_feeder(feeder);
  run_for(1s);
  const UncommandedOpening opening{feeder, {}, get_now(), false};
  for (int repeat_index = 0; repeat_index < 2; ++repeat_index) {
    send_statement(get_substation(feeder).index, opening);
    run_for(300ms);
  }
  ASSERT_THAT(*get_history().other_trips, SizeIs(1));
  const TripRecord& trip = get_history().other_trips->front();
  EXPECT_EQ(trip.cause, TripCause::manual);
  EXPECT_EQ(trip.evidence, TripEvidence::order);
  EXPECT_THAT(trip.commanded_at, AllOf(Gt(ordered_by - 200ms), Le(ordered_by)));
  EXPECT_NEAR(trip.load_mw, load_mw, 0.05 * load_mw);
  run_for(4s);
  EXPECT_THAT(restore_feeders(17s).failed_feeders, Contains(feeder));
}

TEST_F(Statements, OrderedFeederThatIsSeenToOpenWithNoCommandHasAnUnknownCause) {
  const FeederId feeder = execute(get_leader(), ShedManually{10, 5}).feeders.at(0);
  open_feeder(feeder);
  send_statement(get_substation(feeder).index, UncommandedOpening{feeder, get_now(), get_now()});
  run_for(300ms);
  restart_controllers_after(0s);
  EXPECT_THAT(*get_history().other_trips, IsEmpty());
  EXPECT_THAT(*get_history().uncommanded_openings,
              ElementsAre(Field(&StoredOpening::cause, std::nullopt)));
}

class JournalledPickup : public Statements {
 protected:
  void send_trip(const TripRecord& trip) {
    send_to_controllers(get_substation(trip.actuator.get_feeder()),
                        Confirmation{{}, {trip}, get_now()});
    run_for(300ms);
  }

  static TripRecord make_stage_trip(FeederId feeder, TimePoint time, TripEvidence evidence) {
    return {.actuator = feeder,
            .cause = TripCause::underfrequency,
            .commanded_at = time,
            .load_mw = 5,
            .evidence = evidence};
  }

  bool is_acknowledged(const TripRecord& trip) {
    return std::ranges::any_of(
        nodes[get_leader()].record.get_messages<Acknowledgement>(),
        [&](const Acknowledgement& sent) { return std::ranges::count(sent.trips, trip) > 0; });
  }
};

TEST_F(JournalledPickup, IsOneTripWithItsCommandInEitherOrder) {
  const TimePoint due_at = get_now() - 1s;
  const TripRecord first = make_stage_trip(3, due_at + 15ms, TripEvidence::command);
  const TripRecord second = make_stage_trip(4, due_at + 16ms, TripEvidence::command);
  const TripRecord pickup = make_stage_trip(3, due_at, TripEvidence::pickup);
  for (const TripRecord& trip :
       {first, pickup, make_stage_trip(4, due_at, TripEvidence::pickup), second}) {
    send_trip(trip);
  }
  EXPECT_THAT(*get_history().other_trips, ElementsAre(first, second));
  EXPECT_TRUE(is_acknowledged(pickup));
}

TEST_F(JournalledPickup, IsNoTripIfAnEventOpenedTheFeeder) {
  event = trip_contingency(find_large_contingency());
  const TimePoint commanded_at = get_now();
  run_for(400ms);
  send_trip({targets[0], event.id, event.table.version, TripCause::table, TripOutcome::tripped,
             commanded_at, 5});
  send_trip(make_stage_trip(targets[0], commanded_at + 50ms, TripEvidence::pickup));
  EXPECT_THAT(*get_history().other_trips, IsEmpty());
}

TEST_F(JournalledPickup, IsATripOfItsOwnAfterAnEarlierOpening) {
  send_trip(make_stage_trip(3, get_now(), TripEvidence::command));
  run_for(5s);
  send_trip(make_stage_trip(3, get_now(), TripEvidence::pickup));
  EXPECT_THAT(*get_history().other_trips, SizeIs(2));
}

}  // namespace
}  // namespace ras
