#include "arming/combinations.hpp"

#include "arming/coupled_triples.hpp"
#include "arming/pair_filter.hpp"
#include "arming/parallel_for.hpp"
#include "arming/sort_unique.hpp"

namespace ras {
namespace {

constexpr std::size_t cases_per_task = 16;
constexpr std::size_t tasks_per_batch = 256;

// Budgets, for each participant. They bound the time and the size of the table on any grid; a
// case that they leave insecure is alarmed.
constexpr std::size_t max_optimization_count = 10;
/// In terms. A term takes about as many bytes as feeders_per_term feeders of an explicit entry.
constexpr std::size_t max_amendment_size = 100;
constexpr std::size_t feeders_per_term = 8;
/// With more predicted overloads than this, they are alarmed without a power flow.
constexpr std::size_t max_verified_prediction_count = 20;
/// With more than this, pairs are alarmed in place of their triples.
constexpr std::size_t max_prediction_count = 3000;

template <typename T>
void append(std::vector<T>& values, const std::vector<T>& more) {
  values.insert(values.end(), more.begin(), more.end());
}

class CombinationSearch {
 public:
  CombinationSearch(const GridModel& model, DraftTable& table,
                    const std::vector<ContingencyId>& participants, std::size_t thread_count,
                    VerificationSummary& summary)
      : model_(model),
        table_(table),
        participants_(participants),
        thread_count_(thread_count),
        summary_(summary),
        screen_(table.get_outages(), table.get_singles(), participants),
        is_pair_insecure_(table.get_singles().size(),
                          std::vector<bool>(table.get_singles().size())) {}

  void run() {
    const std::vector<ContingencySet> pairs = list_dependent_pairs();
    verify_cases(pairs);
    summary_.case_count += participants_.size() * (participants_.size() - 1) / 2 - pairs.size();
    const std::vector<ContingencySet> coupled = list_coupled_triples(pairs);
    verify_cases(coupled);

    auto predicted = screen_.predict_overloads(get_budget(max_prediction_count), thread_count_);
    std::erase_if(predicted, [&](const ContingencySet& set) {
      return set.size() == 3 &&
             (has_insecure_pair(set) || std::ranges::binary_search(coupled, set));
    });
    const auto triples = std::ranges::find(predicted, 3, &ContingencySet::size);
    if (predicted.size() <= get_budget(max_verified_prediction_count)) {
      verify_cases({triples, predicted.end()});
      predicted.erase(triples, predicted.end());
    }
    append(summary_.insecure_cases, predicted);
  }

 private:
  std::size_t get_budget(std::size_t count_per_participant) const {
    // A small grid is cheap in any case, and its cases are all coupled.
    constexpr std::size_t min_participant_count = 100;
    return count_per_participant * std::max(participants_.size(), min_participant_count);
  }

  bool has_insecure_pair(const ContingencySet& triple) const {
    return is_pair_insecure_[triple[0]][triple[1]] || is_pair_insecure_[triple[0]][triple[2]] ||
           is_pair_insecure_[triple[1]][triple[2]];
  }

  /// The budgets are checked between batches, so the result does not depend on the threads.
  void verify_cases(std::span<const ContingencySet> cases) {
    summary_.case_count += cases.size();
    while (!cases.empty()) {
      const auto batch = cases.first(std::min(cases.size(), cases_per_task * tasks_per_batch));
      cases = cases.subspan(batch.size());
      const Remedies remedies = {
          .can_amend = amendment_size_ < get_budget(max_amendment_size),
          .can_optimize = optimization_count_ < get_budget(max_optimization_count)};
      std::vector<VerificationResults> tasks((batch.size() + cases_per_task - 1) / cases_per_task);
      run_parallel_for(tasks.size(), thread_count_, [&](std::size_t task) {
        CaseVerifier verifier(table_, remedies);
        const auto rest = batch.subspan(task * cases_per_task);
        for (const ContingencySet& contingencies :
             rest.first(std::min(rest.size(), cases_per_task))) {
          verifier.verify_case(contingencies, tasks[task]);
        }
      });
      for (const VerificationResults& results : tasks) {
        apply_results(results);
      }
    }
  }

  void apply_results(const VerificationResults& results) {
    for (const Amendment& amendment : results.amendments) {
      table_.add_amendment(amendment);
      amendment_size_ += amendment.weights.size() + amendment.plan.ranks.size() / feeders_per_term;
    }
    for (const ContingencySet& insecure : results.insecure_cases) {
      if (insecure.size() == 2) {
        is_pair_insecure_[insecure[0]][insecure[1]] = true;
      }
    }
    append(summary_.insecure_cases, results.insecure_cases);
    screen_.add_interactions(results.interactions);
    optimization_count_ += results.optimization_count;
  }

  std::vector<ContingencySet> list_dependent_pairs() const {
    const PairFilter filter(table_, participants_);
    std::vector<std::vector<ContingencySet>> pairs(participants_.size());
    run_parallel_for(participants_.size(), thread_count_, [&](std::size_t first) {
      for (std::size_t second = first + 1; second < participants_.size(); ++second) {
        if (const ContingencySet pair = {participants_[first], participants_[second]};
            !filter.is_independent(pair)) {
          pairs[first].push_back(pair);
        }
      }
    });
    return merge_unique(pairs);
  }

  /// In ascending order.
  std::vector<ContingencySet> list_coupled_triples(
      const std::vector<ContingencySet>& dependent_pairs) const {
    auto triples = list_close_triples(model_, table_.get_outages(), participants_, dependent_pairs,
                                      thread_count_);
    append(triples, list_supply_triples(table_.get_common(), participants_));
    std::erase_if(triples, [&](const ContingencySet& triple) { return has_insecure_pair(triple); });
    sort_unique(triples);
    return triples;
  }

  const GridModel& model_;
  DraftTable& table_;
  const std::vector<ContingencyId>& participants_;
  std::size_t thread_count_;
  VerificationSummary& summary_;
  TripleScreen screen_;
  /// By the lower ID, and then the higher.
  std::vector<std::vector<bool>> is_pair_insecure_;
  std::size_t amendment_size_ = 0;
  std::size_t optimization_count_ = 0;
};

}  // namespace

VerificationSummary secure_table(const GridModel& model, DraftTable& table,
                                 const Settings& settings, const ComputeOptions& options,
                                 const std::vector<ContingencySet>& unbalanced_cases) {
  // Only armed, secure contingencies are combined: a set with an insecure one is alarmed already.
  VerificationSummary summary;
  VerificationResults results;
  std::vector<ContingencyId> participants;
  CaseVerifier verifier(table, {});
  for (ContingencyId id = 0; id < settings.modes.size(); ++id) {
    if (table.get_common().contingencies[id].state == ContingencyState::armed) {
      ++summary.case_count;
      if (verifier.verify_case({id}, results) && settings.modes[id] == ContingencyMode::armed &&
          !std::ranges::binary_search(unbalanced_cases, ContingencySet{id})) {
        participants.push_back(id);
      }
    }
  }
  summary.insecure_cases = std::move(results.insecure_cases);
  if (options.includes_combinations && participants.size() > 1) {
    CombinationSearch(model, table, participants, options.thread_count, summary).run();
  }
  append(summary.insecure_cases, unbalanced_cases);
  sort_unique(summary.insecure_cases);
  return summary;
}

}  // namespace ras
