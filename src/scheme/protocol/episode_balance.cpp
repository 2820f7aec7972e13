#include "scheme/protocol/episode_balance.hpp"

#include <ranges>
#include <utility>

#include "scheme/protocol/balance_step.hpp"
#include "scheme/protocol/default_layout.hpp"
#include "scheme/table/entry_cache.hpp"
#include "scheme/table/radial_chain.hpp"
#include "scheme/table/unit_rule.hpp"

namespace ras {
namespace {

/// Rounds up. The result is 0 for a table of format level 0, which states no unit.
std::uint64_t convert_to_balance_units(const CommonSection& common, std::int64_t power_kw) {
  return common.unit_w == 0 || power_kw <= 0
             ? 0
             : (1000 * power_kw + common.unit_w - 1) / common.unit_w;
}

bool is_armed(const CommonSection& common, ContingencyId id) {
  return get_contingency_state(common, id) == ContingencyState::armed;
}

}  // namespace

bool has_witnessed_excess(const CommonSection& common, const EventRecord& event) {
  const ContingencyId id = event.id.contingency;
  return is_armed(common, id) && common.contingencies[id].max_excess > 0 &&
         std::cmp_greater(std::min(event.power_kw.value_or(0), event.witness_kw.value_or(0)),
                          common.contingencies[id].max_power_kw);
}

void EpisodeBalance::reserve_events(std::size_t event_count) {
  series_.reserve(event_count);
  members_.reserve(event_count);
}

EntryExtent EpisodeBalance::evaluate_events(const CommonSection& common,
                                            std::span<const EventRecord> events) {
  series_.clear();
  members_.clear();
  stated_supply_ = 0;
  manual_shed_kw_ = 0;
  has_late_member_ = false;
  extent_ = {};
  return append_events(common, events);
}

EntryExtent EpisodeBalance::append_events(const CommonSection& common,
                                          std::span<const EventRecord> events) {
  for (const EventRecord& event : events) {
    if (!add_event(common, event)) {
      continue;
    }
    if (common.uses_running_maximum ? !is_surplus_step(event) : &event == &events.back()) {
      const PrefixBalance balance = compute_balance(common);
      const auto extend = [&] { return extend_entry(common, extent_, members_, balance); };
      EntryCache* const cache = common.entries.get_cache();
      extent_ =
          cache != nullptr ? cache->get_extent(members_, {extent_, balance}, extend) : extend();
    }
  }
  return extent_;
}

bool EpisodeBalance::add_event(const CommonSection& common, const EventRecord& event) {
  // The side of a split that names a roster sheds the whole loss, and none of this table's targets.
  if (event.commanded_by || has_no_lost_supply(event) || names_roster(event)) {
    return false;
  }
  manual_shed_kw_ = std::max(manual_shed_kw_, event.manual_shed_kw);
  const ContingencyId id = event.id.contingency;
  const StepKind kind = get_step_kind(event);
  const ContingencyRule* const rule = is_armed(common, id) ? &common.contingencies[id] : nullptr;
  if (event.lost_supply_kw && rule != nullptr && rule->power_kw > 0 && !rule->is_on_other_island) {
    stated_supply_ += std::min(convert_to_balance_units(common, *event.lost_supply_kw),
                               std::uint64_t{rule->supply} + rule->max_excess);
    return true;
  }

  const auto latest = std::ranges::find(series_ | std::views::reverse, id, &Series::contingency);
  // After a return that no record states, an opening is a further loss.
  const bool is_first =
      latest.base() == series_.begin() || (kind == StepKind::opening && latest->is_open);
  if (is_first) {
    // Only an element that carried power opens with an event, so exactly 0 is no measurement.
    const std::int64_t reported_kw = event.power_kw.value_or(0);
    const std::int64_t start_kw = reported_kw == 0 && kind == StepKind::opening && rule != nullptr
                                      ? std::int64_t{rule->power_kw}
                                      : std::max<std::int64_t>(reported_kw, 0);
    const std::int64_t witness_kw =
        event.detected_at < witness_cutoff_ ? event.witness_kw.value_or(0) : 0;
    series_.push_back({id, start_kw, std::min(start_kw, witness_kw), start_kw, start_kw});
    series_.back().stated_kw = event.lost_supply_kw.value_or(0);
  }
  Series& series = is_first ? series_.back() : *latest;

  const bool has_earlier_loss = series.min_level_kw < series.start_kw;
  const std::int64_t remaining_kw = std::max(0, event.remaining_kw.value_or(0));
  series.level_kw = kind == StepKind::recovery ? std::max(series.level_kw, remaining_kw)
                                               : std::min(series.level_kw, remaining_kw);
  series.min_level_kw = std::min(series.min_level_kw, series.level_kw);
  series.is_open = kind == StepKind::opening || (series.is_open && kind != StepKind::recovery);
  if (kind == StepKind::opening && !series.is_member && (is_first || series.start_kw > 0) &&
      (rule == nullptr || series.start_kw >= rule->min_power_kw)) {
    series.is_member = true;
    members_.push_back(id);
    has_late_member_ |= has_earlier_loss && rule != nullptr && !rule->is_on_other_island;
  }
  series.is_plain = is_plain_opening(series, rule);
  return true;
}

bool EpisodeBalance::is_plain_opening(const Series& series, const ContingencyRule* armed_rule) {
  return series.is_member && series.stated_kw == 0 && series.level_kw == series.min_level_kw &&
         (armed_rule == nullptr || armed_rule->max_excess == 0 ||
          series.witnessed_kw - series.min_level_kw <= armed_rule->max_power_kw);
}

double EpisodeBalance::sum_supply_kw(const CommonSection& common) const {
  const auto& rules = common.contingencies;
  const auto sum_members = [&](const auto& is_counted) {
    std::uint64_t supply = 0;
    for (const ContingencyId id : members_) {
      supply += is_armed(common, id) && is_counted(id) ? rules[id].supply : 0;
    }
    return supply;
  };
  const auto has_member_behind = [&](ContingencyId line) {
    return std::ranges::any_of(members_, [&](auto id) { return is_behind(rules, id, line); });
  };
  std::uint64_t supply = compute_balance(common).other_supply;
  for (auto member = members_.begin(); member != members_.end(); ++member) {
    const auto is_in_front = [&](ContingencyId line) { return is_behind(rules, *member, line); };
    if (std::find(members_.begin(), member, *member) == member &&
        std::ranges::none_of(members_, is_in_front)) {
      supply += std::max(sum_members([&](ContingencyId id) { return id == *member; }),
                         sum_members([&](ContingencyId id) {
                           return is_behind(rules, id, *member) && !has_member_behind(id);
                         }));
    }
  }
  return static_cast<double>(supply) * common.unit_w / 1000;
}

std::uint64_t EpisodeBalance::count_other_supply(const CommonSection& common,
                                                 const Series& series) const {
  const ContingencyRule& rule = common.contingencies[series.contingency];
  std::uint64_t supply = 0;
  if (!series.is_member && rule.power_kw > 0) {
    const std::uint64_t lost_kw =
        std::min<std::int64_t>(series.start_kw - series.min_level_kw, rule.power_kw);
    supply = rule.supply * lost_kw / rule.power_kw;
    // A radial line reports the trip of one of its units as a partial loss.
    if (!common.units.empty()) {
      const auto relieved = get_members().first(extent_.relieved_count);
      supply -= std::min(supply, sum_commanded_supply(common, relieved, series.contingency));
    }
  }
  if (const std::int64_t witnessed_kw = series.witnessed_kw - series.min_level_kw;
      witnessed_kw > rule.max_power_kw) {
    // With no step at max_power_kw, two detectors that nearly agree select nearly the same entry.
    const std::int64_t excess_kw =
        std::min(witnessed_kw - rule.power_kw, 2 * (witnessed_kw - rule.max_power_kw));
    supply += std::min<std::uint64_t>(rule.max_excess, convert_to_balance_units(common, excess_kw));
  }
  for (std::size_t index = 0; supply > 0 && index < members_.size(); ++index) {
    if (const ContingencyId line = members_[index];
        is_behind(common.contingencies, series.contingency, line) && is_armed(common, line)) {
      supply -= std::min<std::uint64_t>(supply, common.contingencies[line].supply);
    }
  }
  return supply;
}

std::uint64_t EpisodeBalance::count_stated_excess(const CommonSection& common,
                                                  const Series& line) const {
  if (line.stated_kw == 0) {
    return 0;
  }
  std::uint64_t member_supply = 0;
  std::uint64_t other_supply = 0;
  for (const Series& series : series_) {
    if (is_armed(common, series.contingency) &&
        is_behind(common.contingencies, series.contingency, line.contingency)) {
      member_supply += series.is_member ? common.contingencies[series.contingency].supply : 0;
      other_supply += count_other_supply(common, series);
    }
  }
  const ContingencyRule& rule = common.contingencies[line.contingency];
  const std::uint64_t stated = std::min(convert_to_balance_units(common, line.stated_kw),
                                        std::uint64_t{rule.supply} + rule.max_excess);
  return stated -
         std::min(stated, std::max<std::uint64_t>(rule.supply, member_supply) + other_supply);
}

PrefixBalance EpisodeBalance::compute_balance(const CommonSection& common) const {
  PrefixBalance balance{.other_supply = stated_supply_, .has_late_member = has_late_member_};
  std::int64_t surplus_kw = manual_shed_kw_;
  for (const Series& series : series_) {
    if (series.is_plain || is_on_other_island(common, series.contingency)) {
      continue;
    }
    const bool is_shed_for = is_armed(common, series.contingency);
    balance.other_supply +=
        is_shed_for ? count_other_supply(common, series) + count_stated_excess(common, series) : 0;
    surplus_kw += std::max<std::int64_t>(
        0, series.level_kw - (is_shed_for ? series.min_level_kw : series.start_kw));
  }
  balance.surplus = convert_to_balance_units(common, surplus_kw);
  return balance;
}

}  // namespace ras
