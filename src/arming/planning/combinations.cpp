#include "arming/planning/combinations.hpp"

#include <utility>

#include "arming/analysis/coupled_triples.hpp"
#include "arming/analysis/excess_search.hpp"
#include "arming/analysis/miscounted_triples.hpp"
#include "arming/analysis/triple_search.hpp"
#include "arming/planning/kept_pairs.hpp"
#include "base/parallel_for.hpp"
#include "base/phase_marks.hpp"
#include "base/sort_unique.hpp"

namespace ras {
namespace {

struct Batching {
  std::size_t cases_per_task = 0;
  std::size_t tasks_per_batch = 0;
};

/// Adjacent cases share a member, and those of a few members need linear programs.
constexpr Batching mixed_batching = {4, 1024};
/// For cases that take no linear program, and for cases that all do.
constexpr Batching screen_batching = {256, 256};
constexpr Batching restore_batching = {32, 2048};
constexpr Batching program_batching = {1, 512};

// Budgets, for each participant. They bound the time and the size of the table on any grid; a
// case that they leave insecure is alarmed.
constexpr std::size_t max_optimization_count = 10;
/// The same for the pairs that could stay as they were. Weighed in journal/live-tables.md.
constexpr std::size_t participants_per_pair_review = 4;
constexpr std::size_t min_pair_review_count = 100;
/// In terms. A term takes about as many bytes as feeders_per_term feeders of an explicit entry.
constexpr std::size_t max_amendment_size = 250;
constexpr std::size_t feeders_per_term = 8;
/// In terms. The batch that uses up the budget may exceed it by this much, which keeps a zone's
/// section well within the size that its decoder accepts.
constexpr std::size_t max_amendment_overrun = 100'000;
/// A feeder of an explicit entry takes up to two bytes of its zone's section from format level 2,
/// and up to four below it. These leave room for the rest of the section.
constexpr std::size_t section_bytes_per_feeder = 3;
constexpr std::size_t level_1_section_bytes_per_feeder = 7;
/// With more insecure triples than this, only the coupled ones are amended.
constexpr std::size_t max_selected_triple_count = 100;
/// A unit's trip moves flows in the whole grid, so triples that are not coupled overload more
/// branches. This many of those with a unit are amended last, with this many further terms.
constexpr std::size_t max_unit_triple_count = 400;
constexpr std::size_t max_unit_amendment_size = 400;
/// See TripleSearchOptions.
constexpr std::size_t max_evaluation_count = 20000;
constexpr std::size_t max_triple_count = 3000;

/// See TripleSearchOptions::max_work_count.
constexpr std::uint64_t amendment_work_count = 20;
/// Each table with a deadline restores and encodes these. The coupled ones come first.
constexpr std::size_t max_kept_triple_count = 50'000;

KeptAmendment keep_amendment(const ShedOrder& order, const Amendment& amendment) {
  KeptAmendment kept{.contingencies = amendment.contingencies,
                     .feeders = order.list_feeder_ids(amendment.plan.ranks),
                     .branches = amendment.plan.binding_branches};
  kept.levels.reserve(amendment.weights.size());
  for (const ListWeight& weight : amendment.weights) {
    kept.levels.push_back({weight.list->key, static_cast<std::uint32_t>(weight.level)});
  }
  return kept;
}

class CombinationSearch {
 public:
  CombinationSearch(const GridModel& model, DraftTable& table, const ShedLimits& limits,
                    const std::vector<ContingencyId>& participants, const ComputeOptions& options,
                    const KeptSingles& kept, PairUnitPlanner* pair_units,
                    VerificationSummary& summary)
      : model_(model),
        table_(table),
        limits_(limits),
        participants_(participants),
        thread_count_(options.thread_count),
        options_(options),
        kept_(kept),
        pair_units_(pair_units),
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

