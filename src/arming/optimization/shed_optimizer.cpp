// The linear program has one variable for each bus. Its rows are generated: solve, run the power
// flow, add the worst overload, and repeat. The optimum has at most one partly shed bus for each
// row, and those are then rounded to whole feeders.
//
// A deficit has a program of its own, which places exactly that load where it helps most. The
// program for the rest has no coefficient for relief below the minimum, so it never takes a feeder
// for that. Such incidental relief, from the feeders that it does take, lowers the requirement.

#include "arming/optimization/shed_optimizer.hpp"

#include <numeric>

#include "arming/optimization/covering_lp.hpp"
#include "arming/optimization/overload_search.hpp"
#include "base/sort_unique.hpp"
#include "base/vectorized.hpp"

namespace ras {
namespace {

constexpr double rounding_tolerance_mw = 1e-3;
constexpr float target_tolerance = 1e-4F;
/// Rounding can load a branch that the optimum had at its target; each round starts from the last.
constexpr int max_round_count = 4;
/// Up to this size, rounding matters enough to try a cheaper feeder in place of each one.
constexpr std::size_t max_exchange_count = 12;
constexpr int credit_step_count = 2;
/// The rows on the total load outweigh those of all branches together.
constexpr double total_row_weight = 2 * CoveringLp::max_row_count;

/// A set of zones for a loop over all buses.
class ZoneFlags {
 public:
  explicit ZoneFlags(const std::set<ZoneId>& zones)
      : flags_(zones.empty() ? 0 : *zones.rbegin() + 1) {
    std::ranges::for_each(zones, [&](ZoneId zone) { flags_[zone] = 1; });
  }

  bool contains(ZoneId zone) const { return zone < flags_.size() && flags_[zone] != 0; }

 private:
  std::vector<std::uint8_t> flags_;
};

class ShedProblem {
 public:
  ShedProblem(const OutageModel& outages, const ShedOrder& order, const Shed& shed,
              const ShedGoal& goal)
      : outages_(outages),
        order_(order),
        shed_(shed),
        goal_(goal),
        targets_(goal.targets != nullptr ? *goal.targets : outages.get_targets()),
        groups_(select_groups()),
        buses_(list_buses()),
        free_mw_(compute_free_loads()),
        program_(get_costs(), free_mw_, goal.max_cost),
        taken_(shed.members) {}

  bool is_for_balance() const { return goal_.deficit_mw > 0; }

  void solve(const Outage& outage, OverloadSearch& search) {
    const FlowVector thresholds = targets_.array() + target_tolerance;
    std::vector<Loading> loadings;
    if (is_for_balance()) {
      add_row({Eigen::VectorXd::Ones(free_mw_.size()), get_max_total_mw()}, total_row_weight);
    }
    std::ranges::for_each(goal_.requirements, [&](const auto& item) { add_requirement(item); });
    FlowVector effect = shed_.effect;
    // The solution that effect includes.
    SparseValues applied_mw(free_mw_.size());
    while (has_free_row() && !is_abandoned()) {
      std::vector<BusInjection> changes;
      SparseValues values_mw = program_.list_nonzero_values();
      const SparseValues changes_mw = values_mw - applied_mw;
      for (SparseValues::InnerIterator change(changes_mw); change; ++change) {
        if (change.value() != 0) {
          changes.push_back({buses_[change.index()], change.value()});
        }
      }
      outages_.get_sensitivities().add_effect(changes, effect);
      applied_mw.swap(values_mw);
      const auto loading = search.find_excess(outage, shed_.members, effect, thresholds, loadings);
      if (!loading) {
        return;
      }
      loadings.push_back(*loading);
      const Outage::Sensitivity sensitivity = outage.make_sensitivity(*loading);
      const MonitoredBranch& monitored = outages_.get_monitored(*loading);
      const double extra_margin_mw =
          (monitored.target - targets_[loading->row]) * monitored.limit_mw;
      add_row({sensitivity.compute_reliefs(buses_),
               sensitivity.get_excess_mw(shed_.effect) + extra_margin_mw, loading});
    }
  }

