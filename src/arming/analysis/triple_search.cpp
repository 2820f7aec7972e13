#include "arming/analysis/triple_search.hpp"

#include <utility>

#include "arming/analysis/branch_screen.hpp"
#include "arming/network/visit_above.hpp"
#include "base/parallel_for.hpp"
#include "base/sort_unique.hpp"
#include "base/vectorized.hpp"

namespace ras {
namespace {

/// Adjacent pairs share a member, and a few members take most of the time.
constexpr std::size_t pairs_per_task = 2;
constexpr std::size_t pairs_per_batch = 4096;
/// A unit of work bounds this many shares of steps 1 and 2, or this many thirds of one flow.
constexpr std::uint64_t shares_per_work_unit = 100;
constexpr std::uint64_t thirds_per_work_unit = 1000;
/// The transfers of a pair's thirds take as long as this many of its flows.
constexpr std::uint64_t transfer_flow_count = 20;
/// A pair's term enters the bounds and the entries of all of its triples.
constexpr std::uint64_t term_work_count = 100;

/// One of the pairs of a flow.
struct PairFlow {
  const SuspectFlow* flow = nullptr;
  std::uint32_t anchor_index = 0;
  std::uint32_t second_index = 0;
};

struct SuspectPair {
  ContingencySet pair;
  std::vector<PairFlow> flows;
};

struct PairResult {
  std::vector<ContingencySet> insecure_cases;
  std::size_t evaluation_count = 0;
};

std::vector<SuspectPair> group_by_pair(const std::vector<SuspectFlow>& flows,
                                       std::size_t contingency_count) {
  std::vector<std::vector<std::pair<ContingencyId, PairFlow>>> seconds(contingency_count);
  for (const SuspectFlow& flow : flows) {
    for (std::uint32_t anchor_index = 0; anchor_index < flow.anchors.size(); ++anchor_index) {
      const Anchor& anchor = flow.anchors[anchor_index];
      for (std::uint32_t index = 0; index < anchor.seconds.size(); ++index) {
        const ContingencySet pair = {anchor.contingency, anchor.seconds[index]};
        seconds[pair[0]].emplace_back(pair[1], PairFlow{&flow, anchor_index, index});
      }
    }
  }
  std::vector<SuspectPair> pairs;
  std::vector<std::vector<PairFlow>> buckets(contingency_count);
  for (ContingencyId first = 0; first < contingency_count; ++first) {
    for (const auto& [second, flow] : seconds[first]) {
      buckets[second].push_back(flow);
    }
    for (ContingencyId second = first + 1; second < contingency_count; ++second) {
      if (!buckets[second].empty()) {
        pairs.push_back({{first, second}, std::exchange(buckets[second], {})});
      }
    }
  }
  return pairs;
}

/// Clears the thirds that open the branch, and those that an earlier pair of the flow covers.
void exclude_thirds(const PairFlow& item, Eigen::ArrayXf& max_flows) {
  const auto& anchors = item.flow->anchors;
  for (const ContingencyId own : item.flow->own_contingencies) {
    max_flows[own] = excluded_bound;
  }
  for (const Anchor& anchor : std::span(anchors).first(item.anchor_index)) {
    max_flows[anchor.contingency] = excluded_bound;
  }
  for (const ContingencyId second :
       std::span(anchors[item.anchor_index].seconds).first(item.second_index)) {
    max_flows[second] = excluded_bound;
  }
}

/// Steps 3 and 4. Holds scratch space, so each thread needs its own.
class ThirdSearch {
 public:
  ThirdSearch(const SearchScope& scope, const TransferBounds& transfers)
      : scope_(scope),
        transfers_(transfers),
        entry_(scope.table.make_case_entry()),
        added_entry_(entry_),
        third_flows_(scope.get_contingency_count()) {}

  void search_pair(const SuspectPair& suspect, bool can_evaluate, PairResult& result) {
    const ContingencySet& pair = suspect.pair;
    scope_.table.compute_members(pair, entry_);
    scope_.prefix_index.compute_weights(entry_.shed.members, weights_);
    transfers_.compute_third_bounds(pair, weights_, bounds_);
    const Outage outage(scope_.table.get_outages(), pair);
    scope_.table.get_order().list_shed_loads(entry_.shed.members, loads_);
    intact_flows_.clear();
    std::ranges::for_each(third_flows_, [](auto& indices) { indices.clear(); });
    for (std::uint32_t index = 0; index < suspect.flows.size(); ++index) {
      list_thirds(suspect, outage, index);
    }
    for (const ContingencyId third : scope_.participants) {
      if (third_flows_[third].empty() || !scope_.is_third(pair, third)) {
        continue;
      }
      if (!can_evaluate) {
        result.insecure_cases.push_back(pair);
        return;
      }
      ++result.evaluation_count;
      if (is_insecure(suspect, outage, third)) {
        result.insecure_cases.push_back({pair[0], pair[1], third});
      }
    }
  }

