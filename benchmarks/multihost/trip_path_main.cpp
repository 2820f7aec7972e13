// What a substation computes between an event's arrival and its commands. See journal/top-up.md.

#include <fmt/core.h>

#include "arming/calculation/compute_table.hpp"
#include "base/time_units.hpp"
#include "scheme/protocol/handover.hpp"
#include "scheme/protocol/table_image.hpp"
#include "sim/physics/grid_generator.hpp"

namespace ras {
namespace {

template <typename Work>
double measure_mean_us(Work work) {
  constexpr int repeat_count = 2000;
  const Duration start = read_monotonic_clock();
  for (int repeat = 0; repeat < repeat_count; ++repeat) {
    work();
  }
  return 1e6 * to_seconds(read_monotonic_clock() - start) / repeat_count;
}

/// table has one zone. With has_handover, the last event is on a table that covers the first.
void print_selection_cost(const ArmingTable& table, ContingencyId event_count, bool has_handover) {
  const TableId first{TimePoint(10s), 5};
  const TableId second{TimePoint(12s), 6};
  EventLog log([](TimePoint) { return TableId{}; });
  for (ContingencyId id = 0; id < event_count; ++id) {
    const bool is_on_second = has_handover && id + 1 == event_count;
    log.replace_report({{7 * id, 1},
                        TimePoint(id == 0 ? 11'500ms : 13s + id * 1ms),
                        is_on_second ? second : first});
  }
  const EventPrefix prefix = log.find_prefix(log.get_events().back());
  const TableFinder find_table = [&](const TableId& /*id*/) { return &table; };
  TargetSelector selector;
  fmt::print("{} events{}: {:.1f} us", event_count, has_handover ? " on two tables" : "",
             measure_mean_us([&] { selector.select_targets(log, prefix, table, find_table); }));
  if (has_handover) {
    fmt::print(", and {:.1f} us for a top-up",
               measure_mean_us([&] { list_targets(log, prefix, table, find_table); }));
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace ras

int main() {
  const ras::GridModel model = ras::sim::generate_grid({}, 1);
  ras::ArmingTable table = ras::compute_table(model, ras::make_nominal_snapshot(model),
                                              ras::make_default_settings(model))
                               .table;
  const ras::TableImage image = ras::make_table_image(table);
  std::size_t zone_size = 0;
  for (const ras::Bytes& zone : image.zones) {
    zone_size += zone.size();
  }
  fmt::print("common section: {} bytes; all zones: {} bytes\n", image.common.size(), zone_size);
  table.zones = {std::ranges::max(
      table.zones, {}, [](const ras::ZoneSection& zone) { return zone.constraints.size(); })};
  for (const ras::ContingencyId event_count : {1, 3, 16}) {
    ras::print_selection_cost(table, event_count, false);
  }
  for (const ras::ContingencyId event_count : {3, 16}) {
    ras::print_selection_cost(table, event_count, true);
  }
}
