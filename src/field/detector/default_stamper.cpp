#include "field/detector/default_stamper.hpp"

#include <algorithm>
#include <cmath>

#include "scheme/protocol/balance_step.hpp"
#include "scheme/table/default_rule.hpp"

namespace ras {
namespace {

/// Older losses are added to the base.
constexpr std::size_t max_stamped_loss_count = 32;
/// The base follows the measurements, and is written only once it has moved by this share.
constexpr double max_unwritten_base_share = 0.25;

}  // namespace

void DefaultStamper::restore_state(State state) {
  state_ = std::move(state);
  is_restored_ = has_base();
  written_base_kw_ = state_.base_kw = std::clamp<std::int64_t>(state_.base_kw, 0, max_default_kw);
}

void DefaultStamper::set_default_table(const TableId& table) {
  const auto fetched = table == provisioned_default_ ? std::nullopt : std::optional(table);
  has_changed_ |= std::exchange(state_.default_table, fetched) != fetched;
  update_gap_layout();
}

// As a substation does with its interval, this keeps the last gaps until it holds the default that
// the new ones refer to.
void DefaultStamper::update_gap_layout() {
  if (table_layout_ &&
      table_layout_->first == state_.default_table.value_or(provisioned_default_)) {
    has_changed_ |=
        std::exchange(state_.gap_layout, table_layout_->second) != table_layout_->second;
  }
}

void DefaultStamper::rebase(const CachedTable& table) {
  const TableHeader& header = table.header;
  if (table.id.snapshot_time < state_.base_time) {
    return;
  }
  has_changed_ |= std::exchange(state_.base_time, table.id.snapshot_time) == TimePoint{};
  has_changed_ |= std::erase_if(state_.losses, [&](const EventRecord& loss) {
                    return is_covered(table.id, loss);
                  }) > 0;
  state_.base_kw = std::clamp<std::int64_t>(header.default_state.loss_kw, 0, max_default_kw);
  if (static_cast<double>(std::abs(state_.base_kw - written_base_kw_)) >
      max_unwritten_base_share * static_cast<double>(written_base_kw_)) {
    written_base_kw_ = state_.base_kw;
    has_changed_ = true;
  }
  has_changed_ |= std::exchange(state_.island_contingencies, header.island_contingencies) !=
                  header.island_contingencies;
  if (header.default_gaps.empty()) {
    table_layout_.reset();
    has_changed_ |= std::exchange(state_.gap_layout, std::nullopt).has_value();
  } else {
    table_layout_ = {header.default_table,
                     compute_layout_id(header.default_table, header.default_gaps)};
    update_gap_layout();
  }
  for (ContingencyId id = 0; id < table.content->common.contingencies.size(); ++id) {
    update_supply(table, id);
  }
}

void DefaultStamper::update_supply(const CachedTable& table, ContingencyId id) {
  const CommonSection& common = table.content->common;
  const ContingencyRule& rule = common.contingencies[id];
  const RadialSupply* const radial = find_radial_supply(table.header.radial_supplies, id);
  const bool is_line =
      rule.power_kw == 0 && (rule.supply > 0 || (radial != nullptr && radial->is_default_supply));
  const auto known = state_.supplies.find(id);
  if (rule.state == ContingencyState::armed && (rule.power_kw > 0 || is_line)) {
    has_changed_ |= known == state_.supplies.end();
    Supply& supply = state_.supplies[id];
    supply.power_kw =
        convert_to_default_kw(is_line ? 1e-6 * rule.supply * common.unit_w : 1e-3 * rule.power_kw);
    has_changed_ |= std::exchange(supply.radial_line, rule.radial_line) != rule.radial_line;
    if (is_line) {
      supply.direction = radial == nullptr ? 0 : radial->is_reversed ? -1 : 1;
    }
  } else if (known == state_.supplies.end()) {
    return;
  } else if (known->second.direction || (rule.state != ContingencyState::armed &&
                                         rule.state != ContingencyState::out_of_service)) {
    state_.supplies.erase(known);
    has_changed_ = true;
  } else {
    // It is out, or exports. Its sign cannot be checked.
    known->second.power_kw = 0;
  }
}

void DefaultStamper::observe_power(const PointSample& sample) {
  const auto supply = state_.supplies.find(sample.point.index);
  if (supply != state_.supplies.end() && sample.is_valid && !supply->second.direction &&
      supply->second.power_kw > 0 &&
      std::abs(1000 * sample.value) > static_cast<float>(supply->second.power_kw) / 2) {
    has_changed_ |=
        std::exchange(supply->second.is_inverted, sample.value < 0) != (sample.value < 0);
  }
}

void DefaultStamper::add_report(const EventRecord& report) {
  if (report.id.is_test || report.detected_at < state_.base_time ||
      !state_.supplies.contains(report.id.contingency)) {
    return;
  }
  std::erase_if(state_.losses, [&](const EventRecord& loss) { return is_same_loss(loss, report); });
  // A larger start has a loss that this detector has missed.
  if (const auto own = make_start(report);
      own && report.default_start && report.default_start->layout == own->layout) {
    state_.base_kw +=
        std::clamp(report.default_start->start_kw, own->start_kw, max_default_kw) - own->start_kw;
  }
  if (state_.losses.size() >= max_stamped_loss_count) {
    state_.base_kw += compute_loss_kw(state_.losses.front());
    state_.losses.erase(state_.losses.begin());
  }
  state_.losses.push_back(report);
  has_changed_ = true;
}

bool DefaultStamper::is_behind(ContingencyId contingency, ContingencyId line) const {
  // The count ends a cycle, which no controller writes.
  for (std::size_t count = 0; count < state_.supplies.size(); ++count) {
    const auto supply = state_.supplies.find(contingency);
    if (supply == state_.supplies.end() || !supply->second.radial_line) {
      break;
    }
    contingency = *supply->second.radial_line;
    if (contingency == line) {
      return true;
    }
  }
  return false;
}

bool DefaultStamper::is_shared_with_line(const EventRecord& loss, const EventRecord& line) const {
  return std::pair(loss.detected_at, loss.id.contingency) <
             std::pair(line.detected_at, line.id.contingency) &&
         line.detected_at - loss.detected_at <= max_line_delay &&
         is_behind(loss.id.contingency, line.id.contingency);
}

std::optional<std::int32_t> DefaultStamper::find_line_flow_kw(const EventRecord& line,
                                                              std::int32_t latest_kw,
                                                              const LossDetector& losses,
                                                              Instant now) const {
  // The flow from before a fault can include a loss of this age.
  constexpr Duration max_loss_age = 1500ms;
  // Power that vanishes behind a closed breaker is reported this much later.
  constexpr Duration max_report_delay = 500ms;
  std::int64_t shared_kw = 0;
  std::int64_t older_kw = 0;
  TimePoint first_at = line.detected_at;
  for (const EventRecord& loss : state_.losses) {
    const auto is_later_loss = [&](const EventRecord& other) {
      return other.id.contingency == loss.id.contingency && other.detected_at > loss.detected_at;
    };
    const bool has_returned =
        !loss.remaining_kw && std::ranges::any_of(state_.losses, is_later_loss);
    if (!has_returned && loss.detected_at < line.detected_at &&
        line.detected_at - loss.detected_at <= max_loss_age &&
        is_behind(loss.id.contingency, line.id.contingency)) {
      (is_shared_with_line(loss, line) ? shared_kw : older_kw) += compute_own_loss_kw(loss);
      first_at = std::min(first_at, loss.detected_at);
    }
  }
  const std::optional<std::int32_t> earlier_kw = to_kilowatts(losses.find_past_power_mw(
      line.id.contingency, now.monotonic - (now.time - first_at) - max_report_delay,
      now.monotonic));
  if (shared_kw + older_kw == 0 || !earlier_kw || !line.power_kw) {
    return line.power_kw;
  }
  // A report of 0 would count as the nominal flow.
  const std::int64_t sign = *earlier_kw < 0 ? -1 : 1;
  const std::int64_t flow_kw =
      std::max({std::min(sign * *earlier_kw - older_kw, sign * *line.power_kw + shared_kw),
                sign * latest_kw, std::int64_t{1}});
  return static_cast<std::int32_t>(sign) *
         convert_to_default_kw(static_cast<double>(flow_kw) / 1000);
}

std::int64_t DefaultStamper::compute_loss_kw(const EventRecord& report) const {
  const ContingencyId id = report.id.contingency;
  std::int64_t loss_kw = compute_own_loss_kw(report);
  for (const EventRecord& earlier : state_.losses) {
    const ContingencyId other = earlier.id.contingency;
    const bool follows_line =
        !report.lost_supply_kw && is_behind(id, other) &&
        std::pair(earlier.detected_at, other) < std::pair(report.detected_at, id) &&
        report.detected_at - earlier.detected_at <= max_separation_delay;
    if (follows_line || is_shared_with_line(earlier, report)) {
      loss_kw -= compute_own_loss_kw(earlier);
    }
  }
  return std::max<std::int64_t>(0, loss_kw);
}

// It knows no gain or cap. Too large a sum only passes over some shares.
std::int64_t DefaultStamper::compute_own_loss_kw(const EventRecord& report) const {
  const auto supply = state_.supplies.find(report.id.contingency);
  if (supply == state_.supplies.end() || is_on_other_island(report.id.contingency) ||
      is_surplus_step(report) || has_no_lost_supply(report)) {
    return 0;
  }
  if (report.lost_supply_kw) {
    return std::min(*report.lost_supply_kw, max_default_kw);
  }
  if (const std::optional<std::int32_t> direction = supply->second.direction) {
    const std::int64_t flow_kw = get_removed_kw(report).value_or(0);
    const std::int64_t supply_kw = *direction == 0 ? std::abs(flow_kw) : *direction * flow_kw;
    return std::clamp<std::int64_t>(flow_kw == 0 ? supply->second.power_kw : supply_kw, 0,
                                    max_default_kw);
  }
  const std::int64_t power_kw = get_removed_kw(report).value_or(supply->second.power_kw);
  const bool is_inverted =
      supply->second.is_inverted || (report.default_start && report.default_start->is_inverted);
  return std::clamp<std::int64_t>(is_inverted ? std::abs(power_kw) : power_kw, 0, max_default_kw);
}

std::optional<DefaultStart> DefaultStamper::make_start(const EventRecord& event) const {
  if (!has_base()) {
    return std::nullopt;
  }
  std::int64_t start_kw = state_.base_kw;
  for (const EventRecord& loss : state_.losses) {
    start_kw +=
        loss.detected_at < event.detected_at - default_start_lag ? compute_loss_kw(loss) : 0;
  }
  const auto supply = state_.supplies.find(event.id.contingency);
  const std::uint32_t layout = state_.gap_layout.value_or(
      compute_layout_id(state_.default_table.value_or(provisioned_default_)));
  // No substation holds the inverted ID, so none sheds a share for a loss on another island.
  return DefaultStart{is_on_other_island(event.id.contingency) ? ~layout : layout,
                      static_cast<std::int32_t>(std::min<std::int64_t>(start_kw, max_default_kw)),
                      supply != state_.supplies.end() && supply->second.is_inverted};
}

std::optional<DefaultStart> DefaultStamper::make_start(const EventRecord& event,
                                                       const RosterSummary* roster,
                                                       const EventLog& events) const {
  std::optional<DefaultStart> start = make_start(event);
  if (!start || roster == nullptr) {
    return start;
  }
  std::int64_t start_kw = 0;
  for (const EventRecord& loss : events.find_events_since(roster->base_time)) {
    // A table has shed for its events on the side of the quorum.
    if (loss.table.version == default_version &&
        loss.detected_at < event.detected_at - default_start_lag) {
      start_kw += compute_loss_kw(loss);
    }
  }
  start->roster_start = {
      roster->roster, static_cast<std::int32_t>(std::min<std::int64_t>(start_kw, max_default_kw)),
      roster->stack_kw};
  return start;
}

}  // namespace ras