  void run(ExcessProof& proof) {
    const KeptPairs kept_pairs(table_, kept_);
    std::vector<ContingencySet> pairs;
    run_concurrently(
        thread_count_,
        {[&] { pairs = kept_pairs.list_dependent_pairs(participants_, thread_count_); },
         [&] { prepare_kept_amendments(); }});
    mark_phase_end("pair_filter");
    secure_pairs(pairs, kept_pairs);
    add_pending_amendments();
    mark_phase_end("pair_programs");
    if (pair_units_ != nullptr) {
      pair_units_->arm_pairs(summary_.insecure_cases, options_, kept_);
    }
    mark_phase_end("pair_units");
    reduce_pair_terms(proof);
    mark_phase_end("pair_excess");
    if (options_.next_plan != nullptr) {
      store_insecure_pairs(*options_.next_plan);
    }
    std::vector<Amendment> pair_amendments = std::exchange(amendments_, {});
    added_count_ = 0;
    bool has_triples = false;
    run_concurrently(thread_count_, {[&] { has_triples = secure_triples(pairs); },
                                     [&] { store_pair_amendments(std::move(pair_amendments)); }});
    add_pending_amendments();
    mark_phase_end("triples");
    if (options_.next_plan != nullptr) {
      options_.next_plan->defers_triples = !has_triples;
    }
    summary_.max_verified_size = has_triples ? 3 : 2;
    if (pair_units_ != nullptr) {
      pair_units_->update_alarms(participants_, has_triples, summary_.insecure_cases);
    }
    const std::uint64_t count = participants_.size();
    summary_.case_count +=
        count * (count - 1) / 2 + (has_triples ? count * (count - 1) * (count - 2) / 6 : 0);
  }

 private:
  using ProcessCase =
      std::function<void(CaseVerifier&, const ContingencySet&, VerificationResults&)>;

  void prepare_kept_amendments() {
    if (kept_.plan != nullptr && !is_fully_reviewed(table_.get_singles().size())) {
      table_.get_relief_lists().set_previous_thresholds(kept_.plan->list_thresholds);
      amendments_.reserve(kept_.plan->pair_amendments.size() * 5 / 4);
    }
  }

  /// The linear programs come last and in order of need, so an overdue table omits the least.
  void secure_pairs(std::span<const ContingencySet> pairs, const KeptPairs& kept) {
    process_cases(pairs, screen_batching, [&](auto& verifier, const auto& pair, auto& results) {
      kept.check_pair(verifier, pair, results);
    });
    mark_phase_end("pair_screen");
    const std::vector<ContingencySet> due_pairs = kept.extract_due_pairs(
        reviewed_pairs_,
        std::max(min_pair_review_count, participants_.size() / participants_per_pair_review));
    process_cases(reviewed_pairs_, screen_batching,
                  [&](auto& verifier, const auto& pair, auto& results) {
                    kept.keep_pair(verifier, pair, results);
                  });
    // A partial relief takes twice as long as the attempt to secure a pair, so it gives way to
    // that.
    const bool has_enough_programs = failed_pairs_.size() <= get_budget(max_optimization_count);
    process_cases(failed_pairs_, program_batching,
                  [&](auto& verifier, const auto& pair, auto& results) {
                    verifier.verify_failed_pair(pair, has_enough_programs, results);
                  });
    process_cases(unrelievable_pairs_, program_batching,
                  [&](auto& verifier, const auto& pair, auto& results) {
                    verifier.verify_failed_pair(pair, true, results);
                  });
    process_cases(due_pairs, program_batching,
                  [&](auto& verifier, const auto& pair, auto& results) {
                    if (options_.overdue_token.stop_requested() || !can_optimize()) {
                      kept.keep_pair(verifier, pair, results);
                    } else {
                      verifier.verify_case(pair, results);
                    }
                  });
  }

  /// Returns whether it has verified all of them.
  bool secure_triples(const std::vector<ContingencySet>& pairs) {
    if (search_triples(pairs)) {
      return true;
    }
    if (options_.amends_coupled_triples) {
      amend_coupled_triples();
    } else {
      restore_triples(pairs);
    }
    return false;
  }

  bool can_optimize() const { return optimization_count_ < get_budget(max_optimization_count); }

  void reduce_pair_terms(ExcessProof& proof) {
    // Units raise the limits of their pair's triples, so a pass that removes any is no proof.
    for (bool has_removed_units = true; std::exchange(has_removed_units, false);) {
      reduce_excessive_terms(
          table_, limits_, thread_count_,
          [&](const ContingencySet& set, double) {
            if (pair_units_ != nullptr && pair_units_->remove_units(set)) {
              has_removed_units = true;
              return true;
            }
            return remove_largest_amendment(set);
          },
          proof);
    }
  }