  bool is_abandoned() const {
    return !goal_.accepts_shortfall && !is_for_balance() &&
           program_.get_total_shortfall() > ShedPlan::max_shortfall_mw;
  }

  void describe_optimum(ShedPlan& plan) const {
    plan.optimum_mw += program_.list_nonzero_values().sum();
    plan.shortfall_mw = program_.get_total_shortfall();
    for (const Row& row : rows_) {
      if (row.loading && program_.is_binding(row.index)) {
        const MonitoredBranch& monitored = outages_.get_monitored(*row.loading);
        plan.binding_branches.push_back(monitored.branch);
        const double gap_mw = is_for_balance() ? 0 : (1 - monitored.target) * monitored.limit_mw;
        plan.gap_cost_mw += program_.get_price(row.index) * gap_mw;
      }
    }
  }

  /// Takes the feeders that fit within the optimum. The gap that is left is closed by the cheapest
  /// single feeder, or else by the rest of the partly shed buses.
  std::vector<Rank> round_to_feeders() {
    const SparseValues values_mw = program_.list_nonzero_values();
    for (Row& row : rows_) {
      row.requirement_mw = std::min(row.requirement_mw, values_mw.dot(row.relief));
    }
    std::vector<Candidate> spares;
    std::set<ZoneId> zones;
    for (SparseValues::InnerIterator value(values_mw); value; ++value) {
      if (value.value() > rounding_tolerance_mw) {
        zones.insert(groups_[value.index()]->zone);
        split_group(value.index(), spares);
      }
    }
    const ZoneFlags is_used(zones);
    for (Eigen::Index group = 0; group < free_mw_.size(); ++group) {
      if (is_used.contains(groups_[group]->zone)) {
        closing_groups_.push_back(group);
      }
    }
    std::ranges::stable_partition(spares, [&](const Candidate& item) { return is_harmless(item); });
    for (const Candidate& spare : spares) {
      if (!is_gap_closed() && !taken_.contains(spare.rank)) {
        add_feeder(find_closing_feeder().value_or(spare));
      }
    }
    const double max_mw = is_for_balance() ? goal_.max_added_mw : get_max_total_mw();
    if (chosen_.size() <= max_exchange_count && is_gap_closed()) {
      exchange_feeders();
      if (chosen_mw_ > max_mw && !goal_.accepts_shortfall) {
        replace_feeders(max_mw);
      }
    }
    // The feeders that close the gap are the last ones.
    while (chosen_mw_ > max_mw && !chosen_.empty()) {
      remove_feeder(chosen_.back());
    }
    std::vector<Rank> ranks;
    std::ranges::transform(chosen_, std::back_inserter(ranks), &Candidate::rank);
    return ranks;
  }

 private:
  struct Row {
    /// By bus group, for each MW.
    Eigen::VectorXd relief;
    double requirement_mw = 0;
    /// Present for a branch.
    std::optional<Loading> loading;
    /// In the program.
    Eigen::Index index = 0;
    /// By bus group: the relief that is too small to count, and what the solution has of it.
    Eigen::VectorXd incidental_relief;
    double credit_mw = 0;
  };

  struct Candidate {
    Eigen::Index group = 0;
    Rank rank = 0;
  };

  Eigen::VectorXd get_costs() const {
    return Eigen::VectorXd::NullaryExpr(free_mw_.size(), [&](Eigen::Index group) {
      return groups_[group]->cost + goal_.nesting_weight * groups_[group]->position;
    });
  }

  std::vector<const BusGroup*> select_groups() const {
    std::vector<const BusGroup*> groups(order_.groups.size());
    std::iota(groups.begin(), groups.end(), order_.groups.data());
    if (!goal_.zones.empty()) {
      const ZoneFlags is_selected(goal_.zones);
      std::erase_if(groups,
                    [&](const BusGroup* group) { return !is_selected.contains(group->zone); });
    }
    return groups;
  }

