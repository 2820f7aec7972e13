#include "controller/daemon/telemetry_ingest.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

namespace ras {
namespace {

/// Linux enables receive timestamps asynchronously for the host's first socket that requests them.
/// Until then, a datagram is dated when it is read.
bool is_dated_on_arrival(const Wan& wan, const OutgoingDatagram& datagram) {
  UdpSocket({datagram.destination.address, 0}).send({&datagram, 1});
  std::this_thread::sleep_for(5ms);
  const TimePoint read_at = read_wall_clock();
  bool is_dated = false;
  ReceiveBatch buffers = Wan::make_batch(TrafficClass::telemetry);
  wan.poll(
      TrafficClass::telemetry, buffers,
      [&](const Datagram& received) { is_dated = received.received_at < read_at; }, Planes::a);
  return is_dated;
}

TEST(TelemetryIngest, BatchIsNotCompleteWhileEarlierDatagramsAreQueued) {
  // The process ID gives concurrent test runs different loopback addresses.
  const std::uint32_t address = make_address(127, 128, 0, 0) + static_cast<std::uint32_t>(getpid());
  const PlaneEndpoints listen = {Endpoint{address, 17'400}, Endpoint{address, 17'410}};
  const NodeId self{Role::controller, 0};
  const Wan wan(self, {listen}, {TrafficClass::telemetry});
  Endpoint destination = listen[0];
  destination.port += static_cast<std::uint16_t>(TrafficClass::telemetry);
  const Bytes payload(8);
  for (int attempt = 0; !is_dated_on_arrival(wan, {destination, payload}); ++attempt) {
    ASSERT_LT(attempt, 2000);
  }
  const std::vector<OutgoingDatagram> datagrams(20'000, {destination, payload});
  const std::size_t sent_count = UdpSocket({address, 0}).send(datagrams);
  ASSERT_GT(sent_count, 0);
  std::this_thread::sleep_for(500ms);

  const Duration started_at = read_monotonic_clock();
  TelemetryIngest ingest(wan, self, {0, {{0, generate_master_secret()}}});
  TelemetryBatch batch;
  std::size_t read_count = 0;
  while (batch.complete_until < started_at) {
    ASSERT_LT(read_monotonic_clock(), started_at + 20s);
    std::this_thread::sleep_for(100us);
    ingest.take_batch(batch);
    for (const auto drop_count : batch.drop_counts) {
      read_count += drop_count;
    }
  }
  EXPECT_EQ(read_count + wan.get_overflow_count(TrafficClass::telemetry), sent_count);
}

}  // namespace
}  // namespace ras