  std::shared_ptr<TriplePlan> make_triple_plan(std::uint64_t work_count = 0) const {
    return std::make_shared<TriplePlan>(TriplePlan{
        .work_count = work_count,
        .pair_units = pair_units_ != nullptr ? pair_units_->get_pairs() : PairUnitSets{}});
  }

  void store_pair_amendments(std::vector<Amendment> amendments) const {
    if (options_.next_plan == nullptr) {
      return;
    }
    std::vector<std::pair<ContingencySet, std::size_t>> indices;
    for (std::size_t index = 0; index < amendments.size(); ++index) {
      if (table_.get_amended_load_mw(amendments[index].contingencies) > 0) {
        indices.emplace_back(amendments[index].contingencies, index);
      }
    }
    sort_unique(indices);
    std::vector<KeptAmendment>& kept = options_.next_plan->pair_amendments;
    kept.resize(indices.size());
    run_parallel_chunks(indices.size(), screen_batching.cases_per_task, thread_count_,
                        [&](std::size_t begin, std::size_t size) {
                          for (std::size_t index = begin; index < begin + size; ++index) {
                            kept[index] = keep_amendment(
                                table_.get_order(),
                                std::exchange(amendments[indices[index].second], {}));
                          }
                        });
  }

  void store_insecure_pairs(TablePlan& plan) {
    if (pair_units_ != nullptr) {
      plan.pair_units = pair_units_->get_pairs();
    }
    sort_unique(postponed_cases_);
    std::ranges::copy_if(summary_.insecure_cases, std::back_inserter(plan.insecure_pairs),
                         [&](const ContingencySet& set) {
                           return set.size() == 2 &&
                                  !std::ranges::binary_search(postponed_cases_, set);
                         });
    sort_unique(plan.insecure_pairs);
  }

  /// Returns false, and leaves the table as it is, if the search takes too much work or time.
  bool search_triples(const std::vector<ContingencySet>& pairs) {
    const TriplePlan* const kept = options_.kept_triples;
    // Hysteresis, so that a grid near the bound does not start a search in vain in every other
    // table.
    const bool has_deferred = options_.kept_plan != nullptr && options_.kept_plan->defers_triples;
    // A new leader has no search of its own yet, and follows its predecessor.
    if (kept != nullptr
            ? kept->work_count > options_.max_triple_work_count / 4 * (has_deferred ? 3 : 4)
            : has_deferred && options_.max_triple_work_count <= max_prompt_triple_work_count) {
      return false;
    }
    auto plan = make_triple_plan();
    const auto insecure = find_triples(false, *plan);
    auto selected = insecure;
    if (insecure && !table_.get_outages().has_unit_gains()) {
      selected = find_triples(true, *plan);
      if (selected) {
        selected = merge_unique<ContingencySet>({*insecure, *selected});
      }
    }
    if (insecure && selected) {
      amend_triples(pairs, *insecure, std::move(*selected), *plan);
    } else if (kept != nullptr) {
      plan->amendments = kept->amendments;
      plan->insecure_cases = kept->insecure_cases;
    }
    if (options_.next_plan != nullptr) {
      options_.next_plan->triples = std::move(plan);
    }
    return selected.has_value();
  }

  void amend_triples(const std::vector<ContingencySet>& pairs,
                     const std::vector<ContingencySet>& insecure,
                     std::vector<ContingencySet> selected, TriplePlan& plan) {
    const auto earlier_count = std::ssize(summary_.insecure_cases);
    std::erase_if(selected, [](const ContingencySet& set) { return set.size() < 3; });
    if (selected.size() > get_budget(max_selected_triple_count)) {
      std::vector<ContingencySet> coupled;
      std::ranges::set_intersection(selected, list_coupled_triples(), std::back_inserter(coupled));
      selected = std::move(coupled);
    }
    verify_cases(selected);
    std::vector<ContingencySet> miscounted;
    std::ranges::set_difference(find_miscounted_triples(pairs), selected,
                                std::back_inserter(miscounted));
    complete_balances(miscounted);
    const std::vector<ContingencySet> unit_triples =
        select_unit_triples(insecure, merge_unique<ContingencySet>({selected, miscounted}));
    amendment_budget_ = amendment_size_ + get_budget(max_unit_amendment_size);
    verify_cases(unit_triples);
    append(selected, unit_triples);
    sort_unique(selected);
    plan.work_count += amendment_work_count * selected.size();
    if (options_.next_plan != nullptr) {
      store_triples(std::span(summary_.insecure_cases).subspan(earlier_count), plan);
    }
    std::ranges::set_difference(insecure, selected, std::back_inserter(summary_.insecure_cases));
  }

