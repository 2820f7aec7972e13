#include "arming/units/unit_search.hpp"

#include <ranges>

#include "arming/units/local_search.hpp"

namespace ras {
namespace {

/// The cheapest sets of each pass get a full plan, with whole feeders, until enough are secure.
constexpr std::size_t max_planned_set_count = 24;
constexpr std::size_t secure_set_count = 4;
/// A later table compares these sets, of up to this multiple of the cost of feeders alone.
constexpr std::size_t cheapest_set_count = 3;
constexpr std::size_t alternative_set_count = 2;
constexpr double max_candidate_cost_ratio = 1.2;
/// With the earlier sets that are retained.
constexpr std::size_t max_candidate_count = 8;

/// The sets with the lowest values, of which at most count are returned.
std::vector<UnitIndices> select_cheapest_sets(const std::map<UnitIndices, double>& costs,
                                              std::size_t count, double max_cost) {
  std::vector<UnitIndices> sets;
  for (const auto& [set, cost] : costs) {
    if (cost < max_cost && !set.empty()) {
      sets.push_back(set);
    }
  }
  std::ranges::stable_sort(sets, {}, [&](const UnitIndices& set) { return costs.at(set); });
  sets.resize(std::min(sets.size(), count));
  return sets;
}

struct PassOptions {
  /// A dive takes most of a pass. Without this, one follows only if no set is secure yet.
  bool forces_dive = false;
  /// See UnitProblem.
  bool counts_incidental_relief = false;
  /// A set's output is at most the cap over this.
  std::uint32_t cap_divisor = 1;
  std::optional<std::uint32_t> excluded_unit;
  /// Ends the pass at the first secure set.
  bool plans_one_set = false;
};

/// The passes for one line, and the costs of the sets that have had a full plan.
class LineSearch {
 public:
  LineSearch(SinglePlanner& planner, const DraftTable& table, const ShedLimits& limits,
             ContingencyId id)
      : planner_(planner),
        table_(table),
        limits_(limits),
        id_(id),
        max_cost_(max_candidate_cost_ratio * plan_set({})) {}

  double plan_set(const UnitIndices& set) {
    if (!costs_.contains(set)) {
      costs_[set] = planner_.plan_with_units(id_, set).cost;
    }
    return costs_[set];
  }

  /// Where no set reaches the targets cheaply, the planner gives up the room above them. It can
  /// then use some incidental relief, but not all that the program finds.
  void run_passes() {
    const FlowVector limits = last_resort_target * table_.get_outages().get_limits();
    run_pass(table_.get_outages().get_targets(), {.forces_dive = true});
    run_pass(limits, {});
    run_pass(limits, {.counts_incidental_relief = true});
    // The programs know no penalty for a large share of the cap, so these passes bound that share.
    for (const std::uint32_t divisor : {2, 3}) {
      const std::vector<UnitIndices> best = select_cheapest_sets(costs_, 1, max_cost_);
      if (!best.empty() &&
          divisor * get_trips().sum_max_output_kw(best[0]) > get_trips().get_limits().cap_kw) {
        run_pass(table_.get_outages().get_targets(), {.forces_dive = true, .cap_divisor = divisor});
        run_pass(limits, {.cap_divisor = divisor});
      }
    }
  }

  /// The cheapest set of the first pass that secures the line, if any does.
  std::vector<UnitIndices> find_first_set() {
    const FlowVector limits = last_resort_target * table_.get_outages().get_limits();
    run_pass(table_.get_outages().get_targets(), {.plans_one_set = true});
    if (select_cheapest_sets(costs_, 1, max_cost_).empty()) {
      run_pass(limits, {.counts_incidental_relief = true, .plans_one_set = true});
    }
    return select_cheapest_sets(costs_, 1, max_cost_);
  }

  /// The cheapest sets are much alike. So the best one without each of the largest units follows,
  /// for when that unit is unavailable or fails the AC check.
  std::vector<UnitIndices> select_candidates() {
    std::vector<UnitIndices> sets = select_cheapest_sets(costs_, cheapest_set_count, max_cost_);
    UnitIndices largest = sets.empty() ? UnitIndices{} : sets.front();
    std::ranges::stable_sort(largest, std::greater{}, [&](std::uint32_t unit) {
      return get_trips().get_units()[unit].output_mw;
    });
    for (const std::uint32_t unit : largest | std::views::take(alternative_set_count)) {
      const auto has_unit = [&](const UnitIndices& set) {
        return std::ranges::binary_search(set, unit);
      };
      if (std::ranges::all_of(sets, has_unit)) {
        run_pass(table_.get_outages().get_targets(), {.excluded_unit = unit});
        const std::vector<UnitIndices> all = select_cheapest_sets(costs_, SIZE_MAX, max_cost_);
        if (const auto found = std::ranges::find_if_not(all, has_unit); found != all.end()) {
          sets.push_back(*found);
        }
      }
    }
    return sets;
  }

