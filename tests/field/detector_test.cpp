#include "field/detector/detector.hpp"

#include "field/substation/default_engine.hpp"
#include "scheme/protocol/frame.hpp"
#include "scheme/protocol/target_bitmap.hpp"
#include "scheme/table/default_codec.hpp"
#include "tests/field/field_fixture.hpp"

namespace ras {
namespace {

using testing::IsEmpty;

/// Detector A of contingencies 0 and 1, holding the settled version 5, at 10.5 s.
class DetectorTest : public FieldFixture {
 protected:
  DetectorTest() {
    start_detector();
    push_table(5);
    settle_table(5);
    advance_to(10'500ms);
    confirm_time();
  }

  void settle_table(Version version) {
    confirm_time();
    deliver(controller, make_lease(version));
  }

  /// Each element has one relay, and carries 300 MW.
  void start_detector(bool has_heard_relays = true) {
    constexpr RelayInputSet inputs{{true, true}};
    node = std::make_unique<Detector>(
        detector_a, layout, std::vector<MonitoredElement>{{{0}, {inputs}}, {{1}, {inputs}}},
        TableId{}, ClockReading{now, TimePoint(now)});
    if (has_heard_relays) {
      report_relay(0, 1, 300);
      report_relay(1, 1, 300);
    }
  }

  void report_relay(ContingencyId contingency, std::optional<double> position, double flow_mw,
                    Duration age = {}) {
    const std::array readings = {RelayReading{contingency, 0, RelayInput::value, flow_mw},
                                 RelayReading{contingency, 0, RelayInput::position, position}};
    node->handle_relay_message({readings, 1h}, age, now);
  }

  void open_breaker(ContingencyId contingency, Duration age = {}) {
    report_relay(contingency, 0, 0, age);
  }

  EventRecord trip(ContingencyId contingency = 0, Duration age = {}) {
    take_messages<EventNotice>();
    open_breaker(contingency, age);
    return take_messages<EventNotice>().at(0).event;
  }
};

TEST_F(DetectorTest, AReportStatesTheManualShedSinceItsTablesSnapshot) {
  push_table(5);
  advance_to(10'500ms);
  deliver(controller, ManualShedNotice{1, TimePoint(8s), 7000});
  deliver(controller, ManualShedNotice{2, TimePoint(now), 20'000});
  EXPECT_EQ(trip().manual_shed_kw, 20'000);
}

TEST_F(DetectorTest, ReportOfAUnitNamesTheLineThatHasJustTrippedIt) {
  advance_to(13s);
  deliver_image(make_unit_image(7, 1'000'000, 1));
  advance_to(14'500ms);
  const EventRecord line = trip(0);
  EXPECT_FALSE(line.commanded_by);
  advance_to(now + 150ms);
  EXPECT_EQ(trip(1).commanded_by, line.id);
}

TEST_F(DetectorTest, ReportOfAUnitNamesNoLineWhoseTripWasBlocked) {
  advance_to(13s);
  TableImage image = make_unit_image(7, 1'000'000, 1);
  image.header.output_switch = {TimePoint(10s), true};
  deliver_image(image);
  advance_to(14'500ms);
  trip(0);
  advance_to(now + 150ms);
  EXPECT_FALSE(trip(1).commanded_by);
}

TEST_F(DetectorTest, ReportOfAUnitNamesTheEventOfItsOrderUntilThatHasEnded) {
  const EventId cause{2, 1};
  deliver(controller, BreakerOrder{.issued_at = TimePoint(now),
                                   .expires_at = TimePoint(now + 500ms),
                                   .units = {fast_unit, slow_unit},
                                   .commanded_losses = CommandedLosses{cause, {0, 1}}});
  advance_to(now + 100ms);
  EXPECT_EQ(trip(0).commanded_by, cause);
  advance_to(now + 1500ms);
  EXPECT_FALSE(trip(1).commanded_by);
}

/// Contingency 0 is a supply of 300 MW, whose relay has a loss signal and no power element.
class PartialLossTest : public DetectorTest {
 protected:
  /// Ends at 11.7 s, after an event at 11.5 s.
  PartialLossTest() {
    constexpr RelayInputSet inputs{{true, true, false, true}};
    node = std::make_unique<Detector>(detector_a, layout,
                                      std::vector<MonitoredElement>{{{0}, {inputs}}}, TableId{},
                                      ClockReading{now, TimePoint(now)});
    report_relay(0, 1, 300);
    report_loss_signal(0);
    push_supply_table(5);
    push_supply_table(6);
    advance_to(11'500ms);
    confirm_time();
    report_loss_signal(1);
    advance_to(now + 200ms);
    report_loss_signal(0);
    EXPECT_EQ(take_messages<EventNotice>().at(0).event.power_kw, 300'000);
  }

  void push_supply_table(Version version) {
    ArmingTable table = make_table(version);
    table.common.storm.assured_count = 3;
    table.common.contingencies[0] = {.power_kw = 300'000, .min_power_kw = 285'000};
    advance_to(std::max<Duration>(now, 2s * version - 1s));
    TableImage image = make_image(version, table);
    image.header.format_level = FormatLevel::level_1;
    deliver_image(image);
  }

  void report_loss_signal(double level) {
    const RelayReading reading{0, 0, RelayInput::loss_signal, level};
    node->handle_relay_message({{&reading, 1}, 1h}, {}, now);
  }

  void report_power_for(double power_mw, Duration duration) {
    for (const Duration end = now + duration; now < end; advance_to(now + 250ms)) {
      report_relay(0, 1, power_mw);
    }
  }
};

TEST_F(PartialLossTest, TheRestAddsNoPowerOnATableFromBeforeTheFirstEvent) {
  report_power_for(180, 2s);
  take_messages<EventNotice>();
  open_breaker(0);
  const EventNotice notice = take_messages<EventNotice>().back();
  std::int64_t lost_kw = get_step_kw(notice.event).value();
  for (const EventRecord& event : notice.episode) {
    lost_kw += get_step_kw(event).value();
  }
  EXPECT_EQ(lost_kw, 300'000);
}

TEST_F(PartialLossTest, TheRestHasItsPowerOnALaterTable) {
  report_power_for(180, 2s);
  push_supply_table(7);
  report_power_for(180, 1s);
  EXPECT_EQ(trip().power_kw, 180'000);
}

TEST_F(PartialLossTest, ASupplyThatHasRisenAgainIsANewLoss) {
  report_power_for(180, 1s);
  report_power_for(250, 1s);
  open_breaker(0);
  EXPECT_EQ(get_step_kw(take_messages<EventNotice>().back().event), 250'000);
}

TEST_F(PartialLossTest, ASupplyThatRestartedBetweenTwoScansIsANewLoss) {
  report_power_for(300, 2s);
  open_breaker(0);
  EXPECT_EQ(get_step_kw(take_messages<EventNotice>().back().event), 300'000);
}

TEST_F(DetectorTest, FetchesTheDefaultAgainAfterAKeyRotationAndNamesItInAnEvent) {
  TableImage local_default = make_image(0, make_table(0));
  local_default.id.snapshot_time = TimePoint(1s);
  for (const Version version : {6, 7}) {
    advance_to(2s * version - 1s);
    node->set_key_epochs({static_cast<std::uint8_t>(version)});
    TableImage table = make_image(version, make_table(version));
    table.header.default_table = local_default.id;
    deliver_image(table);
    advance_to(now);
    EXPECT_THAT(take_messages<TableRequest>(),
                testing::Contains(testing::Field(&TableRequest::table, local_default.id)));
    deliver_image(local_default);
  }
  advance_to(30s);
  confirm_time();
  EXPECT_EQ(trip().table, local_default.id);
}

TEST_F(DetectorTest, TellsItsVersionAtOnceToAControllerThatKnowsOnlyLowerOnes) {
  for (const Version known_version : {0, 5}) {
    take_messages<Heartbeat>();
    while (take_messages<Heartbeat>().empty()) {
      advance_to(now + 10ms);
    }
    advance_to(now + 300ms);
    take_messages<Heartbeat>();
    deliver(controller, Heartbeat{TimePoint(now), now, {.version = known_version}});
    advance_to(now);
    EXPECT_EQ(take_messages<Heartbeat>().size(), known_version == 0 ? 1 : 0);
  }
}

TEST_F(DetectorTest, TheFirstRoundIsSentTwiceUnlessTheEventIsHeld) {
  open_breaker(0);
  const auto notices = take_messages<EventNotice>();
  ASSERT_EQ(notices.size(), 2);
  EXPECT_EQ(notices[0].event, notices[1].event);

  advance_to(11s);
  push_table(6);
  settle_table(6);
  advance_to(12'010ms);
  take_messages<EventNotice>();
  open_breaker(1);
  EXPECT_EQ(take_messages<EventNotice>().size(), 1);
}

TEST_F(DetectorTest, ASupplyStaysOneInATableThatHasNoPowerForIt) {
  ArmingTable table = make_table(6);
  table.common.contingencies[0].power_kw = 300'000;
  table.common.storm.assured_count = 3;
  advance_to(11s);
  deliver_image(make_image(6, table));
  push_table(7);
  report_relay(0, 1, 100);
  report_relay(1, 1, 100);
  advance_to(now + 300ms);
  EXPECT_EQ(trip(0).power_kw, 300'000);
  EXPECT_EQ(trip(1).power_kw, 100'000);
}

TEST_F(DetectorTest, AFaultBeforeTheOpeningDoesNotReduceALinesFlowOnTheDefault) {
  advance_to(30s);
  confirm_time();
  report_relay(1, 1, -300);
  advance_to(now + 2s);
  report_relay(0, 1, 75);
  report_relay(1, 1, -75);
  advance_to(now + 200ms);
  EXPECT_EQ(trip(0).power_kw, 300'000);
  advance_to(now + 500ms);
  EXPECT_EQ(trip(1).power_kw, -300'000);
}

/// Has no table. Element 1 is a line that opens after the loss of element 0.
class DefaultCascadeTest : public DetectorTest {
 protected:
  DefaultCascadeTest() {
    advance_to(30s);
    confirm_time();
  }

  void hold_flow(double flow_mw, Duration duration) {
    report_relay(1, 1, flow_mw);
    advance_to(now + duration);
  }
};

TEST_F(DefaultCascadeTest, ALineReportsTheFlowThatAnEarlierShedHasLeft) {
  trip(0);
  hold_flow(300, 200ms);
  hold_flow(75, 400ms);
  EXPECT_EQ(trip(1).power_kw, 75'000);
}

TEST_F(DefaultCascadeTest, AFaultAfterAnEarlierShedDoesNotReduceTheFlow) {
  trip(0);
  hold_flow(300, 200ms);
  hold_flow(200, 400ms);
  hold_flow(75, 200ms);
  EXPECT_EQ(trip(1).power_kw, 200'000);
}

TEST_F(DefaultCascadeTest, AFaultThatPrecedesAnEarlierEventDoesNotReduceTheFlow) {
  hold_flow(75, 80ms);
  trip(0);
  hold_flow(75, 600ms);
  EXPECT_EQ(trip(1).power_kw, 300'000);
}

TEST_F(DefaultCascadeTest, AFaultThatIsScannedAfterAnEarlierEventDoesNotReduceTheFlow) {
  trip(0);
  hold_flow(300, 100ms);
  hold_flow(75, 250ms);
  EXPECT_EQ(trip(1).power_kw, 300'000);
}

TEST_F(DefaultCascadeTest, AFaultThatAnEarlierEventHasClearedDoesNotRaiseTheFlow) {
  hold_flow(75, 100ms);
  trip(0);
  hold_flow(75, 100ms);
  hold_flow(300, 460ms);
  EXPECT_EQ(trip(1).power_kw, 300'000);
}

TEST_F(DefaultCascadeTest, WithNoVoltageALineReportsItsFlowFromBeforeARecentShed) {
  trip(0);
  hold_flow(300, 200ms);
  hold_flow(75, 200ms);
  const EventRecord event = trip(1);
  EXPECT_EQ(event.power_kw, 300'000);
}

TEST_F(DetectorTest, AFaultDoesNotReduceTheQuotaOfASubstationThatLacksTheTable) {
  const BreakerBank breakers{std::array{FeederConfig{0}, FeederConfig{1}}};
  DefaultEngine engine(0, 0, breakers);
  DefaultCommon common{2, 1, 10'000, 500'000, 700, 1100, 50'000, 30'000, 60'000};
  common.contingencies = {
      {.max_power_kw = 900'000, .light_power_kw = 200'000, .peak_power_kw = 300'000}};
  const DefaultSubstation substation{.feeders = {{0, 2'000}, {1, 2'000}},
                                     .quotas = {{0, {1'000, 3'000}}}};
  ASSERT_TRUE(engine.adopt({.common = encode_default_common(common),
                            .zones = {encode_default_zone({0, {substation}})}}));
  report_relay(0, 1, 75);
  advance_to(now + 200ms);
  open_breaker(0);
  const EventNotice notice = take_messages<EventNotice>().at(0);
  EXPECT_EQ(engine.select_feeders(notice.event, TimePoint(now), notice.pre_fault_kw).size(), 2);
  advance_to(now + 200ms);
  EXPECT_EQ(take_messages<EventNotice>().back().pre_fault_kw, 300'000);
}

TEST_F(DetectorTest, SettledTableIsSentAtOnceAndRepeatedWithBitmap) {
  const EventRecord event = trip();
  EXPECT_EQ(event.table, get_table_id(5));
  EXPECT_EQ(event.hold, 0ms);
  open_breaker(0);
  advance_to(now + 15ms);
  const auto repeats = take_messages<EventNotice>();
  EXPECT_EQ(repeats.size(), 4);
  EXPECT_EQ(std::ranges::count_if(repeats,
                                  [](const auto& notice) {
                                    return std::ranges::count(decode_target_bitmap(notice.targets),
                                                              0) > 0;
                                  }),
            2);
}

TEST_F(DetectorTest, WithoutMulticastEveryRoundListsItsTargets) {
  dynamic_cast<Detector&>(*node).disable_multicast(10);
  open_breaker(0);
  advance_to(now + 15ms);
  std::vector<std::pair<int, bool>> flags;
  for (const OutgoingMessage& outgoing : node->get_actions().messages) {
    if (std::holds_alternative<EventNotice>(outgoing.message)) {
      const UnicastRound& round = outgoing.unicast_round.value();
      EXPECT_THAT(round.targets.value().added_feeders, testing::Contains(0));
      flags.emplace_back(round.index, round.is_for_all_nodes);
    }
  }
  EXPECT_EQ(flags, (decltype(flags){{0, true}, {1, false}, {1, false}, {2, true}, {2, true}}));
}

TEST_F(DetectorTest, AFalseContactSendsNothingAndIsReportedByElement) {
  report_relay(1, 0, 300);
  advance_to(now + 2s);
  const auto heartbeats = take_messages<Heartbeat>();
  EXPECT_TRUE(has_alarm(FieldAlarm::signal_disagreement));
  EXPECT_EQ(heartbeats.back().elements.at(0).faults[0], 0);
  EXPECT_EQ(heartbeats.back().elements.at(1).faults[0], to_mask(RelayFault::inconsistent));
  EXPECT_THAT(node->get_actions().losses, IsEmpty());
}

TEST_F(DetectorTest, ADetectorThatWouldMissTheLossDoesNotStartItsTest) {
  report_relay(1, std::nullopt, 300);
  advance_to(now + 1s);
  for (const ContingencyId contingency : {1, 0}) {
    deliver(controller, TestOrder{{contingency, 1, true}, TimePoint(now)});
    advance_to(now + 1ms);
    EXPECT_EQ(take_messages<EventNotice>().empty(), contingency == 1);
  }
}

TEST_F(DetectorTest, TheEventFollowsTheCoveredSequenceAndCarriesTheLostPower) {
  push_table(6, {{0, 4}});
  const EventRecord event = trip();
  EXPECT_EQ(event.id, (EventId{0, 5}));
  EXPECT_EQ(event.power_kw, 300'000);
}

TEST_F(DetectorTest, EventJustAfterSwitchIsGuarded) {
  push_table(6);
  settle_table(6);
  advance_to(12'030ms);
  EXPECT_EQ(trip().hold, 55ms);
}

TEST_F(DetectorTest, UnsettledTableIsHeld) {
  push_table(6);
  advance_to(12'500ms);
  EXPECT_EQ(trip().hold, 85ms);
}

TEST_F(DetectorTest, OverdueTableIsHeldFromTheSendingAndDatedAtTheDetection) {
  advance_to(12'500ms);
  const EventRecord event = trip(0, 50ms);
  EXPECT_EQ(event.table.version, 5);
  EXPECT_EQ(event.hold, 135ms);
  EXPECT_EQ(event.detected_at, TimePoint(now - 50ms));
}

TEST_F(DetectorTest, ReportThatIsDelayedPastASwitchIsHeld) {
  advance_to(12'030ms);
  EXPECT_EQ(trip(0, 50ms).hold, 135ms);
}

TEST_F(DetectorTest, LateReportNamesTheTableOfItsSendingFromLevel2) {
  for (const FormatLevel level : {FormatLevel::level_1, FormatLevel::level_2}) {
    const bool is_stated = level == FormatLevel::level_2;
    const Version version = is_stated ? 7 : 6;
    advance_to(2s * version - 1s);
    TableImage image = make_image(version, make_table(version));
    image.header.format_level = level;
    deliver_image(image);
    settle_table(version);
    advance_to(2s * version + 30ms);
    const EventRecord event = trip(is_stated ? 1 : 0, 50ms);
    EXPECT_EQ(event.table.version, is_stated ? version : version - 1);
    EXPECT_EQ(event.send_delay, is_stated ? 50ms : 0ms);
    EXPECT_EQ(event.hold, is_stated ? 105ms : 135ms);
  }
}

TEST_F(DetectorTest, LateReportWithNoLeaseIsNotHeldPastADeadlineThatItCanMeet) {
  advance_to(11s);
  TableImage image = make_image(6, make_table(6));
  image.header.format_level = FormatLevel::level_2;
  deliver_image(image);
  advance_to(12'500ms);
  const EventRecord event = trip(0, 40ms);
  EXPECT_EQ(event.hold, 125ms);
  EXPECT_EQ(event.send_delay, 0ms);
  EXPECT_EQ(trip(1, 150ms).send_delay, 150ms);
}

// Substations have tripped by the partner's power when this report leaves.
TEST_F(DetectorTest, LateReportRanksBehindItsPartnersHoweverShortItsHold) {
  advance_to(11s);
  TableImage image = make_image(6, make_table(6));
  image.header.format_level = FormatLevel::level_2;
  deliver_image(image);
  settle_table(6);
  for (const auto& [contingency, time] : {std::pair(0, 12'150ms), std::pair(1, 12'500ms)}) {
    advance_to(time);
    const EventRecord late = trip(contingency, 120ms);
    EXPECT_LT(late.hold, timing::arrival_bound);
    const EventRecord disputed{late.id, late.detected_at, late.table,
                               timing::arrival_bound + disputed_report_delay};
    EXPECT_TRUE(outranks_report(disputed, late)) << contingency;
  }
}

TEST_F(DetectorTest, BitmapStatesThatItsReliefIsInDoubt) {
  ArmingTable table = make_table(7);
  table.common.storm = {.assured_count = 1, .budget = 15};
  table.common.contingencies[0].relief = table.common.contingencies[1].relief = 10;
  advance_to(13s);
  deliver_image(make_image(7, table));
  advance_to(14'500ms);
  trip(1);
  advance_to(now + 50ms);
  EXPECT_EQ(take_messages<EventNotice>().back().targets.doubtful_event_count, 1);
}

TEST_F(DetectorTest, DegradedDetectorNamesNoTable) {
  advance_to(19s);
  EXPECT_EQ(trip().table, TableId{});
}

TEST_F(DetectorTest, FailedRecloseJustAfterAStartIsNoLoss) {
  start_detector();
  confirm_time();
  advance_to(now + 80ms);
  open_breaker(0);
  advance_to(now + 1s);
  EXPECT_THAT(take_messages<EventNotice>(), IsEmpty());
}

TEST_F(DetectorTest, ReportsNoElementAsDetectableUntilItsClockIsChecked) {
  start_detector();
  advance_to(now + 2s);
  EXPECT_FALSE(take_messages<Heartbeat>().back().elements.at(0).can_detect());
  confirm_time();
  advance_to(now + 300ms);
  EXPECT_TRUE(take_messages<Heartbeat>().back().elements.at(0).can_detect());
}

TEST_F(DetectorTest, LossThatWaitsForTheAnalogueValueIsDatedAtTheFirstOpenReading) {
  start_detector(false);
  confirm_time();
  advance_to(11s);
  report_relay(0, 0, 300);
  advance_to(11'250ms);
  EXPECT_EQ(trip().detected_at, TimePoint(11s));
}

TEST_F(DetectorTest, LossBeforeTheFirstRoundTripIsReportedOnTheCorrectedTime) {
  start_detector();
  advance_to(now + 1s);
  open_breaker(0);
  EXPECT_THAT(take_messages<EventNotice>(), testing::IsEmpty());
  deliver(controller, TimeReply{now, TimePoint(now + 37s), 0us, true});
  EXPECT_EQ(take_messages<EventNotice>().at(0).event.detected_at, TimePoint(now + 37s));
}

TEST_F(DetectorTest, ReportsNoPowerThatMayBeOlderThanItsTablesReclose) {
  TableImage image = make_image(6, make_table(6));
  image.header.recloses_feeders = true;
  deliver_image(image);
  const Duration activation = image.header.activation_time.time_since_epoch();
  advance_to(activation + 200ms);
  EXPECT_EQ(trip(0).power_kw, std::nullopt);
  advance_to(activation + 500ms);
  EXPECT_EQ(trip(1).power_kw, 300'000);
}

class DisagreeingRelays : public DetectorTest {
 protected:
  using RelayFlows = std::array<double, 2>;

  /// Each of two elements has two relays, and the table assumes that it supplies 300 MW.
  void start_with_flows(RelayFlows first_mw, RelayFlows second_mw) {
    constexpr RelayInputSet inputs{{true, true}};
    node = std::make_unique<Detector>(
        detector_a, layout,
        std::vector<MonitoredElement>{{{0}, {inputs, inputs}}, {{1}, {inputs, inputs}}}, TableId{},
        ClockReading{now, TimePoint(now)});
    advance_to(now + 1s);
    report_relays(0, 1, first_mw);
    report_relays(1, 1, second_mw);
    ArmingTable table = make_table(7);
    table.common.storm.assured_count = 3;
    for (ContingencyRule& rule : table.common.contingencies) {
      rule.power_kw = 300'000;
      rule.min_power_kw = 285'000;
    }
    advance_to(13s);
    deliver_image(make_image(7, table));
    advance_to(15s);
    confirm_time();
  }

  void report_relays(ContingencyId id, double position, RelayFlows flows_mw) {
    for (std::uint8_t relay = 0; relay < 2; ++relay) {
      const std::array readings = {RelayReading{id, relay, RelayInput::value, flows_mw.at(relay)},
                                   RelayReading{id, relay, RelayInput::position, position}};
      node->handle_relay_message({readings, 1h}, {}, now);
    }
  }

  EventRecord open_element(ContingencyId id) {
    take_messages<EventNotice>();
    report_relays(id, 0, {0, 0});
    return take_messages<EventNotice>().at(0).event;
  }
};

TEST_F(DisagreeingRelays, TwoValuesThatDisagreeStillShowASmallerLossIfBothDo) {
  start_with_flows({20, 60}, {20, 300});
  EXPECT_EQ(open_element(0).power_kw, 60'000);
  EXPECT_EQ(open_element(1).power_kw, std::nullopt);
}

TEST_F(DisagreeingRelays, ExportOfAReversedLinkIsNoLostSupply) {
  start_with_flows({-100, -250}, {-100, -400});
  EXPECT_EQ(open_element(0).power_kw, -100'000);
  EXPECT_EQ(open_element(1).power_kw, -100'000);
}

TEST_F(DetectorTest, RestartedDetectorNamesNoOlderTableWhileItsEarlierAcknowledgementCounts) {
  advance_to(12'100ms);
  start_detector();
  confirm_time();
  deliver_image(make_image(5, make_table(5)));
  advance_to(now + 250ms);
  const EventRecord event = trip(0);
  EXPECT_EQ(event.table, TableId{});
  deliver(controller, make_lease(6));
  advance_to(14s);
  EXPECT_EQ(trip(1).table, TableId{});
}

TEST_F(DetectorTest, RestartedDetectorNamesAnOverdueTableOnceALeaseShowsThatItIsTheLatest) {
  Lease lease = make_lease(5);
  lease.valid_until = TimePoint(14s);
  advance_to(12'100ms);
  start_detector();
  confirm_time();
  deliver_image(make_image(5, make_table(5)));
  deliver(controller, lease);
  advance_to(now + 250ms);
  EXPECT_EQ(trip(0).table, TableId{});
  lease.confirmed_at = TimePoint(now);
  deliver(controller, lease);
  const EventRecord event = trip(1);
  EXPECT_EQ(event.table.version, 5);
  EXPECT_EQ(event.hold, 0ms);
}

TEST_F(DetectorTest, RepeatsHaveTheSignedEarlierEventsThatExceedOneDatagram) {
  constexpr std::uint32_t earlier_count = EventNotice::max_episode_size;
  SchemeLayout wide_layout = layout;
  wide_layout.contingency_sites.resize(2 + earlier_count, 1);
  node = std::make_unique<Detector>(
      detector_a, wide_layout, std::vector<MonitoredElement>{{{0}, {RelayInputSet{{true, true}}}}},
      TableId{}, ClockReading{now, TimePoint(now)});
  report_relay(0, 1, 300);
  confirm_time();
  advance_to(now + 250ms);
  for (ContingencyId id = 2; id < 2 + earlier_count; ++id) {
    EventRecord earlier{{id, 1}, TimePoint(now - 1ms * id), {}, 85ms, 300'000};
    earlier.origin = {2, 1, Signature{}};
    deliver({Role::detector, 2}, EventNotice{earlier});
  }
  take_messages<EventNotice>();
  open_breaker(0);
  EXPECT_LT(take_messages<EventNotice>().at(0).episode.size(), earlier_count);
  advance_to(now + 2ms);
  std::set<ContingencyId> listed;
  for (const EventNotice& notice : take_messages<EventNotice>()) {
    EXPECT_LE(measure_notice_size(notice), max_datagram_size);
    EXPECT_EQ(notice.episode.at(0).id.contingency, 1 + earlier_count);
    for (const EventRecord& earlier : notice.episode) {
      listed.insert(earlier.id.contingency);
    }
  }
  EXPECT_EQ(listed.size(), earlier_count);
}

TEST_F(DetectorTest, FirstRoundOfAnUnsettledTableCarriesTheBitmap) {
  push_table(6);
  advance_to(12'500ms);
  open_breaker(0);
  EXPECT_TRUE(std::ranges::any_of(take_messages<EventNotice>(), [](const auto& notice) {
    return notice.targets.version == 6 &&
           std::ranges::count(decode_target_bitmap(notice.targets), 3) > 0;
  }));
}

TEST_F(DetectorTest, AnswersTheTimeRequestOfANodeWhoseClockIsMinutesSlow) {
  const NodeId substation{Role::substation, 3};
  deliver(substation, TableRequest{TimePoint(now - 5min), {}, {}, 7s});
  const DetectorTimeReply answer = take_messages<DetectorTimeReply>().at(0);
  EXPECT_EQ(answer.recipient, substation);
  EXPECT_EQ(answer.reply.time_request, 7s);
  EXPECT_EQ(answer.reply.sender_time, TimePoint(now));
}

TEST_F(DetectorTest, AnswersTheTimeRequestOfAController) {
  deliver({Role::controller, 1}, Heartbeat{TimePoint(now + 37s), 7s});
  const TimeReply reply = take_messages<TimeReply>().at(0);
  EXPECT_EQ(reply.time_request, 7s);
  EXPECT_EQ(reply.sender_time, TimePoint(now));
  EXPECT_TRUE(reply.is_confirmed);
}

TEST_F(DetectorTest, ChecksItsTimeWithEveryHeartbeat) {
  take_messages<Heartbeat>();
  advance_to(now + 4s);
  const auto heartbeats = take_messages<Heartbeat>();
  ASSERT_GE(heartbeats.size(), 3);
  for (const Heartbeat& heartbeat : heartbeats) {
    EXPECT_TRUE(heartbeat.time_request);
  }
}

TEST_F(DetectorTest, ServesTablesToSubstations) {
  deliver({Role::substation, 3}, TableRequest{TimePoint(now), get_table_id(5), {{0}, {1}}});
  EXPECT_EQ(take_messages<TableFragment>().size(), 2);
}

}  // namespace
}  // namespace ras
