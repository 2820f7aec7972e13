// The linear program has one variable for each bus. Its rows are generated: solve, run the power
// flow, add the worst overload, and repeat. The optimum has at most one partly shed bus for each
// row, and those are then rounded to whole feeders.

#include "arming/shed_optimizer.hpp"

#include "arming/covering_lp.hpp"
#include "arming/overload_search.hpp"

namespace ras {
namespace {

constexpr double tolerance_mw = 1e-3;
constexpr float target_tolerance = 1e-4F;
/// Rounding can load a branch that the optimum had at its target; each round starts from the last.
constexpr int max_round_count = 4;
/// Up to this size, rounding matters enough to try a cheaper feeder in place of each one.
constexpr std::size_t max_exchange_count = 12;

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
        free_mw_(compute_free_loads()),
        program_(get_costs(), free_mw_, goal.max_cost),
        taken_(shed.members) {}

  void solve(const Outage& outage, double deficit_mw, OverloadSearch& search) {
    const FlowVector thresholds = targets_.array() + target_tolerance;
    std::vector<Loading> loadings;
    if (deficit_mw > 0) {
      add_row({Eigen::VectorXd::Ones(free_mw_.size()), deficit_mw, std::nullopt});
    }
    FlowVector effect = shed_.effect;
    Eigen::VectorXd applied_mw = Eigen::VectorXd::Zero(free_mw_.size());
    while (program_.get_row_count() < CoveringLp::max_row_count && !is_abandoned()) {
      std::vector<BusInjection> changes;
      for (Eigen::Index group = 0; group < applied_mw.size(); ++group) {
        const double change_mw = program_.get_values()[group] - applied_mw[group];
        if (change_mw != 0) {
          changes.push_back({groups_[group]->bus, change_mw});
        }
      }
      outages_.get_sensitivities().add_effect(changes, effect);
      applied_mw = program_.get_values();
      const auto loading = search.find_excess(outage, shed_.members, effect, thresholds, loadings);
      if (!loading) {
        return;
      }
      loadings.push_back(*loading);
      const Outage::Sensitivity sensitivity = outage.make_sensitivity(*loading);
      const auto get_relief = [&](Eigen::Index group) {
        return sensitivity.get_relief(groups_[group]->bus);
      };
      const MonitoredBranch& monitored = outages_.get_monitored(*loading);
      const double extra_margin_mw =
          (monitored.target - targets_[loading->flow_index]) * monitored.limit_mw;
      add_row({Eigen::VectorXd::NullaryExpr(free_mw_.size(), get_relief),
               sensitivity.get_excess_mw(shed_.effect) + extra_margin_mw, loading});
    }
  }

  bool is_abandoned() const {
    return !goal_.accepts_shortfall && program_.get_total_shortfall() > ShedPlan::max_shortfall_mw;
  }

  void describe_optimum(ShedPlan& plan) const {
    plan.optimum_mw = program_.get_values().sum();
    plan.shortfall_mw = program_.get_total_shortfall();
    for (Eigen::Index index = 0; index < program_.get_row_count(); ++index) {
      if (rows_[index].loading && program_.is_binding(index)) {
        plan.binding_branches.push_back(outages_.get_monitored(*rows_[index].loading).branch);
      }
    }
  }

