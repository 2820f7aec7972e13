// Telemetry ingest: CPU and loss from the socket to the store, over loopback. Each
// datagram is sent on its own, so the receiver gains nothing from segmentation offload.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <random>

#include "arming/estimation/telemetry_store.hpp"
#include "benchmarks/scaled_grid.hpp"
#include "controller/daemon/telemetry_ingest.hpp"
#include "controller/sender_checks.hpp"

namespace ras {
namespace {

constexpr NodeId controller{Role::controller, 0};
constexpr std::size_t sender_count = 6;

double read_cpu_time_s(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

/// One datagram for each feeder, sealed by its substation. The order is random, as on a WAN: the
/// order of the IDs would hide the cache misses.
std::vector<Bytes> seal_datagrams(const GridModel& model, const SecretKey& master_secret) {
  std::vector<Bytes> datagrams(model.feeders.size());
  for (FeederId feeder = 0; feeder < datagrams.size(); ++feeder) {
    const NodeId sender{Role::substation, model.get_feeder_substation(feeder)};
    const PointSample sample{.point = {PointKind::feeder, feeder},
                             .value = static_cast<float>(model.feeders[feeder].load_mw),
                             .measured_at = read_wall_clock()};
    Authenticator(sender, {0, {{0, derive_node_secret(master_secret, sender)}}})
        .seal(Destination::to_controllers(), Telemetry{{sample}}, datagrams[feeder]);
  }
  std::ranges::shuffle(datagrams, std::mt19937(std::random_device()()));
  return datagrams;
}

struct SenderResult {
  std::size_t sent_count = 0;
  double cpu_time_s = 0;
};

SenderResult send_datagrams(std::span<const Bytes> datagrams, const Endpoint& destination,
                            std::size_t rate_per_s, Duration duration) {
  const UdpSocket socket({destination.address, 0});
  const Duration start = read_monotonic_clock();
  std::size_t sent_count = 0;
  for (Duration elapsed{}; elapsed < duration; elapsed = read_monotonic_clock() - start) {
    std::vector<OutgoingDatagram> batch;
    while (sent_count + batch.size() < rate_per_s * elapsed / 1s && batch.size() < 256) {
      batch.push_back({destination, datagrams[(sent_count + batch.size()) % datagrams.size()]});
    }
    sent_count += socket.send(batch);
    std::this_thread::sleep_for(batch.size() < 256 ? 500us : 0us);
  }
  return {sent_count, read_cpu_time_s(CLOCK_THREAD_CPUTIME_ID)};
}

std::size_t store_telemetry(const GridModel& model, TelemetryIngest& ingest, Duration duration) {
  TelemetryStore store(model);
  TelemetryBatch batch;
  std::size_t stored_count = 0;
  for (const Duration end = read_monotonic_clock() + duration; read_monotonic_clock() < end;) {
    std::this_thread::sleep_for(10ms);
    ingest.take_batch(batch);
    const TimePoint now = read_wall_clock();
    for (std::size_t index = 0; index < batch.samples.size(); ++index) {
      store.prefetch_record(std::span(batch.samples).subspan(index));
      if (may_send(model, store, batch.origins[index].sender, batch.samples[index])) {
        store.add_sample(batch.samples[index], now);
        ++stored_count;
      }
    }
  }
  return stored_count;
}

void measure_ingest(std::uint32_t scale, std::size_t rate_per_s, int duration_s,
                    std::uint16_t port) {
  const GridModel model = sim::generate_grid(scale_rated_size(scale), 1);
  KeyEpoch keys{0, generate_master_secret()};
  keys.substation_public_keys.resize(model.substations.size());
  const std::vector<Bytes> datagrams = seal_datagrams(model, keys.secret);
  const PlaneEndpoints listen = {Endpoint{make_address(127, 0, 0, 1), port},
                                 Endpoint{make_address(127, 0, 0, 2), port}};
  const Wan wan(controller, {listen}, {TrafficClass::telemetry});
  TelemetryIngest ingest(wan, controller, {0, {keys}});

  const std::chrono::seconds duration(duration_s);
  double cpu_time_s = -read_cpu_time_s(CLOCK_PROCESS_CPUTIME_ID);
  std::array<SenderResult, sender_count> results;
  std::vector<std::jthread> senders(sender_count);
  for (std::size_t index = 0; index < sender_count; ++index) {
    senders[index] = std::jthread([&, index] {
      Endpoint destination = listen[index % plane_count];
      destination.port += static_cast<std::uint16_t>(TrafficClass::telemetry);
      const std::size_t part_size = datagrams.size() / sender_count;
      results[index] = send_datagrams(std::span(datagrams).subspan(index * part_size, part_size),
                                      destination, rate_per_s / sender_count, duration);
    });
  }
  double store_time_s = -read_cpu_time_s(CLOCK_THREAD_CPUTIME_ID);
  const std::size_t stored_count = store_telemetry(model, ingest, duration + 200ms);
  store_time_s += read_cpu_time_s(CLOCK_THREAD_CPUTIME_ID);
  senders.clear();
  cpu_time_s += read_cpu_time_s(CLOCK_PROCESS_CPUTIME_ID);
  std::size_t sent_count = 0;
  for (const SenderResult& result : results) {
    sent_count += result.sent_count;
    cpu_time_s -= result.cpu_time_s;
  }
  fmt::print(
      "sent {} datagrams/s, lost {:.4f}%, {:.3f} cores ({:.3f} to store), {:.2f} us for each\n",
      sent_count / duration_s,
      100 - 100 * static_cast<double>(stored_count) / static_cast<double>(sent_count),
      cpu_time_s / duration_s, store_time_s / duration_s,
      1e6 * cpu_time_s / static_cast<double>(stored_count));
}

}  // namespace
}  // namespace ras

int main(int argument_count, char** arguments) {
  CLI::App app("Measures one controller's telemetry ingest.");
  std::uint32_t scale = 1;
  std::size_t rate_per_s = 60'000;
  int duration_s = 5;
  std::uint16_t port = 17'400;
  app.add_option("--scale", scale, "Multiple of the rated substations, zones and feeders")
      ->check(CLI::Range(1, 10));
  app.add_option("--rate-per-s", rate_per_s)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--duration-s", duration_s)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--port", port, "The first of three on loopback")->capture_default_str();
  CLI11_PARSE(app, argument_count, arguments);
  ras::measure_ingest(scale, rate_per_s, duration_s, port);
}
