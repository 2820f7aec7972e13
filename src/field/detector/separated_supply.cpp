// The part of LostSupplyFinder for the report of a supply whose radial line has opened.

#include <ranges>

#include "field/detector/detector_parameters.hpp"
#include "field/detector/lost_supply.hpp"
#include "scheme/protocol/balance_step.hpp"
#include "scheme/protocol/episode_balance.hpp"
#include "scheme/table/default_rule.hpp"
#include "scheme/table/radial_chain.hpp"

namespace ras {
namespace {

/// Two measurements of one power agree to within this share.
constexpr double max_meter_error = 0.02;

/// The contingency's gain, but at most 1.
double compute_gain(const CachedTable& table, ContingencyId id) {
  const CommonSection& common = table.content->common;
  if (id >= common.contingencies.size()) {
    return 1;
  }
  const ContingencyRule& rule = common.contingencies[id];
  const RadialSupply* const line = find_radial_supply(table.header.radial_supplies, id);
  const double power_kw = line != nullptr ? line->supply_kw : static_cast<double>(rule.power_kw);
  const double supply_kw = static_cast<double>(rule.supply) * common.unit_w / 1000;
  return supply_kw > 0 && supply_kw < power_kw ? supply_kw / power_kw : 1;
}

/// The supply that the table's rule counts for event, after the earlier events that are open. It
/// is without the gain, as the measured powers are.
double compute_added_supply_kw(const CachedTable& table, const EventLog& events,
                               const EventRecord& event) {
  const CommonSection& common = table.content->common;
  EpisodeBalance balance;
  for (const EventRecord& earlier : events.find_events_since(table.id.snapshot_time)) {
    if (std::pair(earlier.detected_at, earlier.id) < std::pair(event.detected_at, event.id) &&
        !is_same_loss(earlier, event)) {
      balance.add_event(common, earlier);
    }
  }
  const double earlier_kw = balance.sum_supply_kw(common);
  balance.add_event(common, event);
  return (balance.sum_supply_kw(common) - earlier_kw) / compute_gain(table, event.id.contingency);
}

/// Whether the element is behind the line, or behind a circuit that the line has taken over from.
bool is_supplied_through(const CachedTable& table, ContingencyId id, ContingencyId line) {
  return visit_radial_lines(table.content->common.contingencies, id, [&](ContingencyId front) {
    const RadialSupply* const supply = find_radial_supply(table.header.radial_supplies, front);
    return front == line ||
           (supply != nullptr && std::ranges::count(supply->parallel_lines, line) > 0);
  });
}

}  // namespace

std::optional<std::int32_t> LostSupplyFinder::find_uncounted_kw() const {
  const Separation separation = find_separation();
  // An island's own entry sheds for its supplies.
  if (separation.line == nullptr ||
      (table_ != nullptr &&
       std::ranges::binary_search(table_->header.island_contingencies, report_.id.contingency))) {
    return std::nullopt;
  }
  const bool is_line_open = table_ != nullptr && !is_covered(table_->id, *separation.line);
  const double step_kw = std::abs(static_cast<double>(get_step_kw(report_).value_or(0)));
  double uncounted_kw = step_kw;
  if (!is_reconnected(*separation.line)) {
    if (separation.line->detected_at < report_.detected_at - max_separation_delay) {
      return std::nullopt;
    }
    if (compute_missing_share(separation, separation.shed_kw) == 0) {
      return 0;
    }
    // A top-up opens what the report's table counts for the line.
    uncounted_kw *=
        compute_missing_share(separation, is_line_open ? separation.open_kw : separation.shed_kw);
  }
  // Where the rule counts enough, it adds the branch relief too. It also sets a loss against a
  // recovery, and repeats the trips that have been undone since.
  const bool is_rule_sufficient =
      table_ != nullptr &&
      (has_open_recovery() ||
       ((is_line_open || max_flow_ratio * uncounted_kw >= step_kw) &&
        max_flow_ratio * compute_added_supply_kw(*table_, events_, report_) >= uncounted_kw));
  return is_rule_sufficient || uncounted_kw < 1 || separation.is_of_line
             ? std::nullopt
             : std::optional(convert_to_default_kw(uncounted_kw / 1000));
}

LostSupplyFinder::Separation LostSupplyFinder::find_separation() const {
  Separation separation;
  for (const EventRecord& line :
       events_.find_events_since(report_.detected_at - max_supply_delay) | std::views::reverse) {
    if (separation.line != nullptr &&
        line.detected_at < separation.line->detected_at - timing::loss_window) {
      break;
    }
    const auto is_in_front = [&](const CachedTable& table) {
      return is_supplied_through(table, report_.id.contingency, line.id.contingency);
    };
    if (line.detected_at < report_.detected_at && get_step_kind(line) == StepKind::opening &&
        !adds_no_deficit(line) && !line.is_disarmed &&
        std::ranges::any_of(std::views::values(tables_.get_tables()), is_in_front)) {
      add_line(line, separation);
    }
  }
  return separation;
}

void LostSupplyFinder::add_line(const EventRecord& line, Separation& separation) const {
  const CachedTable* const used = tables_.find(events_.choose_table(line));
  const CachedTable* const table = used != nullptr ? used : tables_.find_newest();
  const RadialSupply* const supply =
      table != nullptr ? find_radial_supply(table->header.radial_supplies, line.id.contingency)
                       : nullptr;
  if (supply == nullptr || !is_supplied_through(*table, report_.id.contingency, supply->line)) {
    return;
  }
  double flow_kw = supply->convert_to_supply_kw(line.power_kw.value_or(0));
  separation.is_feeding_area &= flow_kw < 0;
  // The flow can still include the supplies that were lost just before.
  for (const EventRecord& earlier : events_.find_events_since(line.detected_at - max_line_delay)) {
    if (earlier.detected_at < line.detected_at && !adds_no_deficit(earlier) &&
        is_behind(table->content->common.contingencies, earlier.id.contingency, supply->line)) {
      flow_kw -= std::abs(static_cast<double>(get_step_kw(earlier).value_or(0)));
    }
  }
  double shed_kw = 0;
  if (used != nullptr) {
    shed_kw = compute_added_supply_kw(*used, events_, line);
  } else if (supply->is_default_supply) {
    // The local default counts the nominal flow if none is reported.
    shed_kw = line.power_kw.value_or(0) == 0 ? max_default_kw : std::max(0.0, flow_kw);
  }
  separation.flow_kw = std::max(separation.flow_kw, flow_kw);
  separation.shed_kw += shed_kw;
  separation.open_kw += used != nullptr && table_ != nullptr && table_ != used
                            ? compute_added_supply_kw(*table_, events_, line)
                            : shed_kw;
  if (separation.line == nullptr) {
    separation.line = &line;
    separation.measured_at =
        (used != nullptr ? used->id.snapshot_time : line.detected_at) - max_telemetry_lag;
    separation.is_of_line =
        find_radial_supply(table->header.radial_supplies, report_.id.contingency) != nullptr;
  }
}

bool LostSupplyFinder::is_reconnected(const EventRecord& line) const {
  const ContingencyId id = report_.id.contingency;
  const auto is_earlier_loss = [&](const EventRecord& event) {
    return event.id.contingency == id && get_step_kind(event) == StepKind::opening &&
           !is_same_loss(event, report_);
  };
  if (std::ranges::any_of(events_.find_events_since(line.detected_at), is_earlier_loss) ||
      has_returned_since(id, line.detected_at + timing::event_life)) {
    return true;
  }
  // After a fast reclose the supply has had no report. Until max_separation_delay the line's shed
  // still stands.
  const Duration flow_time = now_.monotonic - 2 * DetectorParameters::max_analogue_lag;
  const double flow_mw =
      losses_.find_past_power_mw(line.id.contingency, flow_time, now_.monotonic).value_or(0);
  return line.detected_at < report_.detected_at - max_separation_delay &&
         2000 * std::abs(flow_mw) > std::abs(report_.power_kw.value_or(INT32_MAX));
}

bool LostSupplyFinder::was_running_down(const Separation& separation) const {
  const ContingencyId id = report_.id.contingency;
  const auto events = events_.find_events_since(separation.measured_at);
  const auto step = std::ranges::find_if(events, [&](const EventRecord& event) {
    return event.id.contingency == id && get_step_kind(event) == StepKind::partial_loss;
  });
  const EventRecord& first = step != events.end() ? *step : report_;
  if (!first.remaining_kw) {
    return false;
  }
  const TimePoint opened_at = separation.line->detected_at;
  const double output_mw =
      losses_.find_past_power_mw(id, now_.monotonic - (now_.time - opened_at), now_.monotonic)
          .value_or(0);
  return first.detected_at <= opened_at ||
         1000 * output_mw < (1 - max_meter_error) * first.power_kw.value_or(INT32_MAX);
}

double LostSupplyFinder::compute_missing_share(const Separation& separation,
                                               double counted_kw) const {
  const ContingencyId id = report_.id.contingency;
  // What a steady supply has brought to the main island is the line's flow, whatever load is behind
  // that. The line's value can lack a recent return, and no report has the last part of a run-down.
  const double power_kw = std::abs(static_cast<double>(report_.power_kw.value_or(0)));
  // Once the line has reclosed, the main island supplies that load too.
  const bool has_reclosed =
      separation.line->detected_at < now_.time - DetectorParameters::max_analogue_lag &&
      losses_.shows_power(separation.line->id.contingency, now_.monotonic);
  const bool is_steady =
      !has_reclosed && (counted_kw > 0 || separation.is_feeding_area) &&
      !was_running_down(separation) &&
      (2 * separation.flow_kw >= power_kw || !has_returned_since(id, separation.measured_at));
  const double lost_kw = std::max(separation.flow_kw, is_steady ? 0 : std::max(1.0, power_kw));
  if (lost_kw <= (is_steady ? max_flow_ratio : 1 + max_meter_error) * counted_kw) {
    return 0;
  }
  // Each supply behind the line takes its part, and a step all that it can.
  const double step_kw = std::abs(static_cast<double>(get_step_kw(report_).value_or(0)));
  const double missing_kw = (lost_kw - counted_kw) * std::min(1.0, power_kw / lost_kw);
  return missing_kw < step_kw ? missing_kw / step_kw : 1;
}

bool LostSupplyFinder::has_open_recovery() const {
  bool has_recovered = false;
  for (const EventRecord& event : events_.find_events_since(table_->id.snapshot_time)) {
    if (event.id.contingency == report_.id.contingency && !is_same_loss(event, report_)) {
      has_recovered = is_surplus_step(event);
    }
  }
  return has_recovered;
}

}  // namespace ras
