// A substation's CPU time for each loss of a storm, without signatures and sockets: 100 losses in
// 2 s at rated size, with a change of version in the middle. See journal/storm-notices.md.

#include <fmt/core.h>

#include <numeric>
#include <random>

#include "arming/calculation/compute_table.hpp"
#include "base/time_units.hpp"
#include "field/substation/substation.hpp"
#include "scheme/protocol/table_image.hpp"
#include "sim/physics/grid_generator.hpp"

namespace ras {
namespace {

constexpr std::size_t loss_count = 100;
constexpr std::size_t losses_per_row = 20;
constexpr NodeId controller{Role::controller, 0};
constexpr TableId first_table{TimePoint(9s), 5, 5};
constexpr TableId second_table{TimePoint(10'500ms), 6, 6};
constexpr TimePoint storm_start(10'200ms);
constexpr TimePoint handover_time(11'500ms);

struct Arrival {
  Duration time{};
  EventRecord event;
};

/// In order of arrival, over paths of 5 to 80 ms.
std::vector<Arrival> draw_arrivals(std::size_t contingency_count, Duration hold) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed,cert-*): runs must be equal.
  std::vector<ContingencyId> contingencies(contingency_count);
  std::iota(contingencies.begin(), contingencies.end(), 0);
  std::ranges::shuffle(contingencies, random);
  std::vector<Arrival> arrivals;
  for (std::size_t index = 0; index < loss_count; ++index) {
    const TimePoint detected_at = storm_start + 20ms * static_cast<int>(index);
    const Duration delay = 1ms * std::uniform_int_distribution(5, 80)(random);
    arrivals.push_back({detected_at.time_since_epoch() + delay,
                        {{contingencies[index], 1},
                         detected_at,
                         detected_at < handover_time ? first_table : second_table,
                         hold}});
  }
  std::ranges::stable_sort(arrivals, {}, &Arrival::time);
  return arrivals;
}

void deliver_table(FieldNode& node, TableImage image, const TableId& id, Duration now) {
  image.id = id;
  image.header.activation_time = id.snapshot_time + 1s;
  image.header.format_level = newest_format_level;
  for (const TableFragment& fragment : split_into_fragments(image)) {
    node.handle_message({controller, fragment}, now);
  }
}

void print_storm_cost(const GridModel& model, const ArmingTable& table, Duration hold) {
  const ZoneSection& zone = std::ranges::max(
      table.zones, {}, [](const ZoneSection& section) { return section.constraints.size(); });
  std::vector<FeederConfig> feeders;
  for (const FeederId feeder : std::span(zone.feeders).first(5)) {
    feeders.push_back({feeder});
  }
  const SchemeLayout layout{1, 2, static_cast<std::uint32_t>(model.feeders.size()),
                            std::vector<std::uint32_t>(model.contingencies.size())};
  const TableImage image = make_table_image(table);
  Duration now = 10s;
  SubstationNode node({Role::substation, 0}, layout, zone.zone, feeders, image, {},
                      {now, TimePoint(now)});
  node.handle_message({controller, TimeReply{now, TimePoint(now), 0us, true}}, now);
  deliver_table(node, image, first_table, now);

  fmt::print("hold of {} ms, us for each loss:", hold / 1ms);
  Duration row_time{};
  std::size_t arrival_count = 0;
  bool has_second_table = false;
  for (const auto& [time, event] : draw_arrivals(model.contingencies.size(), hold)) {
    if (time > handover_time.time_since_epoch() - 200ms && !std::exchange(has_second_table, true)) {
      deliver_table(node, image, second_table, now);
    }
    const Duration start = read_monotonic_clock();
    while (node.get_deadline() <= time) {
      now = std::max(now, node.get_deadline());
      node.handle_timer({now, TimePoint(now)});
    }
    now = time;
    node.handle_message({{Role::detector, 0}, EventNotice{event}}, now);
    row_time += read_monotonic_clock() - start;
    if (++arrival_count % losses_per_row == 0) {
      fmt::print(" {:.0f}", 1e6 * to_seconds(std::exchange(row_time, {})) / losses_per_row);
    }
  }
  fmt::print(" (means of {} losses); {} commands\n", losses_per_row,
             node.get_actions().commands.size());
}

}  // namespace
}  // namespace ras

int main() {
  using namespace std::chrono_literals;
  const ras::GridModel model = ras::sim::generate_grid({}, 1);
  const ras::ArmingTable table = ras::compute_table(model, ras::make_nominal_snapshot(model),
                                                    ras::make_default_settings(model))
                                     .table;
  for (const ras::Duration hold : {0ms, 85ms}) {
    ras::print_storm_cost(model, table, hold);
  }
}
