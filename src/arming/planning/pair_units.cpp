#include "arming/planning/pair_units.hpp"

#include <ranges>

#include "arming/network/pair_set.hpp"
#include "base/parallel_for.hpp"

namespace ras {
namespace {

constexpr std::size_t max_added_unit_count = 16;

}  // namespace

bool searches_pair_units(const ComputeOptions& options) {
  return options.format_level >= FormatLevel::level_2 && options.includes_combinations &&
         options.unit_candidates != nullptr &&
         (options.amends_coupled_triples || options.kept_plan == nullptr ||
          !options.kept_plan->defers_triples);
}

const PairUnitSets& get_kept_pair_units(const ComputeOptions& options) {
  static const PairUnitSets no_pairs;
  if (options.format_level < FormatLevel::level_2 || !options.includes_combinations) {
    return no_pairs;
  }
  if (options.kept_triples != nullptr) {
    return options.kept_triples->pair_units;
  }
  return options.kept_plan != nullptr ? options.kept_plan->pair_units : no_pairs;
}

PairUnitPlanner::PairUnitPlanner(DraftTable& table, UnitTrips& trips, const ShedLimits& limits,
                                 const BalanceConstraint& balance)
    : table_(table),
      trips_(trips),
      limits_(limits),
      balance_(balance),
      entry_(table.make_case_entry()),
      search_(table.get_outages(), table.get_order()) {}

bool PairUnitPlanner::can_have_units(const ContingencySet& pair) const {
  return pairs_.size() < max_pair_count && table_.can_have_terms(pair) &&
         std::ranges::all_of(pair,
                             [&](ContingencyId id) {
                               return table_.get_common().contingencies[id].loss == 0 &&
                                      limits_.losses_mw[id] == 0 && limits_.exports_mw[id] == 0 &&
                                      !limits_.radial_lines.is_radial(id);
                             }) &&
         !Outage(table_.get_outages(), pair, false).splits_grid();
}

void PairUnitPlanner::select_units(const ContingencySet& pair, const UnitIndices& units) {
  trips_.set_pair_selection(pair, units);
  table_.set_pair_units(pair[0], trips_.get_pair_selections(pair[0]));
}

std::optional<Loading> PairUnitPlanner::find_overload(const ContingencySet& pair,
                                                      const UnitIndices& units) {
  select_units(pair, units);
  table_.compute_unamended_entry(pair, entry_);
  return search_.find_overload(Outage(table_.get_outages(), pair, false), entry_.shed);
}

std::optional<std::uint32_t> PairUnitPlanner::choose_unit(const ContingencySet& pair,
                                                          const Loading& overload) {
  const Outage outage(table_.get_outages(), pair, false);
  const Outage::Sensitivity sensitivity = outage.make_sensitivity(overload);
  const double excess_mw = sensitivity.get_excess_mw(entry_.shed.effect);
  const UnitIndices& tripped = outage.get_units();
  const double free_mw =
      std::min((trips_.get_limits().cap_kw - double(trips_.sum_max_output_kw(tripped))) / 1000,
               trips_.get_limits().max_single_mw - trips_.sum_output_mw(tripped));
  std::optional<std::uint32_t> best;
  double min_price = HUGE_VAL;
  double max_relief = 0;
  for (std::uint32_t index = 0; index < trips_.get_units().size(); ++index) {
    const AvailableUnit& unit = trips_.get_units()[index];
    const double relief = -sensitivity.get_relief(unit.bus);
    if (relief < table_.get_order().min_relief || unit.max_output_kw > 1000 * free_mw ||
        std::ranges::binary_search(tripped, index)) {
      continue;
    }
    max_relief = std::max(max_relief, relief);
    if (const double price = unit.cost / std::min(excess_mw, relief * unit.output_mw);
        price < min_price) {
      min_price = price;
      best = index;
    }
  }
  const double overload_mw =
      (overload.fraction - 1) * table_.get_outages().get_monitored(overload).limit_mw;
  return max_relief * free_mw < overload_mw ? std::nullopt : best;
}

bool PairUnitPlanner::is_within_bounds(const ContingencySet& pair, const CaseEntry& entry) const {
  const UnitIndices tripped = trips_.list_tripped(pair);
  // A breaker or a substation that fails leaves its units connected, and the feeders open.
  return trips_.fits_single(tripped) &&
         table_.get_order().compute_load_mw(entry.shed.members) <=
             limits_.compute_max_shed_mw(pair, trips_.compute_max_substation_mw(tripped)) &&
         balance_.is_secure(pair, table_.get_order().available_mw);
}

bool PairUnitPlanner::finish_pair(const ContingencySet& pair, const UnitIndices& units,
                                  bool is_secure) {
  if (is_secure) {
    pairs_[pair] = trips_.list_ids(units);
    table_.remove_amendment(pair);
  } else {
    select_units(pair, {});
  }
  return is_secure;
}

// A pair's entry and flows do not depend on the units of any other pair.
void PairUnitPlanner::restore_pairs(std::span<const ContingencySet> insecure_cases,
                                    const PairUnitSets& kept_pairs, std::size_t thread_count) {
  std::vector<std::pair<ContingencySet, UnitIndices>> selections;
  for (const ContingencySet& pair : insecure_cases) {
    const auto kept = kept_pairs.find(pair);
    if (auto units = kept != kept_pairs.end() ? trips_.find_indices(kept->second) : std::nullopt;
        units && can_have_units(pair)) {
      select_units(pair, *units);
      selections.emplace_back(pair, std::move(*units));
    }
  }
  std::vector<std::uint8_t> is_secure(selections.size());
  run_parallel_for(selections.size(), thread_count,
                   [&, entry = entry_, search = search_](std::size_t index) mutable {
                     const ContingencySet& pair = selections[index].first;
                     table_.compute_unamended_entry(pair, entry);
                     is_secure[index] =
                         !search.find_overload(Outage(table_.get_outages(), pair, false),
                                               entry.shed) &&
                                 is_within_bounds(pair, entry)
                             ? 1
                             : 0;
                   });
  for (std::size_t index = 0; index < selections.size(); ++index) {
    finish_pair(selections[index].first, selections[index].second, is_secure[index] != 0);
  }
}

bool PairUnitPlanner::search_units(const ContingencySet& pair) {
  if (!can_have_units(pair)) {
    return false;
  }
  UnitIndices units;
  std::optional<Loading> overload = find_overload(pair, units);
  const ShedOrder& order = table_.get_order();
  const double max_load_mw =
      order.compute_load_mw(entry_.shed.members) +
      limits_.relief_bound.compute_max_mw(
          {pair.begin(), pair.end()},
          Outage(table_.get_outages(), pair, false).compute_max_overload_mw(entry_.shed.effect));
  while (overload && units.size() < max_added_unit_count) {
    const std::optional<std::uint32_t> unit = choose_unit(pair, *overload);
    if (!unit) {
      break;
    }
    units.insert(std::ranges::upper_bound(units, *unit), *unit);
    overload = find_overload(pair, units);
  }
  if (overload || units.empty()) {
    return finish_pair(pair, units, false);
  }
  // A large unit that was added last can replace smaller ones.
  UnitIndices by_cost = units;
  std::ranges::stable_sort(by_cost, std::greater{},
                           [&](std::uint32_t index) { return trips_.get_units()[index].cost; });
  for (const std::uint32_t unit : by_cost) {
    UnitIndices others = units;
    std::erase(others, unit);
    if (!others.empty() && !find_overload(pair, others)) {
      units = std::move(others);
    }
  }
  return finish_pair(pair, units,
                     !find_overload(pair, units) && is_within_bounds(pair, entry_) &&
                         order.compute_load_mw(entry_.shed.members) <= max_load_mw);
}

void PairUnitPlanner::arm_pairs(std::span<const ContingencySet> insecure_cases,
                                const ComputeOptions& options, const KeptSingles& kept) {
  const PairUnitSets& kept_pairs = get_kept_pair_units(options);
  restore_pairs(insecure_cases, kept_pairs, options.thread_count);
  if (!searches_pair_units(options)) {
    return;
  }
  for (const ContingencySet& pair : insecure_cases) {
    if (pair.size() != 2 || pairs_.contains(pair)) {
      continue;
    }
    // A pair that the previous search could not secure waits for its turn.
    const bool has_failed =
        !kept_pairs.contains(pair) && options.kept_triples != nullptr && kept.is_steady &&
        std::ranges::binary_search(kept.plan->insecure_pairs, pair) &&
        !is_review_due(kept.snapshot_time, table_.get_singles().size(), pair[0] + pair[1]);
    if (!has_failed && !options.overdue_token.stop_requested()) {
      search_units(pair);
    }
  }
}

void PairUnitPlanner::update_alarms(std::span<const ContingencyId> participants,
                                    bool verifies_triples,
                                    std::vector<ContingencySet>& insecure_cases) const {
  std::erase_if(insecure_cases,
                [&](const ContingencySet& set) { return set.size() == 2 && pairs_.contains(set); });
  std::vector<bool> is_alarmed_third(table_.get_singles().size(), verifies_triples);
  for (const ContingencySet& pair : std::views::keys(pairs_)) {
    is_alarmed_third[pair[0]] = is_alarmed_third[pair[1]] = true;
  }
  for (const ContingencyId id : participants) {
    if (!is_alarmed_third[id] && table_.get_max_loss(id) == 0 && limits_.losses_mw[id] == 0) {
      continue;
    }
    for (const ContingencySet& pair : std::views::keys(pairs_)) {
      if (id != pair[0] && id != pair[1]) {
        insecure_cases.push_back({pair[0], pair[1], id});
      }
    }
  }
}

bool PairUnitPlanner::remove_units(const ContingencySet& contingencies) {
  return contingencies.size() > 1 &&
         std::ranges::any_of(list_pairs(contingencies), [&](const ContingencySet& pair) {
           const bool has_units = pairs_.erase(pair) > 0;
           if (has_units) {
             select_units(pair, {});
           }
           return has_units;
         });
}

}  // namespace ras
