#include "field/detector/lost_supply.hpp"

#include "scheme/protocol/balance_step.hpp"
#include "scheme/table/radial_chain.hpp"

namespace ras {
namespace {

/// The telemetry of a snapshot can lag a change of the grid by this much.
constexpr Duration max_telemetry_lag = 2s;
/// A line that has carried power for less can open again with no report.
constexpr Duration min_parallel_time = 280ms;
/// A flow up to this multiple of the one that an entry assumes is within the entry's margins.
constexpr double max_flow_ratio = 1.1;

std::int64_t convert_to_supply_kw(const RadialSupply& supply, std::int32_t flow_kw) {
  return supply.is_reversed ? -std::int64_t{flow_kw} : flow_kw;
}

}  // namespace

std::optional<std::int32_t> LostSupplyFinder::find_lost_supply_kw(
    const EventRecord& report, std::optional<std::int32_t> pre_fault_kw, Instant now) const {
  if (adds_no_deficit(report)) {
    return std::nullopt;
  }
  if (is_separated(report, now)) {
    return 0;
  }
  const CachedTable* const table = report.table.version != default_version
                                       ? tables_.find(events_.choose_table(report))
                                       : nullptr;
  const RadialSupply* const supply =
      table != nullptr ? find_radial_supply(table->header.radial_supplies, report.id.contingency)
                       : nullptr;
  if (supply == nullptr) {
    return std::nullopt;
  }
  bool has_unwatched_parallel = supply->has_unmonitored_parallel;
  for (const ContingencyId line : supply->parallel_lines) {
    const std::optional<bool> has_power = losses_.find_has_power(line, now.monotonic);
    if (has_power.value_or(false)) {
      return supply->is_open || has_returned_since(line, now.time - min_parallel_time, now)
                 ? std::nullopt
                 : std::optional(0);
    }
    has_unwatched_parallel |= !has_power;
  }
  if (const std::int32_t bypassed_kw = find_bypassed_supply_kw(*supply, *table); bypassed_kw > 0) {
    return bypassed_kw;
  }
  const std::int64_t supply_kw =
      convert_to_supply_kw(*supply, pre_fault_kw.value_or(report.power_kw.value_or(0)));
  const bool is_unmeasured =
      supply->is_open ||
      has_returned_since(supply->line, table->id.snapshot_time - max_telemetry_lag, now);
  // A branch that this site does not watch can have taken the flow over.
  return is_unmeasured && !has_unwatched_parallel && supply_kw > std::max(0, supply->supply_kw)
             ? std::optional<std::int32_t>(std::min<std::int64_t>(supply_kw, INT32_MAX))
             : std::nullopt;
}

std::int32_t LostSupplyFinder::find_bypassed_supply_kw(const RadialSupply& supply,
                                                       const CachedTable& table) const {
  const auto events = events_.find_events_since(table.id.snapshot_time);
  for (const EventRecord& event : events) {
    const ContingencyId line = event.id.contingency;
    const RadialSupply* const bypassed = find_radial_supply(table.header.radial_supplies, line);
    if (bypassed == nullptr || !has_no_lost_supply(event) ||
        std::ranges::count(supply.parallel_lines, line) == 0) {
      continue;
    }
    // The supplies that have been reported since have had their own shed.
    const auto& rules = table.content->common.contingencies;
    std::int64_t supply_kw = bypassed->supply_kw;
    for (const EventRecord& other : events) {
      if (!adds_no_deficit(other) && is_behind(rules, other.id.contingency, line)) {
        supply_kw -= std::max<std::int64_t>(0, get_step_kw(other).value_or(0));
      }
    }
    return static_cast<std::int32_t>(std::max<std::int64_t>(0, supply_kw));
  }
  return 0;
}

bool LostSupplyFinder::is_shed_for(const EventRecord& line, const CachedTable& table) const {
  const std::vector<RadialSupply>& supplies = table.header.radial_supplies;
  const RadialSupply* const supply = find_radial_supply(supplies, line.id.contingency);
  if (supply == nullptr) {
    return false;
  }
  if (has_no_lost_supply(line)) {
    return std::ranges::any_of(
        events_.find_events_since(table.id.snapshot_time), [&](const EventRecord& other) {
          return other.lost_supply_kw > 0 && !other.is_disarmed &&
                 std::ranges::count(supply->parallel_lines, other.id.contingency) > 0;
        });
  }
  return includes_supplies_behind(supplies, line) && line.power_kw &&
         static_cast<double>(convert_to_supply_kw(*supply, *line.power_kw)) <=
             max_flow_ratio * std::max(0, line.lost_supply_kw.value_or(supply->supply_kw));
}

bool LostSupplyFinder::is_separated(const EventRecord& report, Instant now) const {
  const ContingencyId id = report.id.contingency;
  // An island's own entry sheds for its supplies.
  if (const CachedTable* const table = tables_.find(events_.choose_table(report));
      table != nullptr && std::ranges::binary_search(table->header.island_contingencies, id)) {
    return false;
  }
  return std::ranges::any_of(
      events_.find_events_since(report.detected_at - max_separation_delay),
      [&](const EventRecord& line) {
        const TableId used = events_.choose_table(line);
        const bool is_default = used.version == default_version;
        const CachedTable* const table = is_default ? tables_.find_newest() : tables_.find(used);
        if (line.detected_at >= report.detected_at || table == nullptr ||
            !is_behind(table->content->common.contingencies, id, line.id.contingency) ||
            has_returned_since(id, line.detected_at, now)) {
          return false;
        }
        if (is_default) {
          const RadialSupply* const supply =
              find_radial_supply(table->header.radial_supplies, line.id.contingency);
          return supply != nullptr && supply->is_default_supply && !line.remaining_kw;
        }
        // Just after the supply's return, the line's value can lag as much as the table does.
        const bool is_flow_plausible =
            !has_returned_since(id, table->id.snapshot_time - max_telemetry_lag, now) ||
            2 * std::abs(std::int64_t{line.power_kw.value_or(0)}) >= report.power_kw.value_or(0) ||
            has_no_lost_supply(line);
        return is_flow_plausible && is_shed_for(line, *table);
      });
}

bool LostSupplyFinder::has_returned_since(ContingencyId contingency, TimePoint time,
                                          Instant now) const {
  const std::optional<Duration> returned_at = losses_.find_return_time(contingency);
  return returned_at && now.to_time(*returned_at) >= time;
}

}  // namespace ras
