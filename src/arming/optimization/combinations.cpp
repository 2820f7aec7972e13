#include "arming/optimization/combinations.hpp"

#include "arming/analysis/coupled_triples.hpp"
#include "arming/analysis/excess_search.hpp"
#include "arming/analysis/pair_filter.hpp"
#include "arming/analysis/triple_search.hpp"
#include "arming/parallel_for.hpp"
#include "arming/sort_unique.hpp"

namespace ras {
namespace {

/// Adjacent cases share a member, and those of a few members need linear programs.
constexpr std::size_t cases_per_task = 4;
constexpr std::size_t tasks_per_batch = 1024;
constexpr std::size_t filtered_members_per_task = 16;

// Budgets, for each participant. They bound the time and the size of the table on any grid; a
// case that they leave insecure is alarmed.
constexpr std::size_t max_optimization_count = 10;
/// In terms. A term takes about as many bytes as feeders_per_term feeders of an explicit entry.
constexpr std::size_t max_amendment_size = 250;
constexpr std::size_t feeders_per_term = 8;
/// In terms. The batch that uses up the budget may exceed it by this much, which keeps a zone's
/// section well within the size that its decoder accepts.
constexpr std::size_t max_amendment_overrun = 100'000;
/// With more insecure triples than this, only the coupled ones are amended.
constexpr std::size_t max_selected_triple_count = 100;
/// A unit's trip moves flows in the whole grid, so triples that are not coupled overload more
/// branches. This many of those with a unit are amended last, with this many further terms.
constexpr std::size_t max_unit_triple_count = 400;
constexpr std::size_t max_unit_amendment_size = 400;
/// See TripleSearchOptions.
constexpr std::size_t max_evaluation_count = 20000;
constexpr std::size_t max_triple_count = 3000;

class CombinationSearch {
 public:
  CombinationSearch(const GridModel& model, DraftTable& table, const ShedLimits& limits,
                    const std::vector<ContingencyId>& participants, const ComputeOptions& options,
                    VerificationSummary& summary)
      : model_(model),
        table_(table),
        limits_(limits),
        participants_(participants),
        thread_count_(options.thread_count),
        overdue_token_(options.overdue_token),
        summary_(summary),
        insecure_pairs_(table.get_singles().size()) {
    for (ContingencyId id = 0; id < table.get_singles().size(); ++id) {
      if (table.can_have_terms({id})) {
        const double load_mw =
            table.get_order().compute_load_mw(table.get_singles()[id].shed.members);
        surpluses_mw_.emplace_back(
            load_mw - limits.allowances_mw[id] - limits.compute_unit_allowance_mw({id}), id);
      }
    }
    std::ranges::sort(surpluses_mw_, std::greater{});
  }

  void run() {
    const std::vector<ContingencySet> pairs = list_dependent_pairs();
    verify_cases(pairs);
    reduce_excessive_entries(table_, limits_, [&](const ContingencySet& set, double) {
      return remove_largest_amendment(set);
    });

    const std::vector<ContingencySet> insecure = find_triples(false);
    std::vector<ContingencySet> selected = insecure;
    if (!table_.get_outages().has_unit_gains()) {
      selected = merge_unique<ContingencySet>({insecure, find_triples(true)});
    }
    std::erase_if(selected, [](const ContingencySet& set) { return set.size() < 3; });
    if (selected.size() > get_budget(max_selected_triple_count)) {
      selected = select_coupled_triples(selected, pairs);
    }
    verify_cases(selected);
    std::vector<ContingencySet> miscounted;
    std::ranges::set_difference(list_miscounted_triples(pairs), selected,
                                std::back_inserter(miscounted));
    verify_cases(miscounted, true);
    const std::vector<ContingencySet> unit_triples =
        select_unit_triples(insecure, merge_unique<ContingencySet>({selected, miscounted}));
    amendment_budget_ = amendment_size_ + get_budget(max_unit_amendment_size);
    verify_cases(unit_triples);
    append(selected, unit_triples);
    sort_unique(selected);
    std::ranges::set_difference(insecure, selected, std::back_inserter(summary_.insecure_cases));
  }

 private:
  std::size_t get_budget(std::size_t count_per_participant) const {
    // A small grid is cheap in any case, and its cases are all coupled.
    constexpr std::size_t min_participant_count = 100;
    return count_per_participant * std::max(participants_.size(), min_participant_count);
  }

  /// A pair leaves room for the single entry of any third contingency.
  double compute_max_shed_mw(const ContingencySet& set) const {
    const auto third = std::ranges::find_if(surpluses_mw_, [&](const auto& single) {
      return std::ranges::find(set, single.second) == set.end();
    });
    const bool has_third = set.size() == 2 && third != surpluses_mw_.end();
    return limits_.compute_max_shed_mw(set, has_third ? std::max(0.0, third->first) : 0);
  }

