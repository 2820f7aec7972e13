#include <gtest/gtest.h>

#include <set>

#include "field/daemon/path_supervision.hpp"
#include "scheme/protocol/frame.hpp"
#include "sim/emulator/delivery_queue.hpp"

namespace ras::sim {
namespace {

constexpr LinkTime start = 1000s;
/// With its headers, a datagram of this size takes 1 ms at 8 Mbit/s.
constexpr std::size_t payload_size = 1000 - AccessLink::header_size;
constexpr double rate_mbit_s = 8;

double to_milliseconds(LinkTime time) {
  return std::chrono::duration<double, std::milli>(time).count();
}

double transmit_ms(AccessLink& link, TrafficClass traffic_class, LinkTime offset) {
  return to_milliseconds(
      link.transmit(traffic_class, start + offset, payload_size, rate_mbit_s).value() - start);
}

TEST(AccessLink, SerializesPacketsAtTheLinkRate) {
  AccessLink link;
  EXPECT_NEAR(transmit_ms(link, TrafficClass::control, 0ms), 1, 0.001);
  EXPECT_NEAR(transmit_ms(link, TrafficClass::control, 0ms), 2, 0.001);
  EXPECT_NEAR(transmit_ms(link, TrafficClass::control, 10ms), 11, 0.001);
}

TEST(AccessLink, ProtectionWaitsOnlyForThePacketInTransmission) {
  AccessLink link;
  for (int count = 0; count < 50; ++count) {
    transmit_ms(link, TrafficClass::telemetry, 0ms);
  }
  EXPECT_NEAR(transmit_ms(link, TrafficClass::protection, 10'250us), 12, 0.001);
  EXPECT_NEAR(transmit_ms(link, TrafficClass::protection, 10'300us), 13, 0.001);
  EXPECT_NEAR(transmit_ms(link, TrafficClass::telemetry, 11ms), 53, 0.001);
}

TEST(AccessLink, APacketThatTheHostDelayedIsNotDropped) {
  AccessLink link;
  transmit_ms(link, TrafficClass::protection, 900ms);
  EXPECT_NEAR(transmit_ms(link, TrafficClass::protection, 0ms), 902, 0.001);
}

TEST(AccessLink, AFullQueueDropsOnlyItsOwnClass) {
  AccessLink link;
  std::size_t accepted_count = 0;
  for (int count = 0; count < 1000; ++count) {
    accepted_count +=
        link.transmit(TrafficClass::telemetry, start, payload_size, rate_mbit_s).has_value();
  }
  EXPECT_NEAR(accepted_count, AccessLink::queue_size_bytes / 1000.0, 1);
  EXPECT_LE(transmit_ms(link, TrafficClass::protection, 100us), 2.001);
}

TEST(AccessLink, AClassThatIsProcessedLateIsNotDropped) {
  AccessLink link;
  transmit_ms(link, TrafficClass::control, 5s);
  EXPECT_TRUE(link.transmit(TrafficClass::telemetry, start, payload_size, rate_mbit_s));
}

constexpr NodeId sending_detector{Role::detector, 0};
constexpr NodeId substation{Role::substation, 0};

NetworkModel make_model(const NetworkSettings& settings, std::uint64_t seed = 1) {
  return NetworkModel({{20000, 1, 2, std::vector<ZoneId>(500)}, settings, seed});
}

TEST(NetworkModel, DelaysCoverTheRangeAndDependOnTheSeed) {
  const NetworkModel model = make_model({});
  std::set<Duration> delays;
  for (std::uint32_t destination = 1; destination < 500; ++destination) {
    delays.insert(model.get_delay({0, destination, 0}));
  }
  EXPECT_GE(*delays.begin(), 5ms);
  EXPECT_LT(*delays.begin(), 7ms);
  EXPECT_GT(*delays.rbegin(), 78ms);
  EXPECT_LE(*delays.rbegin(), 80ms);
  EXPECT_EQ(model.get_delay({0, 1, 0}), make_model({}).get_delay({0, 1, 0}));
  EXPECT_NE(model.get_delay({0, 1, 0}), model.get_delay({0, 1, 1}));
  EXPECT_NE(model.get_delay({0, 1, 0}), make_model({}, 2).get_delay({0, 1, 0}));
}

TEST(NetworkModel, JitterNeverExceedsTheMaximumDelay) {
  const NetworkModel model = make_model({.min_delay_ms = 75, .jitter_ms = 3});
  for (std::uint32_t destination = 1; destination < 500; ++destination) {
    const Path path{0, destination, 0};
    EXPECT_EQ(model.get_packet_delay(path, 0), model.get_delay(path));
    EXPECT_EQ(model.get_packet_delay(path, 1),
              std::min<Duration>(model.get_delay(path) + 3ms, 80ms));
  }
}

TEST(NetworkModel, BurstsHaveTheConfiguredShareAndMeanLength) {
  const NetworkModel model = make_model({.loss_percent = 20, .loss_burst_ms = 10});
  constexpr int sample_count = 2'000'000;
  double lost_count = 0;
  double burst_count = 0;
  bool was_lost = false;
  for (int sample = 0; sample < sample_count; ++sample) {
    const bool is_lost = model.is_lost({0, 1, 0}, sample * 500us, 0);
    lost_count += is_lost;
    burst_count += is_lost && !was_lost;
    was_lost = is_lost;
  }
  EXPECT_NEAR(lost_count / sample_count, 0.2, 0.01);
  EXPECT_NEAR(lost_count * 0.5 / burst_count, 10, 0.5);
}

TEST(NetworkModel, PartitionsAddUpByPlaneAndDirection) {
  NetworkModel model = make_model({});
  const Duration plane_b_delay = model.get_delay({1, 3, 1});
  model.add_partition({{sending_detector}, {substation}, Planes::a});
  EXPECT_EQ(model.find_lowest_delay(sending_detector, substation), plane_b_delay);
  model.add_partition({{sending_detector}, {substation}, Planes::b, true});
  EXPECT_EQ(model.find_lowest_delay(sending_detector, substation), std::nullopt);
  EXPECT_EQ(model.find_lowest_delay(substation, sending_detector), model.get_delay({3, 1, 1}));
  EXPECT_TRUE(model.find_lowest_delay(sending_detector, {Role::substation, 1}));
  model.remove_partitions();
  EXPECT_FALSE(model.is_partitioned({1, 3, 0}));
}

struct QueueFixture {
  AccessLinks downlinks{503};
  Counters counters;
  DeliveryQueue queue{TrafficClass::protection, downlinks, counters, 1};

  void add_packet(const NetworkModel& model, LinkTime departure, std::uint8_t content = 0) {
    queue.add(share_packet({1,
                            0,
                            {},
                            departure,
                            Bytes(payload_size, content),
                            std::make_shared<NetworkModel>(model)}),
              std::array{3U});
  }
  std::size_t take_due(LinkTime now) {
    std::vector<Delivery> due;
    for (const CopyKind kind : {CopyKind::first, CopyKind::repeat}) {
      queue.take_leading_nodes(now, kind, due);
    }
    return due.size();
  }
};

TEST(DeliveryQueue, DeliversNothingBeforeTheDelayAndTheDownlink) {
  const NetworkModel model =
      make_model({.min_delay_ms = 80, .loss_percent = 0, .substation_link_mbit_s = rate_mbit_s});
  QueueFixture fixture;
  fixture.add_packet(model, start);
  fixture.add_packet(model, start);
  EXPECT_EQ(fixture.take_due(start + 80'999us), 0);
  EXPECT_EQ(fixture.take_due(start + 81'999us), 1);
  EXPECT_EQ(fixture.take_due(start + 82'001us), 1);
  EXPECT_EQ(fixture.queue.get_deadline(), LinkTime::max());
}

TEST(DeliveryQueue, LosesAndDuplicatesTheConfiguredShares) {
  const NetworkModel model = make_model({.loss_percent = 10, .duplicate_percent = 50});
  QueueFixture fixture;
  for (int count = 0; count < 20'000; ++count) {
    fixture.add_packet(model, start + count * 10ms);
  }
  EXPECT_NEAR(fixture.take_due(2 * start), 20'000 * 0.9 * 1.5, 400);
  EXPECT_NEAR(fixture.counters.lost.get(), 2000, 200);
}

TEST(DeliveryQueue, DeliversEveryPathProbeInFewBatches) {
  const auto model = std::make_shared<NetworkModel>(make_model({.loss_percent = 0}));
  QueueFixture fixture;
  for (std::uint8_t probing_detector = 0; probing_detector < 100; ++probing_detector) {
    const PathProbe probe{0, static_cast<std::uint8_t>(ProbeType::plain), 0, 0, probing_detector};
    fixture.queue.add(share_packet({1, 0, {}, start + probing_detector * 1ms, probe, model}),
                      std::array{3U});
  }
  std::size_t probe_count = 0;
  for (int batch = 0; batch < 2; ++batch) {
    probe_count += fixture.take_due(
        std::min<LinkTime>(fixture.queue.get_deadline(CopyKind::repeat), start + 310ms));
  }
  EXPECT_EQ(probe_count, 100);
}

TEST(DeliveryQueue, DeliversAnIdenticalCopyOnTime) {
  const NetworkModel model =
      make_model({.min_delay_ms = 80, .loss_percent = 0, .substation_link_mbit_s = rate_mbit_s});
  QueueFixture fixture;
  fixture.add_packet(model, start);
  fixture.add_packet(model, start + 10ms);
  for (const auto& [kind, due] : {std::pair(CopyKind::first, 81ms), {CopyKind::repeat, 91ms}}) {
    EXPECT_NEAR(to_milliseconds(fixture.queue.get_deadline(kind) - start - due), 0, 0.001);
    EXPECT_EQ(fixture.take_due(start + due + 1us), 1);
  }
}

TEST(DeliveryQueue, ARepeatThatIsNotYetTakenStillOccupiesTheLink) {
  const NetworkModel model =
      make_model({.min_delay_ms = 80, .loss_percent = 0, .substation_link_mbit_s = rate_mbit_s});
  QueueFixture fixture;
  fixture.add_packet(model, start);
  fixture.add_packet(model, start + 1us);
  fixture.add_packet(model, start + 2us, 1);
  std::vector<Delivery> due;
  for (const LinkTime now : {81'500us, 82'500us}) {
    fixture.queue.take_leading_nodes(start + now, CopyKind::first, due);
    EXPECT_EQ(due.size(), 1);
  }
  EXPECT_NEAR(to_milliseconds(fixture.queue.get_deadline(CopyKind::first) - start), 83, 0.001);
}

TEST(DeliveryQueue, ADetectorsCopyAndABitmapForAKnownEventAreSecondary) {
  const auto model = std::make_shared<NetworkModel>(
      make_model({.min_delay_ms = 80, .loss_percent = 0, .substation_link_mbit_s = rate_mbit_s}));
  QueueFixture fixture;
  LinkTime departure = start;
  const auto classify_notice = [&](std::uint32_t destination, ContingencyId contingency,
                                   const Bytes& bitmap) -> std::optional<CopyKind> {
    Bytes datagram;
    encode_frame_content(EventNotice{{.id = {contingency, 1}}, {}, {.bits = bitmap}}, 0,
                         {Role::detector, 0}, datagram);
    datagram.resize(datagram.size() + sizeof(Signature));
    departure += 1s;
    fixture.queue.add(share_packet({1, 0, {}, departure, datagram, model}), {&destination, 1});
    for (const CopyKind kind : {CopyKind::first, CopyKind::secondary, CopyKind::repeat}) {
      std::vector<Delivery> due;
      fixture.queue.take_leading_nodes(departure + 100ms, kind, due);
      if (!due.empty()) {
        return kind;
      }
    }
    return std::nullopt;
  };
  constexpr std::uint32_t detector_number = 2;
  constexpr std::uint32_t substation_number = 3;
  EXPECT_EQ(classify_notice(detector_number, 7, {}), CopyKind::secondary);
  EXPECT_EQ(classify_notice(substation_number, 7, {}), CopyKind::first);
  EXPECT_EQ(classify_notice(substation_number, 7, {1}), CopyKind::secondary);
  EXPECT_EQ(classify_notice(substation_number, 7, {1}), CopyKind::repeat);
  EXPECT_EQ(classify_notice(substation_number, 8, {1}), CopyKind::first);
}

TEST(DeliveryQueue, OnlyNoticesThatCanChangeATripAreFirstCopies) {
  const auto model = std::make_shared<NetworkModel>(
      make_model({.min_delay_ms = 80, .loss_percent = 0, .substation_link_mbit_s = 1000}));
  QueueFixture fixture;
  const auto add_notice = [&](LinkTime offset, const EventNotice& notice) {
    Bytes datagram;
    encode_frame_content(notice, 0, {Role::detector, 0}, datagram);
    datagram.resize(datagram.size() + sizeof(Signature));
    fixture.queue.add(share_packet({1, 0, {}, start + offset, datagram, model}), std::array{3U});
  };
  const EventRecord earlier{.id = {5, 1}};
  add_notice(20ms, {{.id = {7, 1}, .power_kw = 1}, {earlier}});
  add_notice(10ms, {{.id = {7, 1}, .power_kw = 2}, {earlier}});
  add_notice(30ms, {{.id = {7, 1}, .power_kw = 3}, {earlier}});
  add_notice(40ms, {{.id = {7, 1}, .table = {.version = 9}}, {earlier}});
  add_notice(50ms, {{.id = {7, 1}}, {earlier, {.id = {6, 1}}}});
  const auto take_departures = [&](CopyKind kind) {
    std::vector<Delivery> due;
    fixture.queue.take_leading_nodes(start + 1s, kind, due);
    std::vector<int> departures_ms;
    departures_ms.reserve(due.size());
    for (const Delivery& delivery : due) {
      departures_ms.push_back(static_cast<int>((delivery.packet->departure - start) / 1ms));
    }
    return departures_ms;
  };
  EXPECT_EQ(take_departures(CopyKind::first), (std::vector{10, 40, 50}));
  EXPECT_EQ(take_departures(CopyKind::secondary), (std::vector{20, 30}));
}

TEST(DeliveryQueue, CountsDeliveriesAsInFlightOnlyWhileNoneIsOverdue) {
  const auto model = std::make_shared<NetworkModel>(
      make_model({.min_delay_ms = 80, .loss_percent = 0, .substation_link_mbit_s = rate_mbit_s}));
  AccessLinks downlinks{503};
  Counters counters;
  DeliveryQueue queue{TrafficClass::telemetry, downlinks, counters, 1};
  for (const LinkTime departure : {start, start + 10ms, start + 1s}) {
    queue.add(share_packet({1, 0, {}, departure, Bytes(payload_size), model}), std::array{3U});
  }
  for (const std::uint64_t expected_count : {0, 1}) {
    std::vector<Delivery> batch;
    queue.take_due(start + 500ms, 1, batch);
    EXPECT_EQ(counters.in_flight.get(), expected_count);
  }
}

TEST(Counters, LatenessQuantilesAreCloseUpperBounds) {
  Counters counters;
  for (int microseconds = 1; microseconds <= 1000; ++microseconds) {
    counters.record_lateness(Duration(microseconds));
  }
  const ClassStatistics statistics = sum_counters(std::array<const Counters*, 1>{&counters});
  EXPECT_EQ(statistics.lateness_p50, 511us);
  EXPECT_EQ(statistics.lateness_max, 1023us);
}

}  // namespace
}  // namespace ras::sim
