// Solves every triple of a table that is not alarmed, and exits with 1 if one overloads a branch.
// It uses the finished table and PowerFlow, and none of the bounds or sensitivities of the arming.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <Eigen/LU>
#include <map>

#include "arming/ac/ac_check.hpp"
#include "arming/estimation/operating_point.hpp"
#include "base/errors.hpp"
#include "base/parallel_for.hpp"
#include "grid/grid_file.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

std::vector<ContingencySet> list_subsets(const ContingencySet& contingencies) {
  std::vector<ContingencySet> subsets(1U << contingencies.size());
  for (std::size_t mask = 0; mask < subsets.size(); ++mask) {
    for (std::size_t member = 0; member < contingencies.size(); ++member) {
      if ((mask >> member & 1U) != 0) {
        subsets[mask].insert(contingencies[member]);
      }
    }
  }
  return subsets;
}

/// The entry rule with an index of the terms: get_entry would visit all of them for each triple.
class IndexedTable {
 public:
  explicit IndexedTable(const ArmingTable& table) : table_(table) {
    for (const ZoneSection& zone : table.zones) {
      for (const Constraint& constraint : zone.constraints) {
        for (const Term& term : constraint.terms) {
          terms_[term.contingencies].push_back({{&zone, &constraint.feeders}, term.weight});
        }
      }
    }
  }

  /// With repeats.
  std::vector<FeederId> list_feeders(const ContingencySet& contingencies) const {
    std::map<List, std::uint64_t> levels;
    for (const ContingencySet& subset : list_subsets(contingencies)) {
      if (const auto terms = terms_.find(subset); terms != terms_.end()) {
        for (const auto& [list, weight] : terms->second) {
          levels[list] += weight;
        }
      }
    }
    if (const std::uint64_t level =
            compute_balance_level(table_.common, {contingencies.begin(), contingencies.end()})) {
      for (const ZoneSection& zone : table_.zones) {
        levels[{&zone, &zone.balance_feeders}] = level;
      }
    }
    std::vector<FeederId> feeders;
    for (const auto& [list, level] : levels) {
      for (auto armed = list.second->begin();
           armed != list.second->end() && level > armed->threshold; ++armed) {
        feeders.push_back(list.first->feeders[armed->feeder_index]);
      }
    }
    return feeders;
  }

  UnitSet list_units(const ContingencySet& contingencies) const {
    return table_.common.units.empty()
               ? UnitSet{}
               : get_unit_entry(table_.common, {contingencies.begin(), contingencies.end()});
  }

 private:
  using List = std::pair<const ZoneSection*, const std::vector<ArmedFeeder>*>;

  const ArmingTable& table_;
  std::map<ContingencySet, std::vector<std::pair<List, std::uint32_t>>> terms_;
};

/// A state has the flow of each branch, and then the output of each generator. The grid must be
/// one island.
class DenseGrid {
 public:
  DenseGrid(const GridModel& model, const OperatingPoint& point)
      : model_(model), point_(point), power_flow_(model, point.topology) {
    base_ = make_state(power_flow_.solve(point.feeder_mw, point.generator_mw));
    std::vector<double> responses(model.generators.size());
    for (std::size_t generator = 0; generator < model.generators.size(); ++generator) {
      responses[generator] = -power_flow_.get_slack_share(generator);
    }
    for (BusIndex bus = 0; bus < model.buses.size(); ++bus) {
      bus_effects_.push_back(make_state({power_flow_.compute_ptdf_column(bus), responses}));
    }
    for (Eigen::Index row = std::ssize(model.branches); const Generator& unit : model.generators) {
      unit_openings_.push_back({row++, -bus_effects_[unit.bus]});
    }
    for (const auto& contingency : model.contingencies) {
      if (contingency.kind == ContingencyKind::line) {
        const Branch& branch = model.branches[contingency.element];
        contingency_openings_.push_back(
            {contingency.element, bus_effects_[branch.from_bus] - bus_effects_[branch.to_bus]});
      } else {
        contingency_openings_.push_back(unit_openings_[contingency.element]);
      }
    }
    inverse_ratings_ = Eigen::VectorXd::Zero(base_.size());
    for (Eigen::Index index = 0; index < std::ssize(model.branches); ++index) {
      const double rating_mw = model.branches[index].emergency_rating_mw;
      inverse_ratings_[index] = rating_mw > 0 ? 1 / rating_mw : 0;
    }
  }

  const Eigen::VectorXd& get_base_state() const { return base_; }

  /// Skips the feeders that is_shed marks, and marks the others.
  void shed_feeders(std::span<const FeederId> feeders, std::vector<bool>& is_shed,
                    Eigen::VectorXd& state) const {
    std::map<BusIndex, double> loads_mw;
    for (const FeederId feeder : feeders) {
      if (!is_shed[feeder]) {
        is_shed[feeder] = true;
        loads_mw[model_.feeders[feeder].bus] += point_.feeder_mw[feeder];
      }
    }
    for (const auto& [bus, load_mw] : loads_mw) {
      state += load_mw * bus_effects_[bus];
    }
  }

