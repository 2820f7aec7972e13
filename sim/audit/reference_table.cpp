#include "sim/audit/reference_table.hpp"

#include <algorithm>
#include <span>

#include "base/errors.hpp"
#include "sim/audit/json_records.hpp"

namespace ras::sim {

using nlohmann::json;

ReferenceTable::Term ReferenceTable::read_term(const json& term) {
  const auto contingencies = term.at("contingencies").get<ContingencySet>();
  return {{contingencies.begin(), contingencies.end()}, term.at("weight")};
}

ReferenceTable::ReferenceTable(const json& table)
    : uses_running_maximum_(table.at("common").value("uses_running_maximum", false)),
      units_(table),
      unit_w_(table.at("common").value("unit_w", 0U)),
      unassured_sets_(table.at("common").value("unassured_sets", std::vector<ContingencySet>())),
      balance_headroom_(table.at("common").at("balance_headroom")),
      segment_sizes_(table.at("common").at("segment_sizes").get<std::vector<std::int64_t>>()),
      feeder_kw_(table.at("details").at("feeder_kw").get<std::vector<std::int64_t>>()),
      alarmed_cases_(table.at("details").at("alarmed_cases").get<std::vector<ContingencySet>>()),
      max_verified_size_(table.at("details").value("max_verified_size", 3U)) {
  if (table.at("format_version") != 1) {
    throw InputError("format_version is {}, but must be 1", table.at("format_version").dump());
  }
  if (const auto& details = table.at("details"); details.contains("cascade_limits")) {
    details.at("cascade_limits").at("loss_kw").get_to(cascade_losses_kw_);
    details.at("cascade_limits").at("response_permille").get_to(response_permilles_);
    details.at("cascade_limits").at("max_total_kw").get_to(max_cascade_totals_kw_);
  }
  for (const json& group : table.at("details").value("groups", json::array())) {
    groups_.push_back(group.at("contingencies").get<std::set<ContingencyId>>());
    if (group.at("entry").at("insecurity") != "none") {
      alarmed_cases_.push_back(group.at("contingencies").get<ContingencySet>());
    }
  }
  const json singles = table.at("details").value("contingencies", json::array());
  for (ContingencyId id = 0; id < singles.size(); ++id) {
    if (singles.at(id).at("armed_mw") < singles.at(id).at("required_mw")) {
      short_contingencies_.insert(id);
    }
  }
  for (const json& item : table.at("common").at("contingencies")) {
    Contingency contingency{item.at("state") == "armed", item.at("loss"), {}};
    for (const json& credit : item.at("credits")) {
      contingency.credits[credit.at("segment")] = credit.at("amount");
    }
    contingency.supply = item.value("supply", contingency.loss);
    contingency.depth = item.value("depth", 0U);
    contingency.relief = item.value("relief", 0U);
    contingency.response_permille = item.value("response_permille", 0U);
    contingency.power_kw = item.value("power_kw", 0U);
    contingency.min_power_kw = item.value("min_power_kw", 0U);
    contingency.max_power_kw = item.value("max_power_kw", 0U);
    contingency.max_excess = item.value("max_excess", 0U);
    contingency.is_on_other_island = item.value("is_on_other_island", false);
    if (contingency.min_power_kw > contingency.power_kw) {
      throw InputError("min_power_kw is {}, but must be at most power_kw, {}",
                       contingency.min_power_kw, contingency.power_kw);
    }
    for (const json* rule = &item;
         rule->contains("radial_line") &&
         contingency.radial_lines.insert(rule->at("radial_line").get<ContingencyId>()).second;) {
      rule = &table.at("common").at("contingencies").at(rule->at("radial_line").get<std::size_t>());
    }
    contingencies_.push_back(std::move(contingency));
  }
  if (table.at("common").contains("storm")) {
    const json& storm = table.at("common").at("storm");
    assured_count_ = storm.at("assured_count");
    budget_ = storm.at("budget");
    shared_relief_ = storm.at("shared_relief");
    for (const json& term : storm.at("terms")) {
      storm_terms_.push_back(read_term(term));
    }
    for (const json& term : storm.at("overlaps")) {
      overlaps_.push_back(read_term(term));
    }
  }
  if (table.at("common").contains("surplus_margins")) {
    const json& margins = table.at("common").at("surplus_margins");
    surplus_margins_ = margins.at("by_size").get<std::vector<std::int64_t>>();
    for (const json& term : margins.at("exceptions")) {
      margin_exceptions_.push_back(read_term(term));
    }
  }
  const auto append_feeders = [&](FeederList& list, const json& items) {
    for (const json& item : items) {
      list.emplace_back(item.at("feeder"), item.at("threshold"));
      if (list.back().first >= feeder_kw_.size()) {
        throw InputError("feeder {} is not in details.feeder_kw", list.back().first);
      }
    }
  };
  for (const json& zone : table.at("zones")) {
    append_feeders(balance_feeders_, zone.at("balance_feeders"));
    for (const json& item : zone.at("constraints")) {
      Constraint& constraint = constraints_.emplace_back();
      append_feeders(constraint.feeders, item.at("feeders"));
      for (const json& term : item.at("terms")) {
        constraint.terms.push_back(read_term(term));
      }
    }
  }
}

std::pair<std::int64_t, std::int64_t> ReferenceTable::compute_balance_level(
    const ContingencySet& armed, std::int64_t other_supply) const {
  auto highest = walk_segments(armed, other_supply);
  const bool has_subsets = armed.size() <= 3 && units_.has_shared_unit(armed);
  for (unsigned mask = 1; has_subsets && mask < 1U << armed.size(); ++mask) {
    ContingencySet subset;
    std::ranges::copy_if(
        armed, std::inserter(subset, subset.end()),
        [mask, bit = 0](ContingencyId) mutable { return (mask >> bit++ & 1) != 0; });
    const auto [level, depth] = walk_segments(subset, other_supply);
    highest = {std::max(highest.first, level), std::max(highest.second, depth)};
  }
  return highest;
}

std::pair<std::int64_t, std::int64_t> ReferenceTable::walk_segments(
    const ContingencySet& armed, std::int64_t other_supply) const {
  for (const ContingencyId id : armed) {
    for (const ContingencyId line : contingencies_[id].radial_lines) {
      if (armed.contains(line)) {
        const auto compute_without = [&](const auto& is_omitted) {
          ContingencySet rest = armed;
          std::erase_if(rest, is_omitted);
          return walk_segments(rest, other_supply);
        };
        const auto first =
            compute_without([&](ContingencyId other) { return is_behind(other, line); });
        const auto second = compute_without([&](ContingencyId other) { return other == line; });
        return {std::max(first.first, second.first), std::max(first.second, second.second)};
      }
    }
  }
  std::int64_t remaining = other_supply + units_.sum_added_losses(armed) - balance_headroom_;
  std::vector<std::int64_t> credits(segment_sizes_.size());
  std::vector<std::int64_t> reserves = credits;
  std::vector<std::int64_t> unpaired_credits = credits;
  std::vector<std::int64_t> unpaired_reserves = credits;
  for (const ContingencyId id : armed) {
    remaining += contingencies_[id].loss;
    std::int64_t total = -units_.sum_own_losses(id);
    for (const auto& [segment, amount] : contingencies_[id].credits) {
      total += amount;
      const std::int64_t unpaired = std::clamp<std::int64_t>(total, 0, amount);
      credits.at(segment) = std::max(credits.at(segment), amount);
      unpaired_credits[segment] = std::max(unpaired_credits[segment], unpaired);
      if (contingencies_[id].loss == 0) {
        reserves[segment] = std::max(reserves[segment], amount);
        unpaired_reserves[segment] = std::max(unpaired_reserves[segment], unpaired);
      }
    }
  }
  std::int64_t paired = 0;
  for (std::size_t segment = 0; segment < credits.size(); ++segment) {
    remaining -= unpaired_credits[segment] - unpaired_reserves[segment];
    paired += credits[segment] - unpaired_credits[segment];
  }
  remaining -= std::min(paired, units_.sum_max_credits(armed));
  std::int64_t level = 0;
  std::int64_t passed = 0;
  for (std::size_t segment = 0; segment < credits.size() && remaining > 0; ++segment) {
    const std::int64_t room = std::max<std::int64_t>(0, segment_sizes_[segment] - credits[segment]);
    level += remaining <= room ? credits[segment] + remaining : segment_sizes_[segment];
    passed += remaining <= room ? 0 : std::min(reserves[segment], segment_sizes_[segment]);
    remaining -= room;
  }
  return {level, level - passed};
}

std::vector<bool> ReferenceTable::mark_members(const ContingencySet& members) const {
  std::vector<bool> is_member(contingencies_.size());
  for (const ContingencyId id : members) {
    is_member.at(id) = true;
  }
  return is_member;
}

std::int64_t ReferenceTable::sum_terms(const std::vector<Term>& terms,
                                       const std::vector<bool>& is_member) {
  const auto is_marked = [&](ContingencyId id) { return id < is_member.size() && is_member[id]; };
  std::int64_t total = 0;
  for (const Term& term : terms) {
    total += std::ranges::all_of(term.contingencies, is_marked) ? term.weight : 0;
  }
  return total;
}

std::int64_t ReferenceTable::find_overlap(const ContingencySet& prefix,
                                          ContingencyId member) const {
  std::int64_t overlap = 0;
  for (const auto& [pair, weight] : overlaps_) {
    if (pair.size() == 2 && *pair.begin() == member && std::ranges::includes(prefix, pair)) {
      overlap = std::max(overlap, weight);
    }
  }
  return overlap;
}

std::int64_t ReferenceTable::compute_surplus(const ContingencySet& prefix, std::int64_t min_depth,
                                             std::int64_t other_supply) const {
  std::int64_t depth = std::max(min_depth, compute_balance_level(prefix, other_supply).second);
  std::int64_t surplus = shared_relief_ - other_supply - units_.sum_assured_supply(prefix);
  for (const ContingencyId id : prefix) {
    depth = std::max(depth, contingencies_[id].depth);
    const bool is_separated =
        std::ranges::any_of(prefix, [&](ContingencyId line) { return is_behind(id, line); });
    surplus += contingencies_[id].relief - (is_separated ? 0 : contingencies_[id].supply);
  }
  surplus += sum_terms(storm_terms_, mark_members(prefix));
  for (const ContingencyId id : std::set(prefix.begin(), prefix.end())) {
    surplus -= find_overlap(prefix, id);
  }
  return depth + surplus;
}

bool ReferenceTable::has_unassured_set(const ContingencySet& prefix) const {
  return prefix.size() > 1 && std::ranges::any_of(unassured_sets_, [&](const ContingencySet& set) {
           return std::ranges::includes(prefix, set);
         });
}

std::int64_t ReferenceTable::compute_surplus_margin(const ContingencySet& prefix) const {
  if (prefix.empty() || prefix.size() > surplus_margins_.size() ||
      std::ssize(prefix) > assured_count_ || has_unassured_set(prefix) ||
      std::ranges::adjacent_find(prefix) != prefix.end()) {
    return 0;
  }
  std::int64_t margin = surplus_margins_[prefix.size() - 1];
  for (const auto& [set, weight] : margin_exceptions_) {
    margin = std::ranges::includes(prefix, set) ? std::min<std::int64_t>(margin, weight) : margin;
  }
  return margin;
}

bool ReferenceTable::is_assured(const std::vector<RuleEvent>& events) const {
  const RuleInputs inputs = split_events(events);
  return std::ssize(events) <= assured_count_ &&
         inputs.known_surplus <=
             compute_surplus_margin(units_.drop_commanded_losses(inputs.members)) &&
         !inputs.has_late_member &&
         !units_.exceeds_cap({inputs.members.begin(), inputs.members.end()}) &&
         !has_unassured_set({inputs.members.begin(), inputs.members.end()});
}

bool ReferenceTable::fits_budget(const ContingencySet& prefix, std::int64_t withheld_depth) const {
  const bool is_assured =
      std::ssize(prefix) <= assured_count_ && !has_unassured_set(prefix) &&
      std::ranges::all_of(prefix, [&](ContingencyId id) {
        return prefix.count(id) == 1 || contingencies_[id].loss == contingencies_[id].supply;
      });
  return is_assured || compute_surplus(prefix, withheld_depth) <= budget_;
}

std::int64_t ReferenceTable::compute_later_supply(const std::vector<ContingencyId>& contingencies,
                                                  std::ptrdiff_t relieved_count) const {
  auto later = contingencies.begin() + relieved_count;
  std::int64_t total = 0;
  const ContingencySet relieved(contingencies.begin(), later);
  std::int64_t standing = -balance_headroom_ - units_.sum_added_losses(relieved);
  for (const ContingencyId id : std::set(relieved.begin(), relieved.end())) {
    standing +=
        contingencies_[id].loss == 0 ? contingencies_[id].relief - find_overlap(relieved, id) : 0;
  }
  for (const ContingencyId id : relieved) {
    standing += contingencies_[id].loss - contingencies_[id].supply;
  }
  standing = std::max<std::int64_t>(0, standing);
  for (; later != contingencies.end(); ++later) {
    const Contingency& rule = contingencies_[*later];
    std::int64_t supply = rule.supply - standing * rule.response_permille / 1000;
    for (const ContingencyId earlier : std::span(contingencies.begin(), later)) {
      supply -= is_behind(*later, earlier) || is_behind(earlier, *later)
                    ? contingencies_[earlier].supply
                    : 0;
    }
    total += std::max<std::int64_t>(0, supply);
  }
  return total;
}

FeederSet ReferenceTable::compute_entry(const std::vector<RuleEvent>& events) const {
  const std::vector<bool>& is_selected = evaluate_events(events).is_selected;
  FeederSet entry;
  for (FeederId feeder = 0; feeder < is_selected.size(); ++feeder) {
    if (is_selected[feeder]) {
      entry.insert(entry.end(), feeder);
    }
  }
  return entry;
}

std::set<UnitId> ReferenceTable::compute_unit_entry(const std::vector<RuleEvent>& events) const {
  return units_.empty() ? std::set<UnitId>()
                        : units_.select_units(evaluate_events(events).relieved);
}

const ReferenceTable::Evaluation& ReferenceTable::evaluate_events(
    const std::vector<RuleEvent>& events) const {
  if (const auto known = evaluations_.find(events); known != evaluations_.end()) {
    return known->second;
  }
  Evaluation evaluation = uses_running_maximum_ && !events.empty()
                              ? evaluate_events({events.begin(), events.end() - 1})
                              : Evaluation{std::vector<bool>(feeder_kw_.size())};
  if (events.empty() || (uses_running_maximum_ &&
                         (events.back().is_recovery() || events.back().step.adds_nothing()))) {
    return evaluations_[events] = std::move(evaluation);
  }
  auto& [is_selected, relieved, relieved_count, withheld_depth, max_depth] = evaluation;
  const auto [members, other_supply, known_surplus, has_late_member, island_members] =
      split_events(events, relieved_count);
  const ContingencySet all = units_.drop_commanded_losses(members);
  if (!uses_running_maximum_) {
    for (relieved_count = std::ssize(members);
         !fits_budget({members.begin(), members.begin() + relieved_count}, 0);) {
      --relieved_count;
    }
  } else if (!units_.exceeds_cap(all) &&
             ((known_surplus > 0 || has_late_member) && assured_count_ != INT64_MAX
                  ? (!has_late_member && known_surplus <= compute_surplus_margin(all)) ||
                        compute_surplus(all, max_depth, other_supply) + known_surplus <= budget_
                  : fits_budget(all, withheld_depth))) {
    relieved_count = std::ssize(members);
  }
  const auto [losses, loss_count] = units_.drop_commanded_losses(members, relieved_count);
  relieved = {losses.begin(), losses.begin() + loss_count};
  const std::int64_t later_supply = compute_later_supply(losses, loss_count);
  if (relieved_count < std::ssize(members)) {
    withheld_depth = std::max(withheld_depth, compute_balance_level(relieved, later_supply).second);
  }
  max_depth =
      std::max(max_depth, compute_balance_level(relieved, other_supply + later_supply).second);
  for (const FeederId feeder :
       select_feeders(relieved, other_supply + later_supply, island_members)) {
    is_selected[feeder] = true;
  }
  return evaluations_[events] = std::move(evaluation);
}

FeederSet ReferenceTable::compute_full_entry(const std::vector<RuleEvent>& events) const {
  const RuleInputs inputs = split_events(events);
  return select_feeders(units_.drop_commanded_losses(inputs.members), inputs.other_supply,
                        inputs.island_members);
}

FeederSet ReferenceTable::select_feeders(const ContingencySet& armed, std::int64_t other_supply,
                                         const ContingencySet& island_members) const {
  ContingencySet members = armed;
  members.insert(island_members.begin(), island_members.end());
  const std::vector<bool> is_member = mark_members(members);
  FeederSet entry;
  const auto select = [&](const FeederList& feeders, std::int64_t level) {
    for (const auto& [feeder, threshold] : feeders) {
      if (level > threshold) {
        entry.insert(feeder);
      }
    }
  };
  select(balance_feeders_, compute_balance_level(armed, other_supply).first);
  for (const Constraint& constraint : constraints_) {
    select(constraint.feeders, sum_terms(constraint.terms, is_member));
  }
  return entry;
}

double ReferenceTable::get_feeder_mw(FeederId feeder) const {
  return static_cast<double>(feeder_kw_.at(feeder)) / 1000;
}

bool ReferenceTable::exceeds_cascade_limit(const ContingencySet& contingencies,
                                           int min_loss_count) const {
  int loss_count = 0;
  std::int64_t total_kw = 0;
  std::int64_t total_permille = 0;
  for (const ContingencyId id : std::set(contingencies.begin(), contingencies.end())) {
    if (id < cascade_losses_kw_.size()) {
      loss_count += cascade_losses_kw_[id] + response_permilles_.at(id) > 0 ? 1 : 0;
      total_kw += cascade_losses_kw_[id];
      total_permille += response_permilles_.at(id);
    }
  }
  const std::int64_t index = total_permille / 50;
  return loss_count >= min_loss_count &&
         (index >= std::ssize(max_cascade_totals_kw_) || total_kw > max_cascade_totals_kw_[index]);
}

bool ReferenceTable::is_alarmed(const ContingencySet& contingencies) const {
  return exceeds_cascade_limit(contingencies, 4) ||
         std::ranges::any_of(alarmed_cases_, [&](const ContingencySet& alarmed_case) {
           return std::ranges::includes(contingencies, alarmed_case);
         });
}

bool ReferenceTable::is_checked(const ContingencySet& contingencies) const {
  const std::set distinct(contingencies.begin(), contingencies.end());
  return distinct.size() <= max_verified_size_ || std::ranges::count(groups_, distinct) > 0;
}

bool ReferenceTable::states_deficit(const ContingencySet& contingencies) const {
  return exceeds_cascade_limit(contingencies, 1) ||
         std::ranges::any_of(contingencies, [&](ContingencyId id) {
           return short_contingencies_.contains(id) && id < contingencies_.size() &&
                  contingencies_[id].supply > 0;
         });
}

}  // namespace ras::sim
