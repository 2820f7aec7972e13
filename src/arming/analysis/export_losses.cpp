#include "arming/analysis/export_losses.hpp"

#include "arming/network/surplus_limit.hpp"
#include "arming/optimization/shed_limits.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// After this many checks of triples for one export, a pair with a doubtful triple is alarmed.
constexpr std::size_t max_check_count = 500;
/// Of the safe surplus. A smaller export is an idle unit's auxiliary load, or its meter's error.
constexpr double min_export_share = 0.01;

/// What the set leaves of the safe surplus; negative beyond the limit.
double compute_slack_mw(const ComputedTable& computed, const ShedLimits& limits,
                        const ContingencySet& contingencies) {
  double slack_mw =
      computed.details.safe_surplus_mw + limits.compute_unit_allowance_mw(contingencies) -
      get_total_mw(computed.details,
                   get_entry(computed.table, {contingencies.begin(), contingencies.end()}));
  for (const ContingencyId id : contingencies) {
    slack_mw += limits.losses_mw[id] / max_load_growth - limits.exports_mw[id] -
                limits.response_shares[id] * limits.surplus_mw;
  }
  return slack_mw;
}

void add_combinations(const ComputedTable& computed, const ShedLimits& limits,
                      ContingencyId exporter, double single_slack_mw, std::size_t max_size,
                      std::vector<ContingencySet>& cases) {
  std::vector<std::pair<double, ContingencyId>> pairs;
  for (ContingencyId id = 0; id < limits.exports_mw.size(); ++id) {
    if (id != exporter) {
      pairs.emplace_back(compute_slack_mw(computed, limits, {exporter, id}), id);
    }
  }
  std::ranges::sort(pairs);
  std::size_t check_count = 0;
  for (auto second = pairs.begin(); second != pairs.end(); ++second) {
    bool is_pair_alarmed = second->first < 0;
    for (auto third = second + 1; max_size > 2 && !is_pair_alarmed && third != pairs.end() &&
                                  second->first + third->first < single_slack_mw;
         ++third) {
      const ContingencySet triple{exporter, second->second, third->second};
      is_pair_alarmed = ++check_count > max_check_count;
      if (!is_pair_alarmed && compute_slack_mw(computed, limits, triple) < 0) {
        cases.push_back(triple);
      }
    }
    if (is_pair_alarmed) {
      cases.push_back({exporter, second->second});
    }
  }
}

}  // namespace

bool is_exporting(const GridModel& model, const TableDetails& details, ContingencyId contingency) {
  const Contingency& element = model.contingencies[contingency];
  if (element.kind == ContingencyKind::line) {
    return details.contingencies.at(contingency).radial_supply_mw < 0;
  }
  return element.element < details.generator_mw.size() && details.generator_mw[element.element] < 0;
}

std::vector<ContingencySet> list_overfrequency_cases(const ComputedTable& computed,
                                                     const ShedLimits& limits,
                                                     std::size_t max_size) {
  std::vector<ContingencySet> cases;
  for (ContingencyId id = 0; id < limits.exports_mw.size(); ++id) {
    if (limits.exports_mw[id] <= min_export_share * limits.surplus_mw) {
      continue;
    }
    if (const double slack_mw = compute_slack_mw(computed, limits, {id}); slack_mw < 0) {
      cases.push_back({id});
    } else if (max_size > 1) {
      add_combinations(computed, limits, id, slack_mw, max_size, cases);
    }
  }
  return cases;
}

}  // namespace ras