  /// The terms of a triple's pairs add up. A pair that is insecure anyway gives way first.
  bool remove_largest_amendment(const ContingencySet& set) {
    if (set.size() < 2) {
      return false;
    }
    const ContingencySet pair =
        std::ranges::max(list_pairs(set), {}, [&](const ContingencySet& item) {
          const double load_mw = table_.get_amended_load_mw(item);
          return std::pair(load_mw > 0 && insecure_pairs_.contains(item[0], item[1]), load_mw);
        });
    if (!table_.remove_amendment(pair)) {
      return false;
    }
    VerificationResults results;
    CaseVerifier(table_, {}).verify_case(pair, 0, results);
    apply_results(results);
    return true;
  }

  /// The triples in which a pair's terms shed the feeders that a later loss of supply counts on.
  std::vector<ContingencySet> list_miscounted_triples(std::span<const ContingencySet> pairs) const {
    std::vector<std::vector<ContingencySet>> triples(pairs.size());
    run_parallel_for(pairs.size(), thread_count_, [&](std::size_t index) {
      const ContingencySet& pair = pairs[index];
      const double load_mw = table_.get_amended_load_mw(pair) - limits_.max_miscounted_mw;
      if (load_mw <= 0 || load_mw <= table_.compute_unamended_load_mw(pair)) {
        return;
      }
      CaseEntry entry = table_.make_case_entry();
      for (const ContingencyId id : participants_) {
        if (id == pair[0] || id == pair[1] || table_.compute_max_loss(id) == 0) {
          continue;
        }
        ContingencySet triple = pair;
        triple.insert(id);
        if (const double sufficient_mw =
                table_.compute_min_load_mw(triple) - limits_.max_miscounted_mw;
            sufficient_mw > 0) {
          table_.compute_members(triple, entry);
          if (table_.get_order().compute_load_mw(entry.shed.members) < sufficient_mw) {
            triples[index].push_back(triple);
          }
        }
      }
    });
    return merge_unique(triples);
  }

  std::vector<ContingencySet> find_triples(bool applies_gains) const {
    return find_insecure_triples(table_, participants_, insecure_pairs_,
                                 {.applies_gains = applies_gains,
                                  .max_evaluation_count = get_budget(max_evaluation_count),
                                  .max_triple_count = get_budget(max_triple_count),
                                  .thread_count = thread_count_,
                                  .overdue_token = overdue_token_});
  }

  /// The budgets are checked between batches, so the result does not depend on the threads.
  void verify_cases(std::span<const ContingencySet> cases, bool is_balance_only = false) {
    while (!cases.empty()) {
      const auto batch = cases.first(std::min(cases.size(), cases_per_task * tasks_per_batch));
      cases = cases.subspan(batch.size());
      const Remedies remedies = {
          .can_amend = amendment_size_ < amendment_budget_,
          .can_optimize = optimization_count_ < get_budget(max_optimization_count),
          .overdue_token = overdue_token_,
          .is_balance_only = is_balance_only,
          .max_miscounted_mw = limits_.max_miscounted_mw,
          .relief_bound = limits_.relief_bound};
      std::vector<VerificationResults> tasks((batch.size() + cases_per_task - 1) / cases_per_task);
      run_parallel_chunks(batch.size(), cases_per_task, thread_count_,
                          [&, verifier = CaseVerifier(table_, remedies)](std::size_t begin,
                                                                         std::size_t size) mutable {
                            for (const ContingencySet& contingencies : batch.subspan(begin, size)) {
                              verifier.verify_case(contingencies,
                                                   compute_max_shed_mw(contingencies),
                                                   tasks[begin / cases_per_task]);
                            }
                          });
      for (const VerificationResults& results : tasks) {
        apply_results(results);
      }
    }
  }

  void apply_results(const VerificationResults& results) {
    std::vector<ContingencySet> insecure_cases = results.insecure_cases;
    for (const Amendment& amendment : results.amendments) {
      if (amendment_size_ > amendment_budget_ + max_amendment_overrun) {
        insecure_cases.push_back(amendment.contingencies);
        continue;
      }
      table_.add_amendment(amendment);
      amendment_size_ += amendment.weights.size() + amendment.plan.ranks.size() / feeders_per_term;
    }
    for (const ContingencySet& insecure : insecure_cases) {
      if (insecure.size() == 2) {
        insecure_pairs_.insert(insecure[0], insecure[1]);
      }
    }
    append(summary_.insecure_cases, insecure_cases);
    optimization_count_ += results.optimization_count;
  }

  std::vector<ContingencySet> list_dependent_pairs() const {
    const PairFilter filter(table_, participants_, thread_count_);
    std::vector<std::vector<ContingencySet>> pairs(participants_.size());
    // Consecutive first members read the same cache lines of each second member's vectors.
    run_parallel_chunks(
        pairs.size(), filtered_members_per_task, thread_count_, [&](auto begin, auto size) {
          for (std::size_t second = begin + 1; second < participants_.size(); ++second) {
            for (std::size_t first = begin; first < std::min(begin + size, second); ++first) {
              if (const ContingencySet pair = {participants_[first], participants_[second]};
                  !filter.is_independent(pair)) {
                pairs[first].push_back(pair);
              }
            }
          }
        });
    return merge_unique(pairs);
  }