 private:
  const UnitTrips& get_trips() const { return *table_.get_outages().get_unit_trips(); }

  void run_pass(const FlowVector& targets, const PassOptions& options) {
    UnitProblem problem{id_,
                        planner_.make_initial_shed(id_),
                        targets,
                        planner_.get_single_headroom_mw(),
                        planner_.compute_relief_bound_mw(id_),
                        get_trips().get_limits().cap_kw / options.cap_divisor,
                        options.counts_incidental_relief};
    LocalSearch search({table_.get_outages(), table_.get_order(), limits_, std::move(problem)},
                       get_trips(), table_.get_order().get_mean_load_mw() / 4,
                       options.excluded_unit);
    search.evaluate_set({});
    std::vector<UnitIndices> best = select_cheapest_sets(costs_, 1, HUGE_VAL);
    bool needs_dive = options.forces_dive || best.empty();
    if (!best.empty()) {
      std::erase(best[0], options.excluded_unit);
      search.evaluate_set(best[0]);
    }
    if (options.excluded_unit) {
      search.improve_best_set();
      needs_dive = select_cheapest_sets(search.get_costs(), 1, max_cost_).empty();
    }
    if (needs_dive) {
      search.dive();
    }
    search.improve_best_set();
    std::size_t secure_count = 0;
    for (const UnitIndices& set :
         select_cheapest_sets(search.get_costs(), max_planned_set_count, max_cost_)) {
      if (std::isfinite(plan_set(set)) &&
          (options.plans_one_set || ++secure_count == secure_set_count)) {
        return;
      }
    }
  }

  SinglePlanner& planner_;
  const DraftTable& table_;
  const ShedLimits& limits_;
  ContingencyId id_;
  std::map<UnitIndices, double> costs_;
  double max_cost_;
};

std::vector<UnitSet> search_present_sets(SinglePlanner& planner, const DraftTable& table,
                                         const ShedLimits& limits, ContingencyId id,
                                         std::span<const UnitSet> previous_sets) {
  if (!planner.can_trip_units(id)) {
    return {};
  }
  const UnitTrips& trips = *table.get_outages().get_unit_trips();
  LineSearch search(planner, table, limits, id);
  if (search.plan_set({}) == 0) {
    return {};
  }
  for (const UnitSet& units : previous_sets) {
    if (const std::optional<UnitIndices> set = trips.find_indices(units)) {
      search.plan_set(*set);
    }
  }
  search.run_passes();
  std::vector<UnitSet> candidates;
  for (const UnitIndices& set : search.select_candidates()) {
    candidates.push_back(trips.list_ids(set));
  }
  return candidates;
}

}  // namespace

std::vector<UnitSet> search_first_unit_set(SinglePlanner& planner, const DraftTable& table,
                                           const ShedLimits& limits, ContingencyId id) {
  std::vector<UnitSet> sets;
  for (const UnitIndices& set : LineSearch(planner, table, limits, id).find_first_set()) {
    sets.push_back(table.get_outages().get_unit_trips()->list_ids(set));
  }
  return sets;
}

// A search often starts just after an event, when a line is open, or a unit is tripped or not
// measured. Its result serves the tables after their return too.
std::vector<UnitSet> search_unit_sets(SinglePlanner& planner, const DraftTable& table,
                                      const ShedLimits& limits, ContingencyId id,
                                      std::span<const UnitSet> previous_sets) {
  std::vector<UnitSet> sets = search_present_sets(planner, table, limits, id, previous_sets);
  const bool has_new_sets = !sets.empty();
  const UnitTrips* const trips = table.get_outages().get_unit_trips();
  for (const UnitSet& units : previous_sets) {
    if (sets.size() < max_candidate_count && (!has_new_sets || !trips->find_indices(units))) {
      sets.push_back(units);
    }
  }
  return sets;
}

}  // namespace ras
