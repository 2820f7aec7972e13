// The section "Steps of the balance" of docs/reference/table-format.md.

#include <algorithm>
#include <map>

#include "sim/audit/reference_table.hpp"

namespace ras::sim {
namespace {

/// The events of one element, as the levels that it has passed through.
struct LevelSeries {
  RuleEvent first;
  std::vector<std::int64_t> levels_kw;
  bool is_open = false;
  bool is_member = false;

  std::int64_t get_start_kw() const { return levels_kw.front(); }
  std::int64_t find_lowest_kw() const { return std::ranges::min(levels_kw); }

  void add_level(const RuleEvent& event) {
    const std::int64_t level_kw = std::max(0, event.step.remaining_kw.value_or(0));
    levels_kw.push_back(event.is_recovery() ? std::max(levels_kw.back(), level_kw)
                                            : std::min(levels_kw.back(), level_kw));
    is_open = !event.is_recovery() && (is_open || !event.step.remaining_kw);
  }
};

}  // namespace

std::int64_t ReferenceTable::convert_to_units(std::int64_t power_kw) const {
  return unit_w_ > 0 && power_kw > 0 ? (1000 * power_kw - 1) / unit_w_ + 1 : 0;
}

ReferenceTable::RuleInputs ReferenceTable::split_events(const std::vector<RuleEvent>& events,
                                                        std::ptrdiff_t relieved_count) const {
  const Contingency unknown;
  const auto get_rule = [&](ContingencyId id) -> const Contingency& {
    return id < contingencies_.size() ? contingencies_[id] : unknown;
  };
  RuleInputs inputs;
  std::int64_t surplus_kw = 0;
  std::map<ContingencyId, std::vector<LevelSeries>> elements;
  for (const RuleEvent& event : events) {
    if (event.step.adds_nothing()) {
      continue;
    }
    surplus_kw = std::max(surplus_kw, event.step.manual_shed_kw);
    const Contingency& rule = get_rule(event.contingency);
    if (event.step.lost_supply_kw && rule.is_armed && rule.power_kw > 0 &&
        !rule.is_on_other_island) {
      inputs.other_supply +=
          std::min(convert_to_units(*event.step.lost_supply_kw), rule.supply + rule.max_excess);
      continue;
    }
    const bool is_opening = !event.step.remaining_kw;
    std::vector<LevelSeries>& list = elements[event.contingency];
    if (list.empty() || (is_opening && list.back().is_open)) {
      const bool is_unmeasured = is_opening && event.power_kw == 0 && rule.is_armed;
      list.push_back({event, {is_unmeasured ? rule.power_kw : std::max(0, event.power_kw)}});
    }
    LevelSeries& series = list.back();
    if (is_opening && rule.is_armed && !series.is_member &&
        series.get_start_kw() >= rule.min_power_kw &&
        (series.levels_kw.size() == 1 || series.get_start_kw() > 0)) {
      series.is_member = true;
      if (rule.is_on_other_island) {
        inputs.island_members.insert(event.contingency);
      } else {
        inputs.members.push_back(event.contingency);
        inputs.has_late_member |= series.find_lowest_kw() < series.get_start_kw();
      }
    }
    series.add_level(event);
  }
  const ContingencySet relieved(
      inputs.members.begin(),
      inputs.members.begin() + std::min(relieved_count, std::ssize(inputs.members)));
  std::map<ContingencyId, std::int64_t> other_supplies;
  std::vector<std::pair<ContingencyId, std::int64_t>> stated_losses;
  for (const auto& [id, list] : elements) {
    const Contingency& rule = get_rule(id);
    if (rule.is_on_other_island) {
      continue;
    }
    for (const LevelSeries& series : list) {
      const std::int64_t start_kw = series.get_start_kw();
      const std::int64_t lowest_kw = series.find_lowest_kw();
      surplus_kw += std::max<std::int64_t>(
          0, series.levels_kw.back() - (rule.is_armed ? lowest_kw : start_kw));
      if (!rule.is_armed) {
        continue;
      }
      std::int64_t supply = 0;
      if (!series.is_member && rule.power_kw > 0) {
        supply = rule.supply * std::min(start_kw - lowest_kw, rule.power_kw) / rule.power_kw;
        supply -= std::min(supply, units_.sum_own_supply(relieved, id));
      }
      const std::int64_t confirmed_kw =
          std::min<std::int64_t>(start_kw, series.first.step.witness_kw) - lowest_kw;
      if (confirmed_kw > rule.max_power_kw) {
        supply += std::min(rule.max_excess,
                           convert_to_units(std::min(confirmed_kw - rule.power_kw,
                                                     2 * (confirmed_kw - rule.max_power_kw))));
      }
      for (const ContingencyId line : inputs.members) {
        supply -= is_behind(id, line) ? contingencies_[line].supply : 0;
      }
      other_supplies[id] += std::max<std::int64_t>(0, supply);
      inputs.other_supply += std::max<std::int64_t>(0, supply);
      if (const auto lost_kw = series.first.step.lost_supply_kw) {
        stated_losses.emplace_back(
            id, std::min(convert_to_units(*lost_kw), rule.supply + rule.max_excess));
      }
    }
  }
  for (auto [line, supply] : stated_losses) {
    std::int64_t member_supply = 0;
    for (const ContingencyId id : inputs.members) {
      member_supply += is_behind(id, line) ? contingencies_[id].supply : 0;
    }
    for (const auto& [id, other_supply] : other_supplies) {
      supply -= is_behind(id, line) ? other_supply : 0;
    }
    inputs.other_supply +=
        std::max<std::int64_t>(0, supply - std::max(member_supply, contingencies_[line].supply));
  }
  inputs.known_surplus = convert_to_units(surplus_kw);
  return inputs;
}

}  // namespace ras::sim
