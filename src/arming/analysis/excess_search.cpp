// Threads check a batch of sets while the table is unchanged, and one then reduces those that they
// have found, the largest excess first. The batches depend only on the table, so neither the result
// nor the counted work depends on the threads.

#include "arming/analysis/excess_search.hpp"

#include "arming/analysis/excess_scan.hpp"
#include "base/sort_unique.hpp"

namespace ras {
namespace {

/// Once this many sets of one size and limit could not be reduced, the search goes on only for sets
/// with a larger excess than all of those.
constexpr std::size_t max_remaining_count = 1000;
/// After this many reductions of one set, each asks for twice as much.
constexpr int max_exact_round_count = 100;
/// A reduction plans an entry again, which takes about as long as checking this many sets.
constexpr std::uint64_t reduction_work_count = 500;

ExcessBound& prepare_bound(const DraftTable& table, const ShedLimits& limits,
                           std::size_t thread_count, bool needs_pairs, ExcessProof& proof) {
  if (!proof.bound) {
    proof.bound = std::make_shared<ExcessBound>(table, limits, thread_count);
  }
  if (!proof.has_pairs) {
    proof.bound->update_members();
    if (needs_pairs) {
      proof.bound->add_pairs(compute_term_charges_mw(table, thread_count));
      proof.has_pairs = true;
    }
  }
  return *proof.bound;
}

class ExcessSearch {
 public:
  ExcessSearch(const DraftTable& table, const ShedLimits& limits, std::size_t thread_count,
               const ReduceEntry& reduce_entry, bool changes_singles, ExcessProof& proof)
      : thread_count_(thread_count),
        reduce_entry_(reduce_entry),
        changes_singles_(changes_singles),
        proof_(proof),
        bound_(prepare_bound(table, limits, thread_count, !changes_singles, proof)),
        entry_(table.make_case_entry()) {}

  /// One pass over all sets. Returns whether the table has changed.
  bool run_pass() {
    has_changed_ = false;
    remaining_.clear();
    const bool has_caps = std::ranges::any_of(bound_.get_limits().caps_mw,
                                              [](double cap_mw) { return std::isfinite(cap_mw); });
    for (const LimitKind kind : {LimitKind::caps, LimitKind::surplus}) {
      for (std::size_t size = 1; size <= ContingencySet::max_size; ++size) {
        if (kind == LimitKind::caps ? has_caps : size <= proof_.max_size) {
          search_sets(kind, size);
        }
      }
    }
    return has_changed_;
  }

  std::vector<ContingencySet> list_remaining_sets() const { return merge_unique(remaining_); }

 private:
  bool is_exact(LimitKind kind, std::size_t size) const {
    return kind != LimitKind::caps || size < ContingencySet::max_size ||
           proof_.remaining_cap_work_count > 0;
  }

  /// Returns whether the search of such sets goes on.
  bool consume_work(LimitKind kind, std::size_t size, std::uint64_t work_count) {
    if (size < ContingencySet::max_size) {
      return true;
    }
    if (kind == LimitKind::caps) {
      proof_.remaining_cap_work_count -= std::min(work_count, proof_.remaining_cap_work_count);
      return changes_singles_ || is_exact(kind, size);
    }
    proof_.max_size = work_count > proof_.remaining_work_count ? size - 1 : proof_.max_size;
    proof_.remaining_work_count -= std::min(work_count, proof_.remaining_work_count);
    return size <= proof_.max_size;
  }

