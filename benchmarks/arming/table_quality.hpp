#pragma once

// Measures of a table's answers, by power flows that are independent of its calculation.

#include <numeric>
#include <random>

#include "arming/analysis/entry_physics.hpp"
#include "arming/network/ac_study.hpp"
#include "arming/reporting/explain.hpp"
#include "arming/reporting/generator_advice.hpp"
#include "scheme/table/entry.hpp"

namespace ras {

using Contingencies = std::vector<ContingencyId>;

/// Every single, or sample_count random sets.
inline std::vector<Contingencies> draw_sets(const GridModel& model, std::size_t size,
                                            std::size_t sample_count, std::mt19937& random) {
  Contingencies ids(model.contingencies.size());
  std::iota(ids.begin(), ids.end(), 0);
  std::vector<Contingencies> sets(size == 1 ? ids.size() : sample_count);
  for (std::size_t index = 0; index < sets.size(); ++index) {
    if (size == 1) {
      sets[index] = {ids[index]};
    } else {
      std::ranges::sample(ids, std::back_inserter(sets[index]), std::ptrdiff_t(size), random);
    }
  }
  return sets;
}

/// How the single entries of consecutive tables differ.
struct EntryChanges {
  double changed_count = 0;
  double nonempty_count = 0;
  /// Of the later table's entries: all of their load, and that which the earlier ones lack.
  double total_mw = 0;
  double new_mw = 0;

  void add_tables(const ComputedTable& earlier, const ComputedTable& later) {
    for (ContingencyId id = 0; id < later.details.contingencies.size(); ++id) {
      const std::vector<FeederId> before = get_test_entry(earlier.table, id);
      const std::vector<FeederId> after = get_test_entry(later.table, id);
      std::vector<FeederId> added;
      std::ranges::set_difference(after, before, std::back_inserter(added));
      const UnitSet units = get_test_units(later.table.common, id);
      changed_count += before != after || units != get_test_units(earlier.table.common, id) ? 1 : 0;
      nonempty_count += before.empty() && after.empty() && units.empty() ? 0 : 1;
      total_mw += get_total_mw(later.details, after);
      new_mw += get_total_mw(later.details, added);
    }
  }
};

/// Sums over the sampled sets of one size, in one kind of table.
struct SetTotals {
  double count = 0;
  double load_mw = 0;
  /// By a power flow of each set, with no margin.
  double insecure_count = 0;
  double wrong_claim_count = 0;
  /// The verified sets that fail in AC, and those of them that are not within 2% of every rating.
  double ac_failure_count = 0;
  double large_ac_failure_count = 0;

  void add_sets(const GridModel& model, const ComputedTable& computed,
                const std::vector<Contingencies>& sets) {
    // A branch that is overloaded with no contingency has a higher limit than its rating.
    std::vector<double> limits_mw = list_branch_limits_mw(model, {}, {});
    for (const BaseOverload& overload : computed.details.base_overloads) {
      limits_mw[overload.branch] = std::max<double>(limits_mw[overload.branch], overload.limit_mw);
    }
    std::optional<AcStudy> study;
    if (model.ac) {
      study.emplace(model, make_operating_point(model, computed.details));
    }
    for (const Contingencies& set : sets) {
      const std::vector<FeederId> entry = get_entry(computed.table, set);
      ++count;
      load_mw += get_total_mw(computed.details, entry);
      const UnitSet units = get_unit_entry(computed.table.common, set);
      if (study && get_assurance(computed.details, set) == Assurance::verified) {
        add_ac_result(study->solve_case(set, entry, units).result);
      }
      EntrySecurity security = assess_entry(model, computed.details, set, entry, units);
      if (security.max_loading_percent > 100 && !computed.details.base_overloads.empty()) {
        const EntryPhysics physics(model, computed.details, set, units);
        security.max_loading_percent =
            list_branch_overloads(physics.solve_after_shed(entry).branch_flow_mw, limits_mw).empty()
                ? 100
                : security.max_loading_percent;
      }
      if (!security.is_secure()) {
        ++insecure_count;
        wrong_claim_count += is_wrong_claim(computed.details, set, security) ? 1 : 0;
      }
    }
  }

  void add_ac_result(const AcResult& result) {
    const bool is_small = result.verdict == AcVerdict::overload && result.loading_percent <= 102;
    ac_failure_count += result.has_failed() ? 1 : 0;
    large_ac_failure_count += result.has_failed() && !is_small ? 1 : 0;
  }

  /// A radial line with no load behind it splits the grid, and can be verified.
  static bool is_wrong_claim(const TableDetails& details, const Contingencies& set,
                             const EntrySecurity& security) {
    return !security.is_main_island_secure() && get_assurance(details, set) == Assurance::verified;
  }
};

}  // namespace ras
