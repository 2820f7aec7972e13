#include "field/detector/lost_supply.hpp"

#include "scheme/protocol/balance_step.hpp"
#include "scheme/table/radial_chain.hpp"

namespace ras {
namespace {

/// The telemetry of a snapshot can lag a change of the grid by this much.
constexpr Duration max_telemetry_lag = 2s;
/// Of RadialSupply::supply_kw: the range of a flow that a parallel branch has taken a part of.
constexpr double min_shared_flow_share = 0.1;
constexpr double max_shared_flow_share = 0.8;
/// Of the same. A flow that has moved further just before the loss shows a fault or a run-down.
constexpr double max_steady_change_share = 0.05;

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
  const CachedTable* const table =
      report.table.version != default_version ? tables_.find(report.table) : nullptr;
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
      return supply->is_open ? std::nullopt : std::optional(0);
    }
    has_unwatched_parallel |= !has_power;
  }
  if (has_unwatched_parallel) {
    return has_shared_flow(report, pre_fault_kw, *supply) ? std::optional(0) : std::nullopt;
  }
  const std::int64_t supply_kw =
      convert_to_supply_kw(*supply, pre_fault_kw.value_or(report.power_kw.value_or(0)));
  const bool is_unmeasured =
      supply->is_open ||
      has_returned_since(supply->line, table->id.snapshot_time - max_telemetry_lag, now);
  return is_unmeasured && supply_kw > std::max(0, supply->supply_kw)
             ? std::optional<std::int32_t>(std::min<std::int64_t>(supply_kw, INT32_MAX))
             : std::nullopt;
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
        const std::vector<RadialSupply>& supplies = table->header.radial_supplies;
        const RadialSupply* const supply = find_radial_supply(supplies, line.id.contingency);
        return is_default ? supply != nullptr && supply->is_default_supply && !line.remaining_kw
                          : includes_supplies_behind(supplies, line);
      });
}

bool LostSupplyFinder::has_shared_flow(const EventRecord& report,
                                       std::optional<std::int32_t> pre_fault_kw,
                                       const RadialSupply& supply) const {
  // Another event can have changed the flow.
  const bool has_other_event =
      std::ranges::any_of(events_.find_events_since(report.table.snapshot_time - max_telemetry_lag),
                          [&](const EventRecord& other) { return !is_same_loss(other, report); });
  if (supply.is_open || supply.supply_kw <= 0 || !report.power_kw || !pre_fault_kw ||
      has_other_event) {
    return false;
  }
  const auto compute_share = [&](std::int32_t flow_kw) {
    return static_cast<double>(convert_to_supply_kw(supply, flow_kw)) / supply.supply_kw;
  };
  const double share = compute_share(*pre_fault_kw);
  return share >= min_shared_flow_share && share <= max_shared_flow_share &&
         std::abs(compute_share(*report.power_kw) - share) <= max_steady_change_share;
}

bool LostSupplyFinder::has_returned_since(ContingencyId contingency, TimePoint time,
                                          Instant now) const {
  const std::optional<Duration> returned_at = losses_.find_return_time(contingency);
  return returned_at && now.to_time(*returned_at) >= time;
}

}  // namespace ras