  /// A complete search of such a grid finds so many insecure triples that it amends only these.
  void amend_coupled_triples() {
    std::vector<ContingencySet> triples = list_coupled_triples();
    std::erase_if(triples, [&](const ContingencySet& triple) { return !is_in_scope(triple); });
    const auto earlier_count = std::ssize(summary_.insecure_cases);
    process_cases(
        triples, mixed_batching,
        [&](CaseVerifier& verifier, const ContingencySet& triple, VerificationResults& results) {
          if (!options_.overdue_token.stop_requested() && !verifier.has_secure_flows(triple)) {
            verifier.verify_case(triple, results);
          }
        });
    if (options_.next_plan != nullptr) {
      auto plan = make_triple_plan(UINT64_MAX);
      store_triples(std::span(summary_.insecure_cases).subspan(earlier_count), *plan);
      options_.next_plan->triples = std::move(plan);
    }
  }

  /// Whether no member and no pair of the triple is alarmed already.
  bool is_in_scope(const ContingencySet& triple) const {
    return std::ranges::all_of(
               triple,
               [&](ContingencyId id) { return std::ranges::binary_search(participants_, id); }) &&
           std::ranges::none_of(list_pairs(triple), [&](const ContingencySet& pair) {
             return insecure_pairs_.contains(pair[0], pair[1]);
           });
  }

  /// Each table completes the balance itself, so only the amendments for branches are kept.
  void store_triples(std::span<const ContingencySet> insecure, TriplePlan& plan) const {
    for (const Amendment& amendment : amendments_) {
      if ((!amendment.weights.empty() || !amendment.plan.binding_branches.empty()) &&
          plan.amendments.size() < max_kept_triple_count) {
        plan.amendments.push_back(keep_amendment(table_.get_order(), amendment));
      }
    }
    // With gains, a triple can have been amended twice. The later amendment secures it.
    std::ranges::reverse(plan.amendments);
    std::ranges::stable_sort(plan.amendments, {}, &KeptAmendment::contingencies);
    plan.amendments.erase(
        std::ranges::unique(plan.amendments, {}, &KeptAmendment::contingencies).begin(),
        plan.amendments.end());
    plan.insecure_cases = {insecure.begin(), insecure.end()};
    sort_unique(plan.insecure_cases);
  }

  /// Only the triples of the named groups are verified. The frequency of the others must be secure
  /// as that of any set.
  void restore_triples(const std::vector<ContingencySet>& pairs) {
    static const TriplePlan no_plan;
    const TriplePlan& kept = options_.kept_triples != nullptr ? *options_.kept_triples : no_plan;
    std::vector<ContingencySet> named = list_named_triples(model_);
    std::erase_if(named, [&](const ContingencySet& triple) { return !is_in_scope(triple); });
    verify_cases(named);
    const auto is_kept = [&](const ContingencySet& triple) {
      return is_in_scope(triple) && !std::ranges::binary_search(named, triple);
    };
    std::ranges::copy_if(kept.insecure_cases, std::back_inserter(summary_.insecure_cases), is_kept);
    std::vector<ContingencySet> restored;
    restored.reserve(kept.amendments.size());
    for (const KeptAmendment& amendment : kept.amendments) {
      if (is_kept(amendment.contingencies) && table_.can_have_terms(amendment.contingencies)) {
        restored.push_back(amendment.contingencies);
      }
    }
    std::vector<ContingencySet> miscounted;
    std::ranges::set_difference(find_miscounted_triples(pairs),
                                merge_unique<ContingencySet>({named, restored}),
                                std::back_inserter(miscounted));
    complete_balances(miscounted);
    // The search that found them has applied the budgets.
    amendment_budget_ = SIZE_MAX - max_amendment_overrun;
    process_cases(
        restored, restore_batching,
        [&](CaseVerifier& verifier, const ContingencySet& triple, VerificationResults& results) {
          verifier.restore_triple(triple, find_amendment(kept.amendments, triple), results);
        });
  }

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
    CaseVerifier(table_, {}).verify_case(pair, results);
    apply_results(results);
    return true;
  }