  std::vector<BusIndex> list_buses() const {
    std::vector<BusIndex> buses(groups_.size());
    std::ranges::transform(groups_, buses.begin(), &BusGroup::bus);
    return buses;
  }

  Eigen::VectorXd compute_free_loads() const {
    Eigen::VectorXd loads_mw = Eigen::VectorXd::NullaryExpr(
        std::ssize(groups_), [&](Eigen::Index group) { return groups_[group]->load_mw; });
    const BusGroup* previous = nullptr;
    for (const Rank member : shed_.members.list_ranks()) {
      if (order_.feeders[member].is_credited || &order_.get_group(member) == previous) {
        continue;
      }
      previous = &order_.get_group(member);
      if (const auto group = std::ranges::lower_bound(groups_, previous);
          group != groups_.end() && *group == previous) {
        double& load_mw = loads_mw[group - groups_.begin()] = 0;
        for (const Rank rank : previous->ranks) {
          load_mw += shed_.members.contains(rank) ? 0 : order_.feeders[rank].load_mw;
        }
      }
    }
    return loads_mw;
  }

  double get_max_total_mw() const {
    return std::max(0.0, std::min(goal_.max_added_mw,
                                  is_for_balance() ? goal_.deficit_mw : goal_.max_relief_mw));
  }

  /// One step of a fixed-point iteration. The next round makes up for what it overestimates.
  void credit_incidental_relief() {
    const SparseValues values_mw = program_.list_nonzero_values();
    for (Row& row : rows_) {
      const double change_mw = values_mw.dot(row.incidental_relief) - row.credit_mw;
      row.credit_mw += change_mw;
      row.requirement_mw -= change_mw;
      program_.lower_requirement(row.index, change_mw);
    }
    program_.solve();
  }

  /// One row is kept for the bound on the total.
  bool has_free_row() const { return std::ssize(rows_) + 1 < CoveringLp::max_row_count; }

  void add_requirement(const ShedRequirement& requirement) {
    double required_mw = requirement.required_mw;
    for (const Rank rank : shed_.members.list_ranks()) {
      required_mw -=
          requirement.bus_relief[order_.feeders[rank].bus] * order_.feeders[rank].load_mw;
    }
    const auto get_relief = [&](Eigen::Index group) {
      return double{requirement.bus_relief[buses_[group]]};
    };
    if (has_free_row()) {
      add_row({Eigen::VectorXd::NullaryExpr(free_mw_.size(), get_relief), required_mw});
    }
  }

  void add_row(Row row, double weight = 1) {
    row.index = program_.get_row_count();
    const double min_relief = is_for_balance() ? 0 : order_.min_relief;
    row.incidental_relief.resize(row.relief.size());
    run_vectorized([min_relief, count = row.relief.size(), reliefs = row.relief.data(),
                    incidentals = row.incidental_relief.data()] {
#pragma omp simd
      for (Eigen::Index group = 0; group < count; ++group) {
        const double relief = reliefs[group];
        const double positive = relief > 0 ? relief : 0;
        incidentals[group] = relief < min_relief ? positive : 0;
        reliefs[group] = relief - incidentals[group];
      }
    });
    program_.add_row(row.relief, row.requirement_mw, weight);
    program_.solve();
    rows_.push_back(std::move(row));
    for (int step = 0; step < credit_step_count && rows_.size() > 1 && !is_for_balance(); ++step) {
      credit_incidental_relief();
    }
    const bool has_total_row = program_.get_row_count() > std::ssize(rows_);
    if (!has_total_row && !is_abandoned() &&
        program_.list_nonzero_values().sum() > get_max_total_mw() + rounding_tolerance_mw) {
      program_.add_row(Eigen::VectorXd::Ones(free_mw_.size()), get_max_total_mw(),
                       -total_row_weight);
      program_.solve();
    }
  }

