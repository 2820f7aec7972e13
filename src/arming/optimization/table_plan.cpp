#include "arming/optimization/table_plan.hpp"

#include <map>
#include <numeric>

#include "arming/optimization/shed_order.hpp"
#include "base/sort_unique.hpp"
#include "scheme/protocol/timing.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// A prime, so that a leader that misses every second or third slot still reaches each entry.
constexpr std::size_t review_period_count = 7;
constexpr std::size_t max_fully_reviewed_count = 50;
/// Of the sheddable load.
constexpr double max_steady_change_share = 0.01;

double sum_available_mw(const TableDetails& details) {
  return std::reduce(details.zone_sheddable_mw.begin(), details.zone_sheddable_mw.end(), 0.0);
}

/// A single's own feeders are one explicit entry, with a part in each zone.
void add_explicit_entries(const ComputedTable& computed, std::vector<KeptSingle>& singles) {
  for (const ZoneSection& zone : computed.table.zones) {
    for (const Constraint& constraint : zone.constraints) {
      if (constraint.terms.size() == 1 && constraint.terms[0].contingencies.size() == 1) {
        KeptSingle& single = singles.at(constraint.terms[0].contingencies[0]);
        single.binding_branches = computed.details.constraints.at(constraint.id).branches;
        for (const ArmedFeeder& armed : constraint.feeders) {
          single.feeders.push_back(zone.feeders[armed.feeder_index]);
        }
      }
    }
  }
}

/// The base shed is what most of the entries have in common.
void separate_base_shed(std::size_t feeder_count, TablePlan& plan) {
  std::vector<std::size_t> counts(feeder_count);
  for (const KeptSingle& single : plan.singles) {
    std::ranges::for_each(single.feeders, [&](FeederId feeder) { ++counts.at(feeder); });
  }
  const auto is_shared = [&](FeederId feeder) { return 2 * counts[feeder] > plan.singles.size(); };
  for (FeederId feeder = 0; feeder < feeder_count; ++feeder) {
    if (is_shared(feeder)) {
      plan.base_feeders.push_back(feeder);
    }
  }
  for (KeptSingle& single : plan.singles) {
    std::erase_if(single.feeders, is_shared);
  }
}

}  // namespace

TablePlan start_plan(const TableDetails& details, Settings settings) {
  return {.settings = std::move(settings),
          .open_branches = details.open_branches,
          .open_generators = details.open_generators,
          .available_mw = sum_available_mw(details)};
}

bool has_same_topology(const TablePlan& first, const TablePlan& second) {
  return first.open_branches == second.open_branches &&
         first.open_generators == second.open_generators;
}

bool is_steady_state(const TablePlan& plan, const TableDetails& details) {
  return plan.open_branches == details.open_branches &&
         plan.open_generators == details.open_generators &&
         std::abs(sum_available_mw(details) - plan.available_mw) <=
             max_steady_change_share * plan.available_mw;
}

TablePlan extract_single_plan(const ComputedTable& computed, Settings settings) {
  const TableDetails& details = computed.details;
  // A table in a storm keeps earlier priorities than those of its settings.
  if (details.zone_costs != compute_zone_costs(settings)) {
    settings = {};
  }
  TablePlan plan = start_plan(details, std::move(settings));
  for (ContingencyId id = 0; id < computed.table.common.contingencies.size(); ++id) {
    const ContingencyDetails& entry = details.contingencies.at(id);
    plan.singles.push_back({.units = get_test_units(computed.table.common, id),
                            .is_secure = entry.overloads.empty(),
                            .blocked_relief_mw = entry.blocked_relief_mw,
                            .waste_mw = std::max(0.0F, entry.armed_mw - entry.required_mw)});
  }
  add_explicit_entries(computed, plan.singles);
  if (plan.singles.size() > max_fully_reviewed_count) {
    separate_base_shed(computed.table.common.feeder_count, plan);
  }
  return plan;
}

void extract_pair_plan(const ComputedTable& computed, TablePlan& plan) {
  const std::uint64_t count = plan.singles.size();
  plan.defers_triples = count > max_fully_reviewed_count &&
                        computed.details.verified_case_count <= count * (count + 1) / 2;
  std::map<ContingencySet, KeptAmendment> amendments;
  for (const ZoneSection& zone : computed.table.zones) {
    for (const Constraint& constraint : zone.constraints) {
      const bool is_explicit =
          constraint.terms.size() == 1 && constraint.terms[0].weight == 1 &&
          std::ranges::all_of(constraint.feeders,
                              [](const ArmedFeeder& armed) { return armed.threshold == 0; });
      if (is_explicit && constraint.terms[0].contingencies.size() == 2) {
        KeptAmendment& amendment = amendments[constraint.terms[0].contingencies];
        amendment.contingencies = constraint.terms[0].contingencies;
        amendment.branches = computed.details.constraints.at(constraint.id).branches;
        for (const ArmedFeeder& armed : constraint.feeders) {
          amendment.feeders.push_back(zone.feeders[armed.feeder_index]);
        }
      }
    }
  }
  for (auto& [pair, amendment] : amendments) {
    sort_unique(amendment.feeders);
    plan.pair_amendments.push_back(std::move(amendment));
  }
  std::ranges::copy_if(computed.details.alarmed_cases.list_cases(),
                       std::back_inserter(plan.insecure_pairs),
                       [](const ContingencySet& set) { return set.size() == 2; });
  const CommonSection& common = computed.table.common;
  for (ContingencyId id = 0; id < common.contingencies.size(); ++id) {
    for (const auto& [partner, indices] : common.contingencies[id].pair_units) {
      plan.insecure_pairs.push_back({id, partner});
      for (const std::uint32_t index : indices) {
        plan.pair_units[{id, partner}].push_back(common.units[index].unit);
      }
    }
  }
  sort_unique(plan.insecure_pairs);
}

std::size_t get_review_round(TimePoint snapshot_time) {
  return std::size_t(snapshot_time.time_since_epoch() / timing::table_period) / review_period_count;
}

bool is_fully_reviewed(std::size_t contingency_count) {
  return contingency_count <= max_fully_reviewed_count;
}

bool is_review_due(TimePoint snapshot_time, std::size_t contingency_count, std::size_t index) {
  const auto period = std::size_t(snapshot_time.time_since_epoch() / timing::table_period);
  return is_fully_reviewed(contingency_count) || (period + index) % review_period_count == 0;
}

}  // namespace ras