  std::vector<ContingencySet> find_miscounted_triples(std::span<const ContingencySet> pairs) const {
    return list_miscounted_triples(table_, participants_, pairs, limits_.max_miscounted_mw,
                                   thread_count_);
  }

  std::optional<std::vector<ContingencySet>> find_triples(bool applies_gains,
                                                          TriplePlan& plan) const {
    TripleSearchResult result =
        find_insecure_triples(table_, participants_, insecure_pairs_,
                              {.applies_gains = applies_gains,
                               .max_evaluation_count = get_budget(max_evaluation_count),
                               .max_triple_count = get_budget(max_triple_count),
                               .thread_count = thread_count_,
                               .overdue_token = options_.overdue_token,
                               .max_work_count = options_.max_triple_work_count});
    plan.work_count = std::max(plan.work_count, result.work_count);
    return std::move(result.insecure_cases);
  }

  void verify_cases(std::span<const ContingencySet> cases) {
    process_cases(cases, mixed_batching,
                  [&](CaseVerifier& verifier, const ContingencySet& set,
                      VerificationResults& results) { verifier.verify_case(set, results); });
  }

  void complete_balances(std::span<const ContingencySet> triples) {
    process_cases(triples, mixed_batching, [&](auto& verifier, const auto& triple, auto& results) {
      if (table_.can_have_terms(triple)) {
        verifier.restore_triple(triple, nullptr, results);
      }
    });
  }

  /// The check of a set reads no term of another set of its size, so the table takes them in bulk.
  void add_pending_amendments() {
    table_.add_amendments(
        std::span(amendments_).subspan(std::exchange(added_count_, amendments_.size())),
        thread_count_);
  }

  /// The budgets are checked between batches, so the result does not depend on the threads.
  void process_cases(std::span<const ContingencySet> cases, Batching batching,
                     const ProcessCase& process_case) {
    const std::size_t cases_per_task = batching.cases_per_task;
    while (!cases.empty()) {
      const auto batch =
          cases.first(std::min(cases.size(), cases_per_task * batching.tasks_per_batch));
      cases = cases.subspan(batch.size());
      const Remedies remedies = {.can_amend = amendment_size_ < amendment_budget_,
                                 .can_optimize = can_optimize(),
                                 .overdue_token = options_.overdue_token,
                                 .max_miscounted_mw = limits_.max_miscounted_mw,
                                 .relief_bound = limits_.relief_bound,
                                 .compute_max_shed_mw = [this](const ContingencySet& set) {
                                   return compute_max_shed_mw(set);
                                 }};
      std::vector<VerificationResults> tasks((batch.size() + cases_per_task - 1) / cases_per_task);
      run_parallel_chunks(batch.size(), cases_per_task, thread_count_,
                          [&, verifier = CaseVerifier(table_, remedies, &norms_)](
                              std::size_t begin, std::size_t size) mutable {
                            for (const ContingencySet& contingencies : batch.subspan(begin, size)) {
                              process_case(verifier, contingencies, tasks[begin / cases_per_task]);
                            }
                          });
      for (VerificationResults& results : tasks) {
        apply_results(results);
      }
    }
  }

  /// Returns false, and counts none, if one of their zones has no room for them.
  bool try_count_feeders(std::span<const Rank> ranks) {
    const std::size_t max_count =
        options_.max_zone_section_size / (options_.format_level >= FormatLevel::level_2
                                              ? section_bytes_per_feeder
                                              : level_1_section_bytes_per_feeder);
    const auto get_count = [&](Rank rank) -> std::size_t& {
      return zone_feeder_counts_[table_.get_order().feeders[rank].zone];
    };
    std::ranges::for_each(ranks, [&](Rank rank) { ++get_count(rank); });
    if (std::ranges::any_of(ranks, [&](Rank rank) { return get_count(rank) > max_count; })) {
      std::ranges::for_each(ranks, [&](Rank rank) { --get_count(rank); });
      return false;
    }
    return true;
  }

