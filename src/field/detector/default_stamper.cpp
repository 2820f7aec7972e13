#include "field/detector/default_stamper.hpp"

#include <algorithm>
#include <cmath>

#include "scheme/protocol/balance_step.hpp"
#include "scheme/table/local_default.hpp"

namespace ras {
namespace {

/// Older losses are added to the base.
constexpr std::size_t max_stamped_loss_count = 32;
/// The base follows the measurements, and is written only once it has moved by this share.
constexpr double max_unwritten_base_share = 0.25;

}  // namespace

void DefaultStamper::restore_state(State state) {
  state_ = std::move(state);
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
  const auto& rules = table.content->common.contingencies;
  for (ContingencyId id = 0; id < rules.size(); ++id) {
    if (rules[id].state == ContingencyState::armed && rules[id].power_kw > 0) {
      has_changed_ |= !state_.supplies.contains(id);
      state_.supplies[id].power_kw = convert_to_default_kw(rules[id].power_kw / 1000.0);
    } else if (rules[id].state != ContingencyState::armed &&
               rules[id].state != ContingencyState::out_of_service) {
      has_changed_ |= state_.supplies.erase(id) > 0;
    } else if (const auto supply = state_.supplies.find(id); supply != state_.supplies.end()) {
      // It is out, or exports. Its sign cannot be checked.
      supply->second.power_kw = 0;
    }
  }
}

void DefaultStamper::observe_power(const PointSample& sample) {
  const auto supply = state_.supplies.find(sample.point.index);
  if (supply != state_.supplies.end() && sample.is_valid && supply->second.power_kw > 0 &&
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

// It knows no gain or cap. Too large a sum only passes over some shares.
std::int64_t DefaultStamper::compute_loss_kw(const EventRecord& report) const {
  const auto supply = state_.supplies.find(report.id.contingency);
  if (supply == state_.supplies.end() || is_on_other_island(report.id.contingency) ||
      is_surplus_step(report)) {
    return 0;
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
