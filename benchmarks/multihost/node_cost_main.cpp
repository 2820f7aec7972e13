// How a field node's traffic and work grow with the grid. See docs/multi-host.md.

#include <fmt/core.h>

#include <numeric>
#include <random>

#include "arming/compute_table.hpp"
#include "field/table_decoding.hpp"
#include "protocol/envelope.hpp"
#include "protocol/target_bitmap.hpp"
#include "sim/physics/grid_generator.hpp"
#include "table/entry.hpp"
#include "table/table_codec.hpp"

namespace ras {
namespace {

constexpr NodeId controller{Role::controller, 0};
constexpr NodeId detector{Role::detector, 0};

Authenticator make_authenticator(NodeId node) {
  const SecretKey master{1};
  const SecretKey secret = node == controller ? master : derive_node_secret(master, node);
  return {node, {1, {{1, secret, derive_public_key(derive_node_secret(master, controller))}}}};
}

template <typename Work>
std::int64_t measure_median_us(Work work) {
  std::array<Duration, 21> times{};
  for (Duration& time : times) {
    const Duration start = read_monotonic_clock();
    work();
    time = read_monotonic_clock() - start;
  }
  std::ranges::sort(times);
  return times[times.size() / 2].count();
}

/// The generator protects feeders in a regular pattern, which would flatter the compression.
ArmingTable compute_irregular_table(std::uint32_t multiple) {
  sim::GridSize size;
  size.substation_count *= multiple;
  size.zone_count *= multiple;
  size.feeder_count *= multiple;
  GridModel model = sim::generate_grid(size, 1);
  std::mt19937 random(1);
  for (Feeder& feeder : model.feeders) {
    feeder.is_protected = random() % 100 < 8;
  }
  return compute_table(model, make_nominal_snapshot(model), make_default_settings(model),
                       {.thread_count = 4})
      .table;
}

void print_table_costs(const ArmingTable& table) {
  TableImage image = make_table_image(table);
  image.id.version = 1;
  std::vector<TableFragment> fragments = split_into_fragments(image);
  Authenticator sender = make_authenticator(controller);
  sender.sign_fragments(fragments);
  std::vector<Bytes> datagrams(fragments.size());
  std::vector<std::size_t> section_sizes(1 + table.zones.size());
  for (std::size_t index = 0; index < fragments.size(); ++index) {
    sender.seal(Destination::to_detectors(), fragments[index], datagrams[index]);
    section_sizes[fragments[index].section] += datagrams[index].size();
  }
  Authenticator receiver = make_authenticator(detector);
  const std::int64_t open_us = measure_median_us([&] {
    for (const Bytes& datagram : datagrams) {
      std::ignore = std::get<ReceivedMessage>(receiver.open(datagram));
    }
  });
  fmt::print(
      "  table: {} bytes to a substation, {} to a detector, which opens them in {} us and "
      "decodes them in {} us\n",
      section_sizes[0] + *std::max_element(section_sizes.begin() + 1, section_sizes.end()),
      std::reduce(section_sizes.begin(), section_sizes.end()), open_us,
      measure_median_us([&] { decode_held_table(image, std::nullopt, {}).value(); }));
}

void print_event_costs(const ArmingTable& table, ContingencyId contingency) {
  std::vector<FeederId> feeders;
  std::vector<TargetBitmap> bitmaps;
  const std::int64_t evaluation_us = measure_median_us([&] {
    feeders = get_entry(table, {&contingency, 1});
    bitmaps = encode_target_bitmaps(1, feeders, max_bitmap_size);
  });
  std::size_t size = 0;
  for (const TargetBitmap& bitmap : bitmaps) {
    size += bitmap.bits.size();
  }
  fmt::print("  contingency {}: {} targets, evaluated in {} us; bitmap of {} bytes in {} parts\n",
             contingency, feeders.size(), evaluation_us, size, bitmaps.size());
}

}  // namespace
}  // namespace ras

int main() {
  for (const std::uint32_t multiple : {1, 2, 4, 10}) {
    fmt::print("{} times rated\n", multiple);
    const ras::ArmingTable table = ras::compute_irregular_table(multiple);
    ras::print_table_costs(table);
    // The largest loss of supply, and a line.
    for (const ras::ContingencyId contingency : {0, 60}) {
      ras::print_event_costs(table, contingency);
    }
  }
}
