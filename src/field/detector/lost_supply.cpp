#include "field/detector/lost_supply.hpp"

#include "scheme/protocol/balance_step.hpp"
#include "scheme/table/default_rule.hpp"
#include "scheme/table/radial_chain.hpp"

namespace ras {
namespace {

/// A line that has carried power for less can open again with no report.
constexpr Duration min_parallel_time = 280ms;

}  // namespace

LostSupplyFinder::LostSupplyFinder(const LossDetector& losses, const EventLog& events,
                                   const TableStore& tables, const EventRecord& report, Instant now)
    : losses_(losses),
      events_(events),
      tables_(tables),
      report_(report),
      now_(now),
      table_(report.table.version != default_version ? tables.find(events.choose_table(report))
                                                     : nullptr) {}

std::optional<std::int32_t> LostSupplyFinder::find_lost_supply_kw(
    std::optional<std::int32_t> pre_fault_kw) const {
  if (adds_no_deficit(report_)) {
    return std::nullopt;
  }
  const std::optional<std::int32_t> uncounted_kw = find_uncounted_kw();
  return uncounted_kw || table_ == nullptr ? uncounted_kw : find_line_loss_kw(pre_fault_kw);
}

std::optional<std::int32_t> LostSupplyFinder::find_line_loss_kw(
    std::optional<std::int32_t> pre_fault_kw) const {
  const RadialSupply* const supply =
      find_radial_supply(table_->header.radial_supplies, report_.id.contingency);
  if (supply == nullptr) {
    return std::nullopt;
  }
  bool has_unwatched_parallel = supply->has_unmonitored_parallel;
  for (const ContingencyId line : supply->parallel_lines) {
    const std::optional<bool> has_power = losses_.find_has_power(line, now_.monotonic);
    if (has_power.value_or(false)) {
      return supply->is_open || has_returned_since(line, now_.time - min_parallel_time)
                 ? std::nullopt
                 : std::optional(0);
    }
    has_unwatched_parallel |= !has_power;
  }
  if (const std::int32_t bypassed_kw = find_bypassed_supply_kw(*supply); bypassed_kw > 0) {
    return bypassed_kw;
  }
  const double table_kw = std::max(0, supply->supply_kw);
  const double flow_kw =
      supply->convert_to_supply_kw(pre_fault_kw.value_or(report_.power_kw.value_or(0))) -
      sum_excluded_flow_kw(*supply);
  // With no step at max_flow_ratio, reports that nearly agree select nearly the same entry.
  const double excess_kw = std::min(flow_kw - table_kw, 2 * (flow_kw - max_flow_ratio * table_kw));
  // A branch that this site does not watch can have taken the flow over.
  return excess_kw >= 1 && !has_unwatched_parallel
             ? std::optional(convert_to_default_kw((table_kw + excess_kw) / 1000))
             : std::nullopt;
}

double LostSupplyFinder::sum_excluded_flow_kw(const RadialSupply& supply) const {
  const auto& rules = table_->content->common.contingencies;
  const auto is_excluded = [&](const EventRecord& event) {
    const auto is_behind_line =
        std::bind_front(is_behind<ContingencyRule>, std::cref(rules), event.id.contingency);
    if (!is_behind_line(supply.line)) {
      // The rule deducts a supply only from the circuit that the table has in service.
      return !adds_no_deficit(event) && event.detected_at >= report_.detected_at - max_line_delay &&
             std::ranges::any_of(supply.parallel_lines, is_behind_line);
    }
    // The shed for a recent loss can still stand, so the supply's own report decides, by the
    // frequency after its return. For an open line, the table has deducted that shed.
    return is_covered(table_->id, event) ? !adds_no_deficit(event) && !supply.is_open
                                         : is_surplus_step(event);
  };
  double excluded_kw = 0;
  for (const EventRecord& event :
       events_.find_events_since(report_.detected_at - timing::table_life)) {
    excluded_kw +=
        is_excluded(event) ? std::abs(static_cast<double>(get_step_kw(event).value_or(0))) : 0;
  }
  return excluded_kw;
}

std::int32_t LostSupplyFinder::find_bypassed_supply_kw(const RadialSupply& supply) const {
  const auto events = events_.find_events_since(table_->id.snapshot_time);
  for (const EventRecord& event : events) {
    const ContingencyId line = event.id.contingency;
    const RadialSupply* const bypassed = find_radial_supply(table_->header.radial_supplies, line);
    if (bypassed == nullptr || !has_no_lost_supply(event) ||
        std::ranges::count(supply.parallel_lines, line) == 0) {
      continue;
    }
    // The supplies that have been reported since have had their own shed.
    const auto& rules = table_->content->common.contingencies;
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

bool LostSupplyFinder::has_returned_since(ContingencyId contingency, TimePoint time) const {
  const std::optional<Duration> returned_at = losses_.find_return_time(contingency);
  return returned_at && now_.to_time(*returned_at) >= time;
}

}  // namespace ras