  /// Takes the feeders that fit within the optimum. The gap that is left is closed by the cheapest
  /// single feeder, or else by the rest of the partly shed buses.
  std::vector<Rank> round_to_feeders() {
    for (Row& row : rows_) {
      row.requirement_mw = std::min(row.requirement_mw, row.relief.dot(program_.get_values()));
    }
    std::vector<Candidate> spares;
    std::set<ZoneId> zones;
    for (Eigen::Index group = 0; group < free_mw_.size(); ++group) {
      if (program_.get_values()[group] > tolerance_mw) {
        zones.insert(groups_[group]->zone);
        split_group(group, spares);
      }
    }
    for (Eigen::Index group = 0; group < free_mw_.size(); ++group) {
      if (zones.contains(groups_[group]->zone)) {
        closing_groups_.push_back(group);
      }
    }
    for (const Candidate& spare : spares) {
      if (!is_gap_closed() && !taken_.contains(spare.rank)) {
        add_feeder(find_closing_feeder().value_or(spare));
      }
    }
    if (chosen_.size() <= max_exchange_count && is_gap_closed()) {
      exchange_feeders();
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
    /// Absent for the power balance.
    std::optional<Loading> loading;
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
    std::vector<const BusGroup*> groups;
    for (const BusGroup& group : order_.groups) {
      if (goal_.zones.empty() || goal_.zones.contains(group.zone)) {
        groups.push_back(&group);
      }
    }
    return groups;
  }

  Eigen::VectorXd compute_free_loads() const {
    const bool has_shed = !shed_.members.empty();
    return Eigen::VectorXd::NullaryExpr(std::ssize(groups_), [&](Eigen::Index group) {
      if (!has_shed) {
        return groups_[group]->load_mw;
      }
      double load_mw = 0;
      for (const Rank rank : groups_[group]->ranks) {
        load_mw += shed_.members.contains(rank) ? 0 : order_.feeders[rank].load_mw;
      }
      return load_mw;
    });
  }

  void add_row(Row row) {
    program_.add_row(row.relief, row.requirement_mw);
    program_.solve();
    rows_.push_back(std::move(row));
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
      if (order_.feeders[rank].load_mw <= remaining_mw + tolerance_mw) {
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
    return std::ranges::all_of(rows_,
                               [](const Row& row) { return row.requirement_mw <= tolerance_mw; });
  }

  bool closes_gap(Eigen::Index group, double load_mw) const {
    return std::ranges::all_of(rows_, [&](const Row& row) {
      return row.relief[group] * load_mw >= row.requirement_mw - tolerance_mw;
    });
  }

  void count_relief(const Candidate& candidate, double sign) {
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

  void exchange_feeders() {
    for (std::size_t count = chosen_.size(); count > 0; --count) {
      const Candidate removed = chosen_.front();
      chosen_.erase(chosen_.begin());
      taken_.erase(removed.rank);
      count_relief(removed, -1);
      if (!is_gap_closed()) {
        add_feeder(find_closing_feeder().value_or(removed));
      }
    }
  }

  std::optional<Candidate> find_closing_feeder() const {
    std::optional<Candidate> best;
    double best_cost = std::numeric_limits<double>::max();
    for (const Eigen::Index group : closing_groups_) {
      const BusGroup& bus = *groups_[group];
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
  /// By bus group: the load that is not shed yet.
  Eigen::VectorXd free_mw_;
  CoveringLp program_;
  std::vector<Row> rows_;
  RankSet taken_;
  std::vector<Candidate> chosen_;
  /// The groups in the zones of the optimum, which may close its gap.
  std::vector<Eigen::Index> closing_groups_;
};

}  // namespace

ShedPlan optimize_shed(const OutageModel& outages, const ShedOrder& order, const Outage& outage,
                       ShedGoal goal, Shed& shed) {
  ShedPlan plan;
  OverloadSearch search(outages, order);
  for (int round = 0; round < max_round_count; ++round) {
    ShedProblem problem(outages, order, shed, goal);
    problem.solve(outage, goal.deficit_mw, search);
    if (round == 0) {
      problem.describe_optimum(plan);
    }
    if (problem.is_abandoned()) {
      break;
    }
    const std::vector<Rank> ranks = problem.round_to_feeders();
    shed.add_feeders(outages, order, ranks);
    goal.deficit_mw -= order.compute_load_mw(ranks);
    plan.ranks.insert(plan.ranks.end(), ranks.begin(), ranks.end());
    if (plan.has_shortfall() || ranks.empty() || !search.find_overload(outage, shed)) {
      break;
    }
  }
  std::ranges::sort(plan.ranks);
  return plan;
}

}  // namespace ras