  /// The highest flow after the outages and the trips of the units, as a fraction of its rating.
  double compute_loading(const ContingencySet& triple, const UnitSet& units,
                         Eigen::VectorXd state) const {
    std::vector<const Opening*> openings;
    std::ranges::transform(triple, std::back_inserter(openings),
                           [&](ContingencyId id) { return &contingency_openings_[id]; });
    for (const UnitId unit : units) {
      const Opening& opening = unit_openings_[get_generator_index(unit)];
      if (std::ranges::count(openings, opening.row, &Opening::row) == 0) {
        openings.push_back(&opening);
      }
    }
    std::vector<Eigen::Index> rows;
    std::ranges::transform(openings, std::back_inserter(rows), &Opening::row);
    Eigen::MatrixXd matrix = Eigen::MatrixXd::Identity(std::ssize(rows), std::ssize(rows));
    for (Eigen::Index index = 0; index < matrix.cols(); ++index) {
      matrix.col(index) -= openings[index]->transfer(rows);
    }
    const Eigen::VectorXd amounts_mw = matrix.partialPivLu().solve(state(rows));
    for (Eigen::Index index = 0; index < matrix.cols(); ++index) {
      state += amounts_mw[index] * openings[index]->transfer;
    }
    state(rows).setZero();
    return amounts_mw.allFinite() ? state.cwiseProduct(inverse_ratings_).cwiseAbs().maxCoeff()
                                  : INFINITY;
  }

 private:
  /// An element's row of the state, and the effect of 1 MW of the transfer that cancels its power.
  struct Opening {
    Eigen::Index row = 0;
    Eigen::VectorXd transfer;
  };

  static Eigen::VectorXd make_state(FlowSolution solution) {
    std::vector<double>& values = solution.branch_flow_mw;
    values.insert(values.end(), solution.generator_output_mw.begin(),
                  solution.generator_output_mw.end());
    return Eigen::VectorXd::Map(values.data(), std::ssize(values));
  }

  const GridModel& model_;
  const OperatingPoint& point_;
  PowerFlow power_flow_;
  Eigen::VectorXd base_;
  Eigen::VectorXd inverse_ratings_;
  std::vector<Eigen::VectorXd> bus_effects_;
  std::vector<Opening> contingency_openings_;
  /// By generator.
  std::vector<Opening> unit_openings_;
};

struct Totals {
  std::size_t triple_count = 0;
  std::size_t alarmed_count = 0;
  std::size_t overload_count = 0;
  double max_loading = 0;

  void add(const Totals& other) {
    triple_count += other.triple_count;
    alarmed_count += other.alarmed_count;
    overload_count += other.overload_count;
    max_loading = std::max(max_loading, other.max_loading);
  }
};

Totals check_triples(const GridModel& model, const OperatingPoint& point,
                     const ComputedTable& computed, std::size_t thread_count) {
  const DenseGrid grid(model, point);
  const IndexedTable table(computed.table);
  const std::vector<ContingencySet> alarmed_cases = computed.details.alarmed_cases.list_cases();
  const auto is_listed = [&](const ContingencySet& subset) {
    return std::ranges::binary_search(alarmed_cases, subset);
  };
  std::vector<Totals> parts(model.contingencies.size());
  run_parallel_for(parts.size(), thread_count, [&](ContingencyId first) {
    for (ContingencyId second = first + 1; second < parts.size(); ++second) {
      std::vector<bool> is_shed_by_pair(model.feeders.size());
      Eigen::VectorXd pair_state = grid.get_base_state();
      grid.shed_feeders(table.list_feeders({first, second}), is_shed_by_pair, pair_state);
      for (ContingencyId third = second + 1; third < parts.size(); ++third) {
        const ContingencySet triple = {first, second, third};
        if (std::ranges::any_of(list_subsets(triple), is_listed)) {
          parts[first].add({.triple_count = 1, .alarmed_count = 1});
          continue;
        }
        std::vector<bool> is_shed = is_shed_by_pair;
        Eigen::VectorXd state = pair_state;
        grid.shed_feeders(table.list_feeders(triple), is_shed, state);
        const double loading =
            grid.compute_loading(triple, table.list_units(triple), std::move(state));
        parts[first].add({1, 0, loading > 1 ? 1U : 0U, loading});
      }
    }
  });
  Totals totals;
  std::ranges::for_each(parts, [&](const Totals& part) { totals.add(part); });
  return totals;
}

}  // namespace
}  // namespace ras

int main(int argc, char** argv) {
  std::string grid_file;
  double load_scale = 1;
  double gain_scale = 1;
  std::size_t thread_count = 4;
  CLI::App app("Solves every triple that a table does not alarm.", "triple-check");
  app.add_option("grid", grid_file, "Grid file (JSON)")->required();
  app.add_option("--load-scale", load_scale, "Load relative to nominal")
      ->check(CLI::Range(0.1, 2.0));
  app.add_option("--gain-scale", gain_scale, "The setting gain_scale")->check(CLI::Range(0.1, 3.0));
  app.add_option("--threads", thread_count, "Threads")->check(CLI::Range(1, 256));
  try {
    app.parse(argc, argv);
    const ras::GridModel model = ras::load_grid(grid_file);
    ras::Settings settings = ras::make_default_settings(model);
    settings.gain_scale = gain_scale;
    const ras::GridSnapshot snapshot = ras::make_nominal_snapshot(model, load_scale);
    ras::ComputeOptions options{.thread_count = thread_count};
    const auto candidates = ras::search_checked_candidates(model, snapshot, settings, options);
    options.unit_candidates = &candidates;
    const ras::ComputedTable computed =
        ras::compute_checked_table(model, snapshot, settings, options);
    const ras::Totals totals = ras::check_triples(model, ras::make_operating_point(model, snapshot),
                                                  computed, thread_count);
    fmt::print("{} triples, {} alarmed, {} overloaded and not alarmed; highest loading {:.2f}%\n",
               totals.triple_count, totals.alarmed_count, totals.overload_count,
               100 * totals.max_loading);
    return totals.overload_count == 0 ? 0 : 1;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const ras::InputError& error) {
    fmt::print(stderr, "triple-check: {}\n", error.what());
    return 2;
  }
}