  /// Chooses the group's feeders, largest first, while they fit within its optimum. Appends one of
  /// the others, the smallest, to spares: it exceeds what is left.
  void split_group(Eigen::Index group, std::vector<Candidate>& spares) {
    std::vector<Rank> ranks = groups_[group]->ranks;
    std::erase_if(ranks, [&](Rank rank) { return shed_.members.contains(rank); });
    std::ranges::sort(ranks, std::greater{},
                      [&](Rank rank) { return std::pair(order_.feeders[rank].load_mw, rank); });
    double remaining_mw = program_.get_values()[group];
    std::optional<Rank> spare;
    for (const Rank rank : ranks) {
      if (order_.feeders[rank].load_mw <= remaining_mw + rounding_tolerance_mw) {
        remaining_mw -= order_.feeders[rank].load_mw;
        add_feeder({group, rank});
      } else {
        spare = rank;
      }
    }
    if (spare) {
      spares.push_back({group, *spare});
    }
  }

  bool is_gap_closed() const {
    return std::ranges::all_of(
        rows_, [](const Row& row) { return row.requirement_mw <= rounding_tolerance_mw; });
  }

  /// False if the feeder would take a branch that it loads above its target.
  bool is_harmless(const Candidate& candidate) const {
    return std::ranges::all_of(rows_, [&](const Row& row) {
      const double relief_mw = row.relief[candidate.group] * order_.feeders[candidate.rank].load_mw;
      return relief_mw >= std::min(0.0, row.requirement_mw) - rounding_tolerance_mw;
    });
  }

  bool closes_gap(Eigen::Index group, double load_mw) const {
    return std::ranges::all_of(rows_, [&](const Row& row) {
      return row.relief[group] * load_mw >= row.requirement_mw - rounding_tolerance_mw;
    });
  }

  void count_relief(const Candidate& candidate, double sign) {
    chosen_mw_ += sign * order_.feeders[candidate.rank].load_mw;
    for (Row& row : rows_) {
      row.requirement_mw -=
          sign * row.relief[candidate.group] * order_.feeders[candidate.rank].load_mw;
    }
  }

  void add_feeder(const Candidate& candidate) {
    taken_.insert(candidate.rank);
    chosen_.push_back(candidate);
    count_relief(candidate, 1);
  }

  void remove_feeder(Candidate candidate) {
    taken_.erase(candidate.rank);
    chosen_.erase(std::ranges::find(chosen_, candidate.rank, &Candidate::rank));
    count_relief(candidate, -1);
  }

  /// Looks in every zone for the first feeder that can take the place of enough chosen ones to
  /// bring their load within max_mw. Changes nothing if there is none.
  void replace_feeders(double max_mw) {
    const std::vector<Candidate> original = chosen_;
    for (Eigen::Index group = 0; group < free_mw_.size(); ++group) {
      for (const Rank rank : groups_[group]->ranks) {
        if (!taken_.contains(rank) && try_replacement({group, rank}, original, max_mw)) {
          return;
        }
      }
    }
  }

  bool try_replacement(const Candidate& added, std::span<const Candidate> original, double max_mw) {
    add_feeder(added);
    for (const Candidate& candidate : original) {
      remove_feeder(candidate);
      if (!is_gap_closed()) {
        add_feeder(candidate);
      }
    }
    if (chosen_mw_ <= max_mw && is_gap_closed()) {
      return true;
    }
    while (!chosen_.empty()) {
      remove_feeder(chosen_.back());
    }
    std::ranges::for_each(original, [&](const Candidate& candidate) { add_feeder(candidate); });
    return false;
  }

  /// Lost supply is made up in strict order of priority, so unless a branch has a say, only the
  /// last zone that the shed reaches may give a feeder back.
  std::vector<Candidate> list_exchangeable_feeders() const {
    std::vector<Candidate> candidates = chosen_;
    const auto is_binding = [&](const Row& row) {
      return row.loading && program_.is_binding(row.index);
    };
    if (is_for_balance() && !chosen_.empty() && std::ranges::none_of(rows_, is_binding) &&
        chosen_mw_ <= goal_.max_added_mw) {
      const Candidate last = std::ranges::max(
          chosen_, {}, [&](const Candidate& item) { return groups_[item.group]->cost; });
      std::erase_if(candidates, [&](const Candidate& item) {
        return groups_[item.group]->zone != groups_[last.group]->zone;
      });
    }
    return candidates;
  }