  void apply_results(VerificationResults& results) {
    std::vector<ContingencySet> insecure_cases = results.insecure_cases;
    for (Amendment& amendment : results.amendments) {
      if (amendment_size_ > amendment_budget_ + max_amendment_overrun ||
          !try_count_feeders(amendment.plan.ranks)) {
        insecure_cases.push_back(amendment.contingencies);
        continue;
      }
      amendment_size_ += amendment.weights.size() + amendment.plan.ranks.size() / feeders_per_term;
      amendments_.push_back(std::move(amendment));
    }
    for (const ContingencySet& insecure : insecure_cases) {
      if (insecure.size() == 2) {
        insecure_pairs_.insert(insecure[0], insecure[1]);
      }
    }
    append(summary_.insecure_cases, insecure_cases);
    append(postponed_cases_, results.postponed_cases);
    append(failed_pairs_, results.failed_pairs);
    append(unrelievable_pairs_, results.unrelievable_pairs);
    append(reviewed_pairs_, results.reviewed_pairs);
    optimization_count_ += results.optimization_count;
  }

  /// In ascending order.
  std::vector<ContingencySet> list_coupled_triples() const {
    return merge_unique<ContingencySet>(
        {list_close_triples(model_, table_.get_outages(), participants_, thread_count_),
         list_supply_triples(table_.get_common(), participants_), list_named_triples(model_)});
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
  const ComputeOptions& options_;
  const KeptSingles& kept_;
  PairUnitPlanner* pair_units_;
  /// Of the pairs, and then of the triples.
  std::vector<Amendment> amendments_;
  /// How many of them the table has.
  std::size_t added_count_ = 0;
  /// See VerificationResults.
  std::vector<ContingencySet> postponed_cases_;
  std::vector<ContingencySet> failed_pairs_;
  std::vector<ContingencySet> unrelievable_pairs_;
  std::vector<ContingencySet> reviewed_pairs_;
  VerificationSummary& summary_;
  PairSet insecure_pairs_;
  BlockNorms norms_{table_};
  /// Of the armed singles, in descending order.
  std::vector<std::pair<double, ContingencyId>> surpluses_mw_;
  std::size_t amendment_budget_ = get_budget(max_amendment_size);
  std::size_t amendment_size_ = 0;
  std::vector<std::size_t> zone_feeder_counts_ =
      std::vector<std::size_t>(table_.get_common().zone_count);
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
                                 const KeptSingles& kept,
                                 const std::vector<ContingencySet>& unbalanced_cases,
                                 PairUnitPlanner* pair_units, ExcessProof& proof) {
  // A set is alarmed already if a member is insecure, or needs a shed and is not armed.
  VerificationSummary summary;
  std::vector<ContingencyId> participants;
  std::vector<std::uint8_t> is_secure(model.contingencies.size());
  run_parallel_for(is_secure.size(), options.thread_count,
                   [&, verifier = CaseVerifier(table, {})](ContingencyId id) mutable {
                     VerificationResults results;
                     is_secure[id] = table.get_common().contingencies[id].state !=
                                                 ContingencyState::out_of_service &&
                                             verifier.verify_case({id}, results)
                                         ? 1
                                         : 0;
                   });
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const ContingencyState state = table.get_common().contingencies[id].state;
    if (state == ContingencyState::out_of_service) {
      continue;
    }
    ++summary.case_count;
    if (is_secure[id] == 0) {
      summary.insecure_cases.push_back({id});
    } else if ((state == ContingencyState::armed || has_empty_entry(table, id)) &&
               !std::ranges::binary_search(unbalanced_cases, ContingencySet{id})) {
      participants.push_back(id);
    }
  }
  if (options.includes_combinations) {
    summary.max_verified_size = ContingencySet::max_size;
    if (participants.size() > 1) {
      const auto search = std::make_shared<CombinationSearch>(model, table, limits, participants,
                                                              options, kept, pair_units, summary);
      search->run(proof);
      summary.working_memory = search;
      summary.is_overdue = options.overdue_token.stop_requested();
      append(summary.insecure_cases, list_miscounted_deficits(table, participants));
      if (const UnitTrips* const trips = table.get_outages().get_unit_trips()) {
        // The cap keeps the frequency secure, so an unverified triple needs no alarm.
        append(summary.insecure_cases,
               trips->list_sets_above_cap(participants, summary.max_verified_size));
      }
    }
  }
  append(summary.insecure_cases, unbalanced_cases);
  return summary;
}

}  // namespace ras
