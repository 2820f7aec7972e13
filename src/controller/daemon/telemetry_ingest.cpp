#include "controller/daemon/telemetry_ingest.hpp"

#include <pthread.h>

#include <algorithm>

#include "controller/daemon/controller_daemon_parameters.hpp"

namespace ras {
namespace {

/// Storing this many takes the controller's thread about 10 ms.
constexpr std::size_t max_pending_sample_count = 250'000;
constexpr std::size_t max_datagrams_per_exchange = 2048;

}  // namespace

void TelemetryBatch::clear() {
  origins.clear();
  samples.clear();
  drop_counts = {};
}

TelemetryIngest::TelemetryIngest(const Wan& wan, NodeId self, const KeyRing& keys)
    : wan_(wan), self_(self), keys_(std::make_shared<const KeyRing>(keys)) {
  for (const Planes plane : {Planes::a, Planes::b}) {
    threads_.emplace_back(
        [this, plane](const std::stop_token& stop) { receive_plane(stop, plane); });
  }
}

void TelemetryIngest::receive_plane(const std::stop_token& stop, Planes plane) {
  pthread_setname_np(pthread_self(), "telemetry");
  ReceiveBatch buffers = Wan::make_batch(TrafficClass::telemetry);
  TelemetryBatch received;
  std::shared_ptr<const KeyRing> keys = exchange_batch(received, plane);
  Authenticator authenticator(self_, *keys);
  TimePoint first_received_at{};
  const Wan::DatagramHandler open_datagram = [&](const Datagram& datagram) {
    first_received_at = std::min(first_received_at, datagram.received_at);
    const auto result = authenticator.open(datagram.payload);
    const auto* const opened = std::get_if<ReceivedMessage>(&result);
    const auto* const telemetry = opened ? std::get_if<Telemetry>(&opened->message) : nullptr;
    if (telemetry == nullptr) {
      const DropCause cause = opened ? DropCause::unauthorized : std::get<DropCause>(result);
      ++received.drop_counts[static_cast<std::size_t>(cause)];
      return;
    }
    const auto& samples = telemetry->samples;
    received.origins.push_back({opened->sender, static_cast<std::uint32_t>(samples.size())});
    received.samples.insert(received.samples.end(), samples.begin(), samples.end());
  };
  while (!stop.stop_requested()) {
    std::size_t datagram_count = 0;
    std::size_t polled_count = 0;
    do {
      const Duration monotonic = read_monotonic_clock();
      const TimePoint wall = read_wall_clock();
      first_received_at = wall;
      polled_count = wan_.poll(TrafficClass::telemetry, buffers, open_datagram, plane);
      received.complete_until =
          std::max(received.complete_until, monotonic - (wall - first_received_at));
      datagram_count += polled_count;
    } while (polled_count > 0 && datagram_count < max_datagrams_per_exchange);
    if (auto current_keys = exchange_batch(received, plane); current_keys != keys) {
      keys = std::move(current_keys);
      authenticator = Authenticator(self_, *keys);
    }
    if (polled_count == 0) {
      std::this_thread::sleep_for(ControllerDaemonParameters::telemetry_poll_interval);
    }
  }
}

std::shared_ptr<const KeyRing> TelemetryIngest::exchange_batch(TelemetryBatch& received,
                                                               Planes plane) {
  const std::scoped_lock lock(mutex_);
  if (std::max(pending_.samples.size(), pending_.origins.size()) < max_pending_sample_count) {
    pending_.origins.insert(pending_.origins.end(), received.origins.begin(),
                            received.origins.end());
    pending_.samples.insert(pending_.samples.end(), received.samples.begin(),
                            received.samples.end());
    complete_until_[plane == Planes::a ? 0 : 1] = received.complete_until;
  } else {
    overflow_count_ += received.origins.size();
  }
  for (std::size_t cause = 0; cause < received.drop_counts.size(); ++cause) {
    pending_.drop_counts[cause] += received.drop_counts[cause];
  }
  received.clear();
  return keys_;
}

void TelemetryIngest::take_batch(TelemetryBatch& batch) {
  batch.clear();
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) {
    std::swap(batch, pending_);
    batch.complete_until = std::ranges::min(complete_until_);
  }
}

void TelemetryIngest::replace_keys(const KeyRing& keys) {
  auto shared_keys = std::make_shared<const KeyRing>(keys);
  const std::scoped_lock lock(mutex_);
  keys_ = std::move(shared_keys);
}

}  // namespace ras