  void search_sets(LimitKind kind, std::size_t size) {
    std::vector<ContingencySet>& remaining = remaining_.emplace_back();
    ExcessScan scan(bound_, kind, size, 0, thread_count_);
    double max_remaining_mw = 0;
    double min_excess_mw = 0;
    while (consume_work(kind, size, scan.take_work_count()) &&
           scan.get_max_unchecked_mw() > min_excess_mw) {
      for (const SetExcess& found : scan.check_batch(min_excess_mw, is_exact(kind, size))) {
        if (found.excess_mw <= min_excess_mw) {
          break;
        }
        scan.reset_batch_size();
        if (const double excess_mw = reduce_set(kind, found.set); excess_mw > 0) {
          remaining.push_back(found.set);
          max_remaining_mw = std::max(max_remaining_mw, excess_mw);
          min_excess_mw = remaining.size() < max_remaining_count ? 0 : max_remaining_mw;
        }
      }
    }
    if (!changes_singles_ && !is_exact(kind, size)) {
      remove_capped_terms();
    }
  }

  /// The triples of capped members then have only their singles, which an earlier search has
  /// proved.
  void remove_capped_terms() {
    const std::vector<double>& caps_mw = bound_.get_limits().caps_mw;
    for (ContingencyId first = 0; first < caps_mw.size(); ++first) {
      for (ContingencyId second = 0; second < first; ++second) {
        while (std::isfinite(caps_mw[first] + caps_mw[second]) &&
               reduce_entry_({first, second}, HUGE_VAL)) {
        }
      }
    }
  }

  /// Returns the excess that no reduction removes, or 0.
  double reduce_set(LimitKind kind, const ContingencySet& set) {
    for (int round = 0; consume_work(kind, set.size(), round == 0 ? 1 : reduction_work_count);
         ++round) {
      const double excess_mw = is_exact(kind, set.size())
                                   ? bound_.compute_excess_mw(kind, set, entry_)
                                   : bound_.bound_excess_mw(kind, set);
      if (excess_mw <= 0) {
        break;
      }
      // A loss far above the sheddable load changes no entry until most of it has been trimmed.
      const int doubling_count = std::max(0, round - max_exact_round_count);
      if (!reduce_entry_(set, std::ldexp(excess_mw + ExcessBound::tolerance_mw, doubling_count))) {
        return excess_mw;
      }
      has_changed_ = true;
      if (changes_singles_) {
        std::ranges::for_each(set, [&](ContingencyId id) { bound_.update_member(id); });
      }
    }
    return 0;
  }

  std::size_t thread_count_;
  const ReduceEntry& reduce_entry_;
  bool changes_singles_;
  ExcessProof& proof_;
  ExcessBound& bound_;
  CaseEntry entry_;
  /// For each size and limit of the last pass.
  std::vector<std::vector<ContingencySet>> remaining_;
  bool has_changed_ = false;
};

}  // namespace

std::vector<ContingencySet> reduce_excessive_entries(const DraftTable& table,
                                                     const ShedLimits& limits,
                                                     std::size_t thread_count,
                                                     const ReduceEntry& reduce_entry,
                                                     ExcessProof& proof) {
  ExcessSearch search(table, limits, thread_count, reduce_entry, true, proof);
  // A reduced single can have other feeders, so only a pass with no change is a proof.
  while (search.run_pass()) {
  }
  return search.list_remaining_sets();
}

void reduce_excessive_terms(const DraftTable& table, const ShedLimits& limits,
                            std::size_t thread_count, const ReduceEntry& reduce_entry,
                            ExcessProof& proof) {
  ExcessSearch(table, limits, thread_count, reduce_entry, false, proof).run_pass();
}

std::uint32_t find_max_proved_size(const ExcessBound& bound, std::size_t thread_count,
                                   const ExcessProof& proof) {
  for (std::uint32_t size = 1; size <= proof.max_size; ++size) {
    ExcessScan scan(bound, LimitKind::surplus, size, 0, thread_count);
    for (std::uint64_t work_count = 0; scan.get_max_unchecked_mw() > 0;) {
      work_count += size == ContingencySet::max_size ? scan.take_work_count() : 0;
      if (work_count > proof.remaining_work_count || !scan.check_batch(0).empty()) {
        return size - 1;
      }
    }
  }
  return proof.max_size;
}

}  // namespace ras