  void exchange_feeders() {
    for (const Candidate& removed : list_exchangeable_feeders()) {
      remove_feeder(removed);
      if (!is_gap_closed()) {
        add_feeder(find_closing_feeder().value_or(removed));
      }
    }
  }

  std::optional<Candidate> find_closing_feeder() const {
    std::optional<Candidate> best;
    double best_cost = std::numeric_limits<double>::max();
    const Row& widest = *std::ranges::max_element(rows_, {}, &Row::requirement_mw);
    const double gap_mw = widest.requirement_mw - 2 * rounding_tolerance_mw;
    for (const Eigen::Index group : closing_groups_) {
      const BusGroup& bus = *groups_[group];
      if (const double relief = widest.relief[group];
          gap_mw > 0 &&
          (relief * best_cost < bus.cost * gap_mw || relief * free_mw_[group] < gap_mw)) {
        continue;
      }
      for (const Rank rank : bus.ranks) {
        const double load_mw = order_.feeders[rank].load_mw;
        if (bus.cost * load_mw < best_cost && !taken_.contains(rank) &&
            closes_gap(group, load_mw)) {
          best_cost = bus.cost * load_mw;
          best = Candidate{group, rank};
        }
      }
    }
    return best;
  }

  const OutageModel& outages_;
  const ShedOrder& order_;
  const Shed& shed_;
  const ShedGoal& goal_;
  const FlowVector& targets_;
  /// The variables of the program, in the goal's zones.
  std::vector<const BusGroup*> groups_;
  /// By bus group.
  std::vector<BusIndex> buses_;
  /// By bus group: the load that is not shed yet.
  Eigen::VectorXd free_mw_;
  CoveringLp program_;
  std::vector<Row> rows_;
  RankSet taken_;
  std::vector<Candidate> chosen_;
  double chosen_mw_ = 0;
  /// The groups in the zones of the optimum, which may close its gap.
  std::vector<Eigen::Index> closing_groups_;
};

}  // namespace

ShedPlan optimize_shed(const OutageModel& outages, const ShedOrder& order, const Outage& outage,
                       ShedGoal goal, Shed& shed) {
  ShedPlan plan;
  OverloadSearch search(outages, order);
  const auto add_feeders = [&](const std::vector<Rank>& ranks) {
    shed.add_feeders(outages, order, ranks);
    append(plan.ranks, ranks);
    const double load_mw = order.compute_load_mw(ranks);
    goal.max_added_mw -= load_mw;
    return load_mw;
  };
  bool needs_relief = true;
  if (goal.deficit_mw > 0) {
    ShedProblem problem(outages, order, shed, goal);
    problem.solve(outage, search);
    problem.describe_optimum(plan);
    add_feeders(problem.round_to_feeders());
    goal.deficit_mw = 0;
    needs_relief = plan.has_shortfall() || search.find_overload(outage, shed);
  }
  for (int round = 0; round < max_round_count && needs_relief; ++round) {
    ShedProblem problem(outages, order, shed, goal);
    problem.solve(outage, search);
    if (round == 0) {
      problem.describe_optimum(plan);
    }
    if (problem.is_abandoned()) {
      break;
    }
    const double load_mw = add_feeders(problem.round_to_feeders());
    plan.relief_mw += load_mw;
    goal.max_relief_mw -= load_mw;
    needs_relief = !plan.has_shortfall() && load_mw > 0 && search.find_overload(outage, shed);
  }
  std::ranges::sort(plan.ranks);
  sort_unique(plan.binding_branches);
  return plan;
}

}  // namespace ras
