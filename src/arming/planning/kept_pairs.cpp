#include "arming/planning/kept_pairs.hpp"

#include <numeric>

#include "arming/analysis/pair_filter.hpp"
#include "base/parallel_for.hpp"
#include "base/sort_unique.hpp"

namespace ras {
namespace {

/// A review leaves a secure amendment as it is while the entry is within this multiple of a new
/// one. Each change is sent to every field node.
constexpr double max_kept_load_ratio = 1.03;
constexpr std::size_t first_members_per_tile = 16;

/// Replaces the last amendment of results, which is the new one for the pair of kept.
void prefer_kept_amendment(CaseVerifier& verifier, const KeptAmendment& kept,
                           VerificationResults& results) {
  const Amendment& reviewed = results.amendments.back();
  const auto is_same_level = [](const KeptLevel& level, const ListWeight& weight) {
    return level.list == weight.list->key && level.level == weight.level;
  };
  if (!std::ranges::equal(kept.levels, reviewed.weights, is_same_level) &&
      verifier.try_kept_amendment(kept, results, max_kept_load_ratio * reviewed.load_mw)) {
    results.amendments.erase(results.amendments.end() - 2);
  }
}

}  // namespace

const KeptAmendment* find_amendment(std::span<const KeptAmendment> amendments,
                                    const ContingencySet& set) {
  const auto found = std::ranges::lower_bound(amendments, set, {}, &KeptAmendment::contingencies);
  return found != amendments.end() && found->contingencies == set ? &*found : nullptr;
}

KeptPairs::KeptPairs(const DraftTable& table, const KeptSingles& kept)
    : table_(table),
      kept_(kept),
      amendment_offsets_(table.get_singles().size() + 1),
      amended_pairs_(table.get_singles().size()),
      insecure_pairs_(table.get_singles().size()) {
  if (kept.plan == nullptr) {
    return;
  }
  const auto insert_pair = [&](const ContingencySet& pair, PairSet& pairs) {
    if (pair[1] < table.get_singles().size() && table.can_have_terms(pair)) {
      pairs.insert(pair[0], pair[1]);
    }
  };
  for (const KeptAmendment& amendment : kept.plan->pair_amendments) {
    insert_pair(amendment.contingencies, amended_pairs_);
    if (const ContingencyId first = amendment.contingencies[0];
        first < table.get_singles().size()) {
      ++amendment_offsets_[first + 1];
    }
  }
  std::partial_sum(amendment_offsets_.begin(), amendment_offsets_.end(),
                   amendment_offsets_.begin());
  for (const ContingencySet& pair : kept.plan->insecure_pairs) {
    insert_pair(pair, insecure_pairs_);
  }
}

const KeptAmendment* KeptPairs::find_pair_amendment(const ContingencySet& pair) const {
  if (!amended_pairs_.contains(pair[0], pair[1])) {
    return nullptr;
  }
  return find_amendment(std::span(kept_.plan->pair_amendments)
                            .first(amendment_offsets_[pair[0] + 1])
                            .subspan(amendment_offsets_[pair[0]]),
                        pair);
}

// In tiles of a few first members, which read the same cache lines of each second member's vectors.
std::vector<ContingencySet> KeptPairs::list_dependent_pairs(
    std::span<const ContingencyId> participants, std::size_t thread_count) const {
  const PairFilter filter(table_, participants, thread_count);
  // A kept pair changes only at its review, so that successive tables differ less.
  const auto is_dependent = [&](ContingencyId first, ContingencyId second) {
    return amended_pairs_.contains(first, second) || insecure_pairs_.contains(first, second) ||
           !filter.is_independent({first, second});
  };
  std::vector<std::vector<ContingencySet>> tiles(participants.size() / first_members_per_tile + 1);
  run_parallel_chunks(
      participants.size(), first_members_per_tile, thread_count, [&](auto begin, auto size) {
        for (std::size_t second = begin + 1; second < participants.size(); ++second) {
          for (std::size_t first = begin; first < std::min(begin + size, second); ++first) {
            if (is_dependent(participants[first], participants[second])) {
              tiles[begin / first_members_per_tile].push_back(
                  {participants[first], participants[second]});
            }
          }
        }
      });
  std::vector<ContingencySet> pairs;
  std::ranges::for_each(tiles, [&](const auto& tile) { append(pairs, tile); });
  return pairs;
}

void KeptPairs::check_pair(CaseVerifier& verifier, const ContingencySet& pair,
                           VerificationResults& results) const {
  const KeptAmendment* const amendment = find_pair_amendment(pair);
  const bool was_insecure = insecure_pairs_.contains(pair[0], pair[1]);
  const bool was_amended = amendment != nullptr || was_insecure;
  const auto& singles = table_.get_singles();
  const bool is_unreviewed = was_amended && singles[pair[0]].is_kept && singles[pair[1]].is_kept &&
                             !is_review_due(kept_.snapshot_time, singles.size(), pair[0] + pair[1]);
  if (is_unreviewed && was_insecure && kept_.is_steady) {
    return verifier.keep_insecure_pair(pair, amendment, results);
  }
  if (is_unreviewed && !was_insecure && verifier.try_kept_amendment(*amendment, results)) {
    return;
  }
  const std::size_t amendment_count = results.amendments.size();
  if (verifier.verify_without_program(pair, results)) {
    if (amendment != nullptr && !is_unreviewed && !is_fully_reviewed(singles.size()) &&
        results.amendments.size() == amendment_count + 1) {
      prefer_kept_amendment(verifier, *amendment, results);
    }
    return;
  }
  const bool lacks_relief = !was_insecure && verifier.lacks_relief();
  VerificationResults attempt;
  const bool can_wait = was_insecure || (amendment != nullptr && !is_unreviewed &&
                                         verifier.try_kept_amendment(*amendment, attempt));
  auto& failed_pairs = lacks_relief ? results.unrelievable_pairs : results.failed_pairs;
  (can_wait ? results.reviewed_pairs : failed_pairs).push_back(pair);
}

std::vector<ContingencySet> KeptPairs::extract_due_pairs(
    std::vector<ContingencySet>& reviewed_pairs, std::size_t max_count) const {
  const std::size_t stride = reviewed_pairs.size() / max_count + 1;
  const std::size_t round = get_review_round(kept_.snapshot_time);
  std::vector<ContingencySet> due_pairs;
  std::vector<ContingencySet> later_pairs;
  for (std::size_t index = 0; index < reviewed_pairs.size(); ++index) {
    ((index + round) % stride == 0 ? due_pairs : later_pairs).push_back(reviewed_pairs[index]);
  }
  reviewed_pairs = std::move(later_pairs);
  return due_pairs;
}

void KeptPairs::keep_pair(CaseVerifier& verifier, const ContingencySet& pair,
                          VerificationResults& results) const {
  const KeptAmendment* const amendment = find_pair_amendment(pair);
  if (insecure_pairs_.contains(pair[0], pair[1])) {
    verifier.keep_insecure_pair(pair, amendment, results);
  } else if (!verifier.try_kept_amendment(*amendment, results)) {
    verifier.verify_case(pair, results);
  }
}

}  // namespace ras