 private:
  /// Appends to intact_flows_, and to third_flows_ for each third that the bounds do not clear.
  void list_thirds(const SuspectPair& suspect, const Outage& outage, std::uint32_t index) {
    const SuspectFlow& flow = *suspect.flows[index].flow;
    intact_flows_.push_back(flow.base + weights_.compute_effect(flow.prefix_sums));
    const float unit_effect = flow.direction * outage.compute_unit_effect(flow.row);
    const float pair_flow =
        bound_flow(suspect.pair, flow, intact_flows_.back() + unit_effect, max_flows_);
    exclude_thirds(suspect.flows[index], max_flows_);
    if (max_flows_.maxCoeff() + outage.compute_max_margin(flow.row) <= 1 - bound_tolerance) {
      return;
    }
    const float limit = 1 - outage.compute_superset_margin(flow.row, loads_, flow.direction);
    if (!scope_.applies_gains || pair_flow <= limit) {
      visit_above(max_flows_, limit - bound_tolerance,
                  [&](Eigen::Index third) { third_flows_[third].push_back(index); });
    }
  }

  /// Fills max_flows by third member, and returns the pair's own flow. Both lack the pair's margin.
  float bound_flow(const ContingencySet& pair, const SuspectFlow& flow, float intact_flow,
                   Eigen::ArrayXf& max_flows) const {
    // The change of the flow, after both outages, for each MW of a member's power.
    const Eigen::Vector2f factors =
        bounds_.inverse_coupling.transpose() *
        Eigen::Vector2f(flow.distribution[pair[0]], flow.distribution[pair[1]]);
    const float pair_flow = intact_flow + factors.dot(bounds_.powers_mw);
    const auto partner = scope_.envelope.find_partner(pair[0], pair[1]);
    const float max_extension = partner ? flow.max_effects[partner->get_extension_part()] : 0;
    max_flows.resize(flow.distribution.size());
    const std::array<const float*, 2> couplings = {transfers_.get_couplings_into(pair[0]).data(),
                                                   transfers_.get_couplings_into(pair[1]).data()};
    run_vectorized([=, &flow, &max_flows, &bounds = bounds_] {
      const IntervalVector& first = bounds.power_changes_mw[0];
      const IntervalVector& second = bounds.power_changes_mw[1];
#pragma omp simd
      for (Eigen::Index third = 0; third < max_flows.size(); ++third) {
        const float distribution = flow.distribution[third] + factors[0] * couplings[0][third] +
                                   factors[1] * couplings[1][third];
        max_flows[third] = pair_flow + bounds.transfers_mw.get_max_product(third, distribution) +
                           first.get_max_product(third, factors[0]) +
                           second.get_max_product(third, factors[1]) + flow.max_effects[third] +
                           max_extension * bounds.extends_lists[third];
      }
    });
    for (const ContingencyId member : pair) {
      for (const auto [third, part, is_owner] : scope_.envelope.get_partners(member)) {
        max_flows[third] += flow.max_effects[part];
      }
    }
    return pair_flow;
  }

  bool is_insecure(const SuspectPair& suspect, const Outage& pair_outage, ContingencyId third) {
    const ContingencySet triple = {suspect.pair[0], suspect.pair[1], third};
    const Outage outage(scope_.table.get_outages(), triple);
    if (outage.splits_grid()) {
      return true;
    }
    scope_.table.compute_added_members(triple, third, entry_, added_entry_);
    scope_.prefix_index.compute_weights(added_entry_.shed.members, added_weights_);
    Eigen::Vector3d powers_mw;
    for (Eigen::Index member = 0; member < 3; ++member) {
      const ContingencyId id = triple[member];
      powers_mw[member] = transfers_.compute_shed_effect_mw(id, added_weights_) +
                          (id == third ? transfers_.compute_power_mw(id, weights_)
                                       : bounds_.powers_mw[id == suspect.pair[0] ? 0 : 1]);
      const std::uint32_t row = scope_.table.get_outages().get_element_row(id);
      powers_mw[member] += outage.compute_unit_effect(row) -
                           (id == third ? 0 : pair_outage.compute_unit_effect(row));
    }
    const Eigen::Vector3d transfers_mw = outage.get_inverse_coupling() * powers_mw;
    // A margin is slow to compute, and most insecure triples exceed the limit with the least one.
    near_flows_.clear();
    for (const std::uint32_t index : third_flows_[third]) {
      const SuspectFlow& flow = *suspect.flows[index].flow;
      float value = intact_flows_[index] + added_weights_.compute_effect(flow.prefix_sums) +
                    flow.direction * outage.compute_unit_effect(flow.row);
      for (Eigen::Index member = 0; member < 3; ++member) {
        value += flow.distribution[triple[member]] * static_cast<float>(transfers_mw[member]);
      }
      if (outage.get_units().empty() && value + scope_.table.get_outages().get_min_margin() > 1) {
        return true;
      }
      if (value + outage.compute_max_margin(flow.row) > 1) {
        near_flows_.emplace_back(&flow, value);
      }
    }
    return !near_flows_.empty() && exceeds_limit_with_margin(outage);
  }

