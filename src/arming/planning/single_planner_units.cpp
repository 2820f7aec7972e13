// The part of SinglePlanner that plans an entry with units, and compares the candidates.

#include <map>

#include "arming/planning/single_planner.hpp"
#include "base/parallel_for.hpp"
#include "base/sort_unique.hpp"
#include "scheme/table/unit_rule.hpp"

namespace ras {
namespace {

/// Every line spends the same headroom, so a combination repays it in customer load. Weighed in
/// journal/unit-trips.md.
constexpr double single_headroom_share = 0.5;
/// Each sheds more to make up for the substation with the most load, and can find another one.
constexpr int max_silent_attempt_count = 4;
/// The kept units may cost this much more than other ones.
constexpr double max_kept_unit_cost_ratio = 1.05;
/// Each takes about 10 ms on a national grid. Any others wait for the search in the background.
constexpr std::size_t max_rearmed_line_count = 64;

}  // namespace

bool SinglePlanner::can_trip_units(ContingencyId id) const {
  return unit_trips_ != nullptr && model_.contingencies[id].kind == ContingencyKind::line &&
         !limits_.radial_lines.is_radial(id) &&
         table_.get_common().contingencies[id].state != ContingencyState::out_of_service &&
         balance_.get_loss_mw(id) == 0 && !Outage(table_.get_outages(), {id}).splits_grid();
}

double SinglePlanner::get_single_headroom_mw() const {
  return table_.get_order().unit_mw *
         std::floor(single_headroom_share * table_.get_common().balance_headroom);
}

Shed SinglePlanner::make_initial_shed(ContingencyId id) const {
  const OutageModel& outages = table_.get_outages();
  Shed shed(outages, table_.get_order());
  shed.add_feeders(outages, table_.get_order(), goals_[id].credited_ranks);
  return shed;
}

void SinglePlanner::select_units(ContingencyId id, const UnitIndices& units) {
  unit_trips_->set_selection(id, units);
  // A breaker or a substation that fails leaves its units connected, and the feeders open.
  goals_[id].max_shed_mw =
      limits_.compute_max_shed_mw({id}, unit_trips_->compute_max_substation_mw(units));
  apply_ac_corrections(id, unit_trips_->list_ids(units));
  apply_kept_single(id, unit_trips_->list_ids(units));
}

double SinglePlanner::compute_silent_excess_mw(ContingencyId id, const SingleEntry& entry) const {
  const ShedOrder& order = table_.get_order();
  std::map<SubstationId, double> net_sheds_mw;
  double deficit_mw = 0;
  for (const Rank rank : entry.shed.members.list_ranks()) {
    net_sheds_mw[model_.buses[order.feeders[rank].bus].substation] += order.feeders[rank].load_mw;
    deficit_mw -= order.feeders[rank].load_mw;
  }
  for (const std::uint32_t index : unit_trips_->get_selection(id)) {
    const AvailableUnit& unit = unit_trips_->get_units()[index];
    net_sheds_mw[unit.substation] -= unit.output_mw;
    deficit_mw += unit.loss_mw;
  }
  double max_missing_mw = 0;
  for (const auto& [substation, shed_mw] : net_sheds_mw) {
    max_missing_mw = std::max(max_missing_mw, shed_mw);
  }
  return deficit_mw + max_missing_mw - max_silent_deficit_mw_;
}

std::optional<SingleEntry> SinglePlanner::compute_unit_entry(ContingencyId id) {
  const ShedOrder& order = table_.get_order();
  const std::uint64_t loss = sum_unit_losses(table_.get_common(), unit_trips_->get_selection(id));
  double& deficit_mw = goals_[id].deficit_mw;
  deficit_mw = order.unit_mw * double(loss) - get_single_headroom_mw();
  for (int attempt = 0; attempt < max_silent_attempt_count; ++attempt) {
    SingleEntry entry = compute_bounded_entry(id);
    const double load_mw = order.compute_load_mw(entry.shed.members);
    if (load_mw < deficit_mw - ShedPlan::max_shortfall_mw || load_mw > goals_[id].max_shed_mw ||
        (load_mw > limits_.relief_bound.get_min_mw() &&
         load_mw - order.compute_load_mw(goals_[id].credited_ranks) >
             compute_relief_bound_mw(id))) {
      break;
    }
    const double excess_mw = compute_silent_excess_mw(id, entry);
    if (excess_mw <= 0) {
      return entry;
    }
    deficit_mw = load_mw + excess_mw;
  }
  return std::nullopt;
}

SinglePlanner::UnitPlan SinglePlanner::plan_with_units(ContingencyId id, const UnitIndices& units) {
  const ShedOrder& order = table_.get_order();
  select_units(id, units);
  goals_[id].deficit_mw = 0;
  std::optional<SingleEntry> entry;
  if (unit_trips_->fits_single(units)) {
    entry = units.empty() ? compute_bounded_entry(id) : compute_unit_entry(id);
  }
  if (!entry || !entry->is_secure) {
    return {entry.value_or(SingleEntry{Shed(table_.get_outages(), order)}), HUGE_VAL};
  }
  double cost = unit_trips_->sum_values(units, &AvailableUnit::cost);
  for (const Rank rank : entry->shed.members.list_ranks()) {
    cost += rank_costs_[rank] * order.feeders[rank].load_mw;
  }
  return {std::move(*entry), cost + unit_trips_->compute_cap_penalty(units)};
}

// The trims of the table with no units come first. They decide which singles must stay secure.
void SinglePlanner::arm_units(const UnitCandidates& candidates, std::size_t thread_count,
                              std::uint64_t max_work_count) {
  if (kept_.plan == nullptr) {
    ExcessProof proof{max_work_count};
    reduce_singles(thread_count, proof);
  }
  candidates_.resize(goals_.size());
  for (ContingencyId id = 0; id < goals_.size(); ++id) {
    const SingleEntry& single = table_.get_singles()[id];
    const KeptSingle* const kept = find_kept_single(id);
    baselines_.push_back(
        kept != nullptr && kept->baseline && (kept_.is_steady || !kept->units.empty())
            ? *kept->baseline
            : UnitBaseline{single.is_secure, single.relief_mw, goals_[id].max_relief_mw});
    if (id < candidates.size() && can_trip_units(id)) {
      // A set that becomes available again is then a change of the candidates.
      std::ranges::copy_if(
          candidates[id], std::back_inserter(candidates_[id]), [&](const UnitSet& units) {
            return std::ranges::any_of(
                units, [&](UnitId unit) { return unit_trips_->find_indices({unit}).has_value(); });
          });
    }
  }
  run_parallel_for(goals_.size(), thread_count, [&](ContingencyId id) {
    if (needs_comparison(id)) {
      goals_[id].max_relief_mw = HUGE_VAL;
      compare_candidates(id);
      plan_single(id);
    }
  });
}

void SinglePlanner::rearm_failed_lines(const SearchUnits& search_units, std::size_t thread_count) {
  std::vector<ContingencyId> lines;
  for (ContingencyId id = 0; id < goals_.size() && lines.size() < max_rearmed_line_count; ++id) {
    if (const KeptSingle* const kept = find_kept_single(id); kept != nullptr && kept->is_secure &&
                                                             !table_.get_singles()[id].is_secure &&
                                                             can_trip_units(id)) {
      lines.push_back(id);
    }
  }
  run_parallel_for(lines.size(), thread_count, [&](std::size_t index) {
    const ContingencyId id = lines[index];
    goals_[id].max_relief_mw = HUGE_VAL;
    append(candidates_[id], search_units(id));
    select_units(id, {});
    compare_candidates(id);
    plan_single(id);
  });
}

void SinglePlanner::compare_candidates(ContingencyId id) {
  if (candidates_[id].empty()) {
    return;
  }
  const auto compute_cost = [&](const UnitSet& units, const UnitIndices& indices) {
    if (corrections_ != nullptr && corrections_->has_failed(id, units)) {
      return HUGE_VAL;
    }
    const KeptSingle* const kept = find_kept_single(id);
    const bool is_kept = kept != nullptr && kept->units == units;
    return plan_with_units(id, indices).cost / (is_kept ? max_kept_unit_cost_ratio : 1);
  };
  // Other units may look cheaper only because the AC check has not corrected them. So only that
  // check tries them: its own tables have no checked units.
  if (const auto checked =
          corrections_ != nullptr ? corrections_->find_checked_units(id) : std::nullopt) {
    const std::optional<UnitIndices> indices = unit_trips_->find_indices(*checked);
    if (indices && std::isfinite(compute_cost(*checked, *indices))) {
      return;
    }
  }
  UnitIndices best;
  double best_cost = compute_cost({}, {});
  const auto try_units = [&](const UnitSet& units) {
    const std::optional<UnitIndices> indices = unit_trips_->find_indices(units);
    if (!indices || unit_trips_->sum_values(*indices, &AvailableUnit::cost) >=
                        max_kept_unit_cost_ratio * best_cost) {
      return;
    }
    if (const double cost = compute_cost(units, *indices); cost < best_cost) {
      best_cost = cost;
      best = *indices;
    }
  };
  std::ranges::for_each(candidates_[id], try_units);
  // The cheapest sets only just suffice, so a little more flow can leave all of them short.
  UnitSet merged;
  for (auto set = candidates_[id].begin(); set != candidates_[id].end() && std::isinf(best_cost);
       ++set) {
    const std::size_t previous_count = merged.size();
    std::ranges::copy_if(*set, std::back_inserter(merged), [&](UnitId unit) {
      return unit_trips_->find_indices({unit}).has_value();
    });
    sort_unique(merged);
    if (merged.size() > previous_count && merged != *set) {
      try_units(merged);
    }
  }
  select_units(id, best);
}

// Units balance the load that is shed with them, so another candidate can leave less surplus.
bool SinglePlanner::replace_units(const ContingencySet& contingencies) {
  if (baselines_.empty()) {
    return false;
  }
  const ShedOrder& order = table_.get_order();
  std::optional<std::pair<ContingencyId, UnitIndices>> best;
  double min_price = HUGE_VAL;
  for (const ContingencyId id : contingencies) {
    if (candidates_[id].empty() || !table_.get_singles()[id].is_secure) {
      continue;
    }
    const auto compute_surplus_mw = [&](const UnitPlan& plan) {
      return order.compute_load_mw(plan.entry.shed.members) -
             limits_.compute_unit_allowance_mw({id});
    };
    const UnitIndices present = unit_trips_->get_selection(id);
    const UnitPlan present_plan = plan_with_units(id, present);
    const double surplus_mw = compute_surplus_mw(present_plan);
    for (const UnitSet& units : candidates_[id]) {
      const std::optional<UnitIndices> indices = unit_trips_->find_indices(units);
      if (!indices || (corrections_ != nullptr && corrections_->has_failed(id, units))) {
        continue;
      }
      const UnitPlan plan = plan_with_units(id, *indices);
      const double saving_mw = surplus_mw - compute_surplus_mw(plan);
      const double price = (plan.cost - present_plan.cost) / saving_mw;
      if (saving_mw > order.unit_mw && std::isfinite(price) && price < min_price) {
        min_price = price;
        best = {id, *indices};
      }
    }
    select_units(id, present);
  }
  if (best) {
    select_units(best->first, best->second);
    plan_single(best->first);
  }
  return best.has_value();
}

// Registering units must not cost a single the security that feeders alone gave it. So the relief
// that the other singles have gained goes first, and then the units.
bool SinglePlanner::revert_to_baseline(const ContingencySet& contingencies, double excess_mw) {
  if (baselines_.empty()) {
    return false;
  }
  const auto get_gained_mw = [&](ContingencyId id) {
    const bool has_units = !unit_trips_->get_selection(id).empty();
    return baselines_[id].is_secure
               ? 0
               : table_.get_singles()[id].relief_mw - (has_units ? 0 : baselines_[id].relief_mw);
  };
  const auto get_output_mw = [&](ContingencyId id) {
    return unit_trips_->sum_output_mw(unit_trips_->get_selection(id));
  };
  const auto get_gain_order = [&](ContingencyId id) {
    const bool has_gained = get_gained_mw(id) > table_.get_order().unit_mw;
    return std::tuple(has_gained, !table_.get_singles()[id].is_secure, get_gained_mw(id));
  };
  ContingencyId id = std::ranges::max(contingencies, {}, get_gain_order);
  if (const double gained_mw = get_gained_mw(id); gained_mw > table_.get_order().unit_mw) {
    goals_[id].max_relief_mw = table_.get_singles()[id].relief_mw -
                               std::clamp(excess_mw, min_trim_share * gained_mw, gained_mw);
    plan_single(id);
    return true;
  }
  id = std::ranges::max(contingencies, {}, [&](ContingencyId member) {
    return std::tuple(
        get_output_mw(member) > 0, !baselines_[member].is_secure,
        table_.get_order().compute_load_mw(table_.get_singles()[member].shed.members));
  });
  if (get_output_mw(id) == 0) {
    return false;
  }
  candidates_[id] = {};
  select_units(id, {});
  goals_[id].max_relief_mw = baselines_[id].max_relief_mw;
  plan_single(id);
  return true;
}

}  // namespace ras
