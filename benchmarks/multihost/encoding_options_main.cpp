// The sizes that other encodings of a table and of an event's targets would have. The product uses
// none of them; journal/field-node-cost.md gives the reasons.

#include <fmt/core.h>
#include <zstd.h>

#include <map>
#include <numeric>
#include <random>

#include "arming/calculation/compute_table.hpp"
#include "base/codec.hpp"
#include "base/errors.hpp"
#include "benchmarks/multihost/cost_inputs.hpp"
#include "scheme/protocol/table_image.hpp"
#include "scheme/protocol/target_bitmap.hpp"
#include "scheme/protocol/timing.hpp"
#include "scheme/table/compression.hpp"
#include "scheme/table/entry.hpp"
#include "sim/physics/grid_simulation.hpp"

namespace ras {
namespace {

/// Successive versions, with the test bed's load drift and transducer noise.
class TableSequence {
 public:
  explicit TableSequence(const GridModel& model) : model_(model), grid_(model, {}, now_) {}

  ArmingTable compute_next_table(const Settings& settings) {
    grid_.advance_to(now_ += timing::table_period);
    GridSnapshot snapshot = make_nominal_snapshot(model_);
    for (FeederId feeder = 0; feeder < snapshot.feeders.size(); ++feeder) {
      snapshot.feeders[feeder].mw = measure_power({PointKind::feeder, feeder});
    }
    for (std::uint32_t unit = 0; unit < snapshot.generators.size(); ++unit) {
      snapshot.generators[unit].mw = measure_power({PointKind::generator, unit});
    }
    return compute_table(model_, snapshot, settings, {.thread_count = 4}).table;
  }

 private:
  float measure_power(PointId point) {
    return grid_.measure_point(point).value *
           std::uniform_real_distribution(0.999F, 1.001F)(random_);
  }

  const GridModel& model_;
  TimePoint now_{};
  sim::GridSimulation grid_;
  std::mt19937 random_{1};
};

Bytes join_uncompressed_zones(const TableImage& image) {
  Bytes content;
  for (const Bytes& zone : image.zones) {
    append_encoded(content, decompress_bytes(zone, 4 << 20).value());
  }
  return content;
}

Bytes compress_difference(ByteView content, ByteView base) {
  Bytes frame(ZSTD_compressBound(content.size()));
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  const std::size_t size =
      ZSTD_compress_usingDict(context.get(), frame.data(), frame.size(), content.data(),
                              content.size(), base.data(), base.size(), 6);
  RAS_CHECK(ZSTD_isError(size) == 0, "ZSTD_compress: {}", ZSTD_getErrorName(size));
  frame.resize(size);
  return frame;
}

/// The bytes to a detector, if it received the image's common section and these others.
std::size_t count_wire_bytes(TableImage image, std::vector<Bytes> sections) {
  image.zones = std::move(sections);
  const auto sizes = seal_table(std::move(image)).section_sizes;
  return std::reduce(sizes.begin(), sizes.end());
}

void print_table_options(std::string_view name, const ArmingTable& previous_table,
                         const ArmingTable& table) {
  const TableImage previous = make_table_image(previous_table);
  const TableImage image = make_table_image(table);
  std::vector<Bytes> changed;
  std::ranges::copy_if(image.zones, std::back_inserter(changed), [&](const Bytes& zone) {
    return std::ranges::count(previous.zones, zone) == 0;
  });
  const Bytes content = join_uncompressed_zones(image);
  fmt::print(
      "  {}: {} bytes; the {} of {} zones that changed {}; full fragments {}; one frame {}; "
      "difference {}; common section only {}\n",
      name, count_wire_bytes(image, image.zones), changed.size(), image.zones.size(),
      count_wire_bytes(image, changed), count_wire_bytes(image, {encode(image.zones)}),
      count_wire_bytes(image, {compress_bytes(content)}),
      count_wire_bytes(image, {compress_difference(content, join_uncompressed_zones(previous))}),
      count_wire_bytes(image, {}));
}

std::size_t count_bitmap_bytes(std::span<const FeederId> feeders) {
  std::size_t size = 0;
  for (const TargetBitmap& bitmap : encode_target_bitmaps(1, feeders, max_bitmap_size)) {
    size += bitmap.bits.size();
  }
  return size;
}

void print_event_options(const GridModel& model, const ArmingTable& previous,
                         const ArmingTable& table, const std::vector<ContingencyId>& events) {
  const std::vector<FeederId> entry = get_entry(table, events);
  std::map<ZoneId, std::vector<FeederId>> zone_entries;
  std::vector<FeederId> ranks;
  std::vector<FeederId> difference;
  for (FeederId feeder = 0, rank = 0; feeder < model.feeders.size(); ++feeder) {
    if (std::ranges::binary_search(entry, feeder)) {
      zone_entries[model.get_feeder_zone(feeder)].push_back(feeder);
      ranks.push_back(rank);
    }
    rank += model.feeders[feeder].is_protected ? 0 : 1;
  }
  std::size_t max_zone_size = 0;
  for (const auto& [zone, feeders] : zone_entries) {
    max_zone_size = std::max(max_zone_size, count_bitmap_bytes(feeders));
  }
  std::ranges::set_symmetric_difference(entry, get_entry(previous, events),
                                        std::back_inserter(difference));
  fmt::print(
      "  {} events, {} targets: {} bytes; at most {} for each of {} zones; without protected "
      "feeders {}; the {} feeders that changed {}\n",
      events.size(), entry.size(), count_bitmap_bytes(entry), max_zone_size, zone_entries.size(),
      count_bitmap_bytes(ranks), difference.size(), count_bitmap_bytes(difference));
}

void print_options(const GridModel& model) {
  Settings settings = make_default_settings(model);
  TableSequence sequence(model);
  ArmingTable table = sequence.compute_next_table(settings);
  const auto print_next_version = [&](std::string_view name) {
    const ArmingTable previous = std::exchange(table, sequence.compute_next_table(settings));
    print_table_options(name, previous, table);
    print_event_options(model, previous, table, {0});
    print_event_options(model, previous, table, {0, 1, 2});
  };
  for (int count = 0; count < 3; ++count) {
    print_next_version("drift");
  }
  std::ranges::reverse(settings.zone_priorities);
  print_next_version("reversed priorities");
}

}  // namespace
}  // namespace ras

int main() {
  for (const std::uint32_t multiple : {1, 4, 10}) {
    fmt::print("{} times rated\n", multiple);
    ras::print_options(ras::generate_irregular_grid(multiple));
  }
}
