// Times provisioning, API reads, the stream and a command at rated size, over TLS on loopback.

#include <latch>
#include <thread>

#include "admin/provisioning/inventory.hpp"
#include "base/errors.hpp"
#include "base/scheduling.hpp"
#include "base/time_units.hpp"
#include "tests/support/api_fixture.hpp"

namespace ras {
namespace {

constexpr std::uint32_t stored_trip_count = 100'000;
constexpr std::uint32_t trips_per_event = 800;
constexpr int sample_count = 30;

class Samples {
 public:
  void add_since(Duration start) { durations_.push_back(read_monotonic_clock() - start); }

  void print(std::string_view label) {
    std::ranges::sort(durations_);
    fmt::print("{:<52} {:>8.2f} {:>8.2f}\n", label, durations_[durations_.size() / 2] / 1.0ms,
               durations_.back() / 1.0ms);
  }

 private:
  std::vector<Duration> durations_;
};

void time_provisioning(GridModel grid) {
  const TemporaryDirectory directory;
  const auto inventory = directory.get_path() / "inventory.toml";
  FileWriter::write(inventory, format_inventory_template(grid));
  const DeploymentPlan plan = load_inventory(inventory, grid);
  Samples provisioning;
  for (const char* const name : {"a", "b", "c"}) {
    const Duration start = read_monotonic_clock();
    provision_deployment(grid, make_default_settings(grid), plan, directory.get_path() / name);
    provisioning.add_since(start);
  }
  provisioning.print(fmt::format("provision {} nodes", plan.nodes.size()));
  Samples loading;
  for (std::uint32_t index = 0; index < grid.substations.size(); ++index) {
    const auto path = get_node_directory(directory.get_path() / "a", {Role::substation, index});
    const Duration start = read_monotonic_clock();
    load_node_config(path / "node.toml");
    loading.add_since(start);
  }
  loading.print("load a substation's configuration");
}

/// Each read is the first after a new version, so none finds its answer in a cache.
void time_reads(ApiFixture& fixture) {
  for (std::uint32_t count = 0; count < stored_trip_count; count += trips_per_event) {
    fixture.add_event(trips_per_event);
  }
  ApiClient client = fixture.make_client();
  for (const std::string path :
       {"status", "grid", "health", "zones", "matrix", "entry?contingencies=0,1,2", "tables/active",
        "settings", "episodes", "events", "events/0-1", "events/0-1/sequence.csv", "trips",
        "trips?limit=1000", "incidents", "incidents/0-1", "incidents/0-1?operations=all",
        "metrics"}) {
    Samples samples;
    std::size_t body_size = 0;
    for (int sample = 0; sample < sample_count; ++sample) {
      fixture.activate_next_version();
      const Duration start = read_monotonic_clock();
      const ApiResponse response = client.get("/api/v1/" + path);
      samples.add_since(start);
      RAS_CHECK(response.is_success(), "{}: {}", path, response.body);
      body_size = response.body.size();
    }
    samples.print(fmt::format("GET {} ({} kB)", path, body_size / 1000));
  }
}

/// From the publication of one event's reports to their arrival at the last client that reads.
void time_stream(ApiFixture& fixture, int reader_count, bool has_stalled_client) {
  std::latch connected(reader_count + (has_stalled_client ? 1 : 0));
  std::latch finished(1);
  std::atomic<int> delivery_count = 0;
  std::vector<std::jthread> clients;
  const auto read_stream = [&](bool is_stalled) {
    int batch_count = 0;
    bool is_connected = false;
    fixture.make_client().read_stream("", [&](const StreamEvent& event) {
      if (!std::exchange(is_connected, true)) {
        connected.count_down();
      }
      if (is_stalled) {
        finished.wait();
      } else if (event.type == "report") {
        ++batch_count;
        ++delivery_count;
        delivery_count.notify_one();
      }
      return !is_stalled && batch_count < 10 * sample_count;
    });
  };
  for (int index = has_stalled_client ? -1 : 0; index < reader_count; ++index) {
    clients.emplace_back(read_stream, index < 0);
  }
  connected.wait();
  Samples samples;
  const ReportBatch batch{std::vector<TargetReport>(trips_per_event, {{17, 3}, 1234})};
  // 12 MB for each client, which fills the sockets of the stalled one.
  for (int sample = 1; sample <= 10 * sample_count; ++sample) {
    std::this_thread::sleep_for(10ms);
    const Duration start = read_monotonic_clock();
    fixture.feed.publish({batch}, {});
    for (int count = 0; count < sample * reader_count; count = delivery_count) {
      delivery_count.wait(count);
    }
    samples.add_since(start);
  }
  finished.count_down();
  samples.print(fmt::format("{} reports to {} streams{}", trips_per_event, reader_count,
                            has_stalled_client ? ", beside a stalled one" : ""));
}

/// Times a manual shed on a new connection, while each reader repeats a request without pause.
void time_command_under_load(ApiFixture& fixture, const std::string& path, int reader_count,
                             bool does_reader_reconnect) {
  std::atomic<int> served_count = 0;
  std::atomic<int> refused_count = 0;
  std::vector<std::jthread> readers;
  readers.reserve(reader_count);
  for (int index = 0; index < reader_count; ++index) {
    readers.emplace_back([&](const std::stop_token& stop) {
      // The readers stand for other hosts, and must leave this one's cores to the server.
      lower_thread_priority(19);
      ApiClient client = fixture.make_client(60s);
      const HttpHeaders headers = {{"Connection", does_reader_reconnect ? "close" : "keep-alive"}};
      while (!stop.stop_requested()) {
        try {
          const bool is_served = client.send_request("GET", path, {}, headers).is_success();
          ++(is_served ? served_count : refused_count);
        } catch (const ApiConnectionError&) {
          ++refused_count;
        }
      }
    });
  }
  std::this_thread::sleep_for(3s);
  served_count = refused_count = 0;
  const Duration first_start = read_monotonic_clock();
  Samples samples;
  for (int sample = 0; sample < 5; ++sample) {
    std::this_thread::sleep_for(300ms);
    ApiClient client = fixture.make_client(60s);
    const Duration start = read_monotonic_clock();
    client.post("/api/v1/manual-sheds", {{"load_mw", 50}});
    samples.add_since(start);
  }
  const double elapsed_s = to_seconds(read_monotonic_clock() - first_start);
  samples.print(fmt::format("shed beside {} readers of {}{}", reader_count, path.substr(7),
                            does_reader_reconnect ? ", reconnecting" : ""));
  fmt::print("  reads each second: {:.0f} served, {:.0f} refused\n", served_count / elapsed_s,
             refused_count / elapsed_s);
  std::ranges::for_each(readers, &std::jthread::request_stop);
}

}  // namespace
}  // namespace ras

int main() {
  ras::ApiFixture fixture({}, 16'384);
  fmt::print("{:<52} {:>8} {:>8}\n", "ms", "median", "max");
  ras::time_provisioning(fixture.grid);
  ras::time_reads(fixture);
  ras::time_stream(fixture, 1, false);
  ras::time_stream(fixture, 1, true);
  ras::time_stream(fixture, 49, true);
  ras::time_command_under_load(fixture, "/api/v1/events", 512, false);
  ras::time_command_under_load(fixture, "/api/v1/events", 512, true);
  ras::time_command_under_load(fixture, "/api/v1/status", 512, false);
}
