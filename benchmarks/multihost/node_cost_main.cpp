// How a field node's traffic and work grow with the grid. See journal/multi-host.md.

#include <fmt/core.h>

#include <numeric>

#include "arming/calculation/compute_table.hpp"
#include "benchmarks/multihost/cost_inputs.hpp"
#include "field/table_decoding.hpp"
#include "scheme/protocol/table_image.hpp"
#include "scheme/protocol/target_bitmap.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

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

void print_table_costs(const ArmingTable& table) {
  const TableImage image = make_table_image(table);
  const auto [datagrams, section_sizes] = seal_table(image);
  Authenticator receiver = make_authenticator({Role::detector, 0});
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
      measure_median_us([&] { decode_cached_table(image, std::nullopt, {}).value(); }));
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
    const ras::GridModel model = ras::generate_irregular_grid(multiple);
    const ras::ArmingTable table =
        ras::compute_table(model, ras::make_nominal_snapshot(model),
                           ras::make_default_settings(model), {.thread_count = 4})
            .table;
    ras::print_table_costs(table);
    // The largest loss of supply, and a line.
    for (const ras::ContingencyId contingency : {0, 60}) {
      ras::print_event_costs(table, contingency);
    }
  }
}