  bool exceeds_limit_with_margin(const Outage& outage) {
    scope_.table.get_order().list_shed_loads(added_entry_.shed.members, triple_loads_);
    append(triple_loads_, loads_);
    return std::ranges::any_of(near_flows_, [&](const auto& flow) {
      return flow.second +
                 outage.compute_margin(flow.first->row, triple_loads_, flow.first->direction) >
             1;
    });
  }

  const SearchScope& scope_;
  const TransferBounds& transfers_;
  /// Of the present pair.
  CaseEntry entry_;
  EntryWeights weights_;
  std::vector<ShedLoad> loads_;
  ThirdBounds bounds_;
  /// What the present third adds to the pair's entry.
  CaseEntry added_entry_;
  EntryWeights added_weights_;
  /// The present triple's whole entry, and the rows and flows that a margin may take to the limit.
  std::vector<std::pair<const SuspectFlow*, float>> near_flows_;
  std::vector<ShedLoad> triple_loads_;
  /// By the index into SuspectPair::flows: the flow with the pair's feeders, but with no outage or
  /// unit.
  std::vector<float> intact_flows_;
  /// By third member: the bound of the present flow.
  Eigen::ArrayXf max_flows_;
  /// By third member: the indices into SuspectPair::flows that its bounds do not clear.
  std::vector<std::vector<std::uint32_t>> third_flows_;
};

/// The budgets are checked between batches, so the result does not depend on the threads.
TripleSearchResult search_triples(const SearchScope& scope, const TripleSearchOptions& options) {
  PairResult total;
  std::uint64_t bounds_work_count = std::uint64_t{scope.table.get_outages().get_monitored_count()} *
                                    scope.envelope.get_part_count() / shares_per_work_unit;
  for (const DraftConstraint& constraint : scope.table.get_constraints()) {
    bounds_work_count += term_work_count * constraint.terms.size();
  }
  const auto is_abandoned = [&] {
    return bounds_work_count + total.evaluation_count > options.max_work_count ||
           options.overdue_token.stop_requested();
  };
  if (is_abandoned()) {
    return {.work_count = bounds_work_count};
  }
  const TransferBounds transfers(scope);
  append(total.insecure_cases, transfers.get_splitting_triples());
  const std::vector<SuspectFlow> flows = list_suspect_flows(scope, transfers);
  const std::vector<SuspectPair> pairs = group_by_pair(flows, scope.get_contingency_count());
  std::uint64_t flow_count = 0;
  for (const SuspectPair& pair : pairs) {
    flow_count += transfer_flow_count + pair.flows.size();
  }
  bounds_work_count += flow_count * scope.participants.size() / thirds_per_work_unit;
  for (std::size_t offset = 0; offset < pairs.size() && !is_abandoned();
       offset += pairs_per_batch) {
    const bool can_evaluate = total.evaluation_count < options.max_evaluation_count &&
                              total.insecure_cases.size() < options.max_triple_count;
    std::vector<PairResult> results(pairs_per_batch / pairs_per_task);
    run_parallel_chunks(
        std::min(pairs_per_batch, pairs.size() - offset), pairs_per_task, scope.thread_count,
        [&, search = ThirdSearch(scope, transfers)](std::size_t begin, std::size_t size) mutable {
          for (const SuspectPair& pair : std::span(pairs).subspan(offset + begin, size)) {
            if (!options.overdue_token.stop_requested()) {
              search.search_pair(pair, can_evaluate, results[begin / pairs_per_task]);
            }
          }
        });
    for (const PairResult& result : results) {
      append(total.insecure_cases, result.insecure_cases);
      total.evaluation_count += result.evaluation_count;
    }
  }
  TripleSearchResult result{.work_count = bounds_work_count + total.evaluation_count};
  if (!is_abandoned()) {
    sort_unique(total.insecure_cases);
    result.insecure_cases = std::move(total.insecure_cases);
  }
  return result;
}

}  // namespace

TripleSearchResult find_insecure_triples(const DraftTable& table,
                                         const std::vector<ContingencyId>& participants,
                                         const PairSet& insecure_pairs,
                                         const TripleSearchOptions& options) {
  const ShedEnvelope envelope(table, participants);
  const PrefixIndex prefix_index(table.get_order(), envelope.list_buses());
  return search_triples({table, participants, insecure_pairs, envelope, prefix_index,
                         options.applies_gains, options.thread_count},
                        options);
}

}  // namespace ras