  /// Both lists, and the result, are in ascending order.
  std::vector<ContingencySet> select_coupled_triples(
      const std::vector<ContingencySet>& triples,
      const std::vector<ContingencySet>& dependent_pairs) const {
    const auto coupled = merge_unique<ContingencySet>(
        {list_close_triples(model_, table_.get_outages(), participants_, dependent_pairs,
                            thread_count_),
         list_supply_triples(table_.get_common(), participants_), list_named_triples(model_)});
    std::vector<ContingencySet> selected;
    std::ranges::set_intersection(triples, coupled, std::back_inserter(selected));
    return selected;
  }

  /// Of the triples that are not verified. Both lists, and the result, are in ascending order.
  std::vector<ContingencySet> select_unit_triples(
      const std::vector<ContingencySet>& triples,
      const std::vector<ContingencySet>& verified) const {
    const OutageModel& outages = table_.get_outages();
    std::vector<ContingencySet> selected;
    if (outages.get_unit_trips() != nullptr) {
      std::ranges::set_difference(triples, verified, std::back_inserter(selected));
    }
    std::erase_if(selected, [&](const ContingencySet& set) {
      return set.size() < ContingencySet::max_size || outages.list_tripped_units(set).empty();
    });
    selected.resize(std::min(selected.size(), get_budget(max_unit_triple_count)));
    return selected;
  }

  const GridModel& model_;
  DraftTable& table_;
  const ShedLimits& limits_;
  const std::vector<ContingencyId>& participants_;
  std::size_t thread_count_;
  std::stop_token overdue_token_;
  VerificationSummary& summary_;
  PairSet insecure_pairs_;
  /// Of the armed singles, in descending order.
  std::vector<std::pair<double, ContingencyId>> surpluses_mw_;
  std::size_t amendment_budget_ = get_budget(max_amendment_size);
  std::size_t amendment_size_ = 0;
  std::size_t optimization_count_ = 0;
};

bool has_empty_entry(const DraftTable& table, ContingencyId id) {
  return table.get_singles()[id].shed.members.empty() &&
         table.get_common().contingencies[id].units.empty();
}

/// The pairs and triples that need a shed for the balance, and in which a loss is not armed or a
/// line lacks its reserves.
std::vector<ContingencySet> list_miscounted_deficits(const DraftTable& table,
                                                     std::vector<ContingencyId> participants) {
  const CommonSection& common = table.get_common();
  const auto get_loss = [&](ContingencyId id) { return table.compute_loss({id}); };
  std::erase_if(participants, [&](ContingencyId id) {
    return get_loss(id) == 0 && !table.get_singles()[id].lacks_reserves;
  });
  const auto counted = std::ranges::stable_partition(participants, [&](ContingencyId id) {
    return get_loss(id) == 0 || common.contingencies[id].state != ContingencyState::armed;
  });
  std::vector<ContingencySet> cases;
  for (auto first = participants.begin(); first != counted.begin(); ++first) {
    for (auto second = first + 1; second != participants.end(); ++second) {
      const std::uint64_t pair_loss = get_loss(*first) + get_loss(*second);
      if (pair_loss > common.balance_headroom) {
        cases.push_back({*first, *second});
        continue;
      }
      for (auto third = second + 1; third != participants.end(); ++third) {
        if (pair_loss + get_loss(*third) > common.balance_headroom) {
          cases.push_back({*first, *second, *third});
        }
      }
    }
  }
  return cases;
}

}  // namespace

VerificationSummary secure_table(const GridModel& model, DraftTable& table,
                                 const ShedLimits& limits, const ComputeOptions& options,
                                 const std::vector<ContingencySet>& unbalanced_cases) {
  // A set is alarmed already if a member is insecure, or needs a shed and is not armed.
  VerificationSummary summary;
  VerificationResults results;
  std::vector<ContingencyId> participants;
  CaseVerifier verifier(table, {});
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const ContingencyState state = table.get_common().contingencies[id].state;
    if (state == ContingencyState::out_of_service) {
      continue;
    }
    ++summary.case_count;
    if (verifier.verify_case({id}, 0, results) &&
        (state == ContingencyState::armed || has_empty_entry(table, id)) &&
        !std::ranges::binary_search(unbalanced_cases, ContingencySet{id})) {
      participants.push_back(id);
    }
  }
  summary.insecure_cases = std::move(results.insecure_cases);
  if (options.includes_combinations) {
    summary.max_verified_size = ContingencySet::max_size;
    if (const std::uint64_t count = participants.size(); count > 1) {
      summary.case_count += count * (count - 1) / 2 + count * (count - 1) * (count - 2) / 6;
      CombinationSearch(model, table, limits, participants, options, summary).run();
      summary.is_overdue = options.overdue_token.stop_requested();
      append(summary.insecure_cases, list_miscounted_deficits(table, participants));
      if (const UnitTrips* const trips = table.get_outages().get_unit_trips()) {
        append(summary.insecure_cases, trips->list_sets_above_cap(participants));
      }
    }
  }
  append(summary.insecure_cases, unbalanced_cases);
  sort_unique(summary.insecure_cases);
  return summary;
}

}  // namespace ras
