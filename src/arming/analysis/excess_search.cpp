// A branch and bound. The bound of shed_bounds.hpp is at most a sum with one share for each member,
// so members are taken in descending order of share until the sum is within the limit.
//
// Threads check a batch of sets while the table is unchanged, and one then reduces those that they
// have found. The batches depend only on the table, so neither the result nor the counted work
// depends on the threads.

#include "arming/analysis/excess_search.hpp"

#include <ranges>

#include "arming/analysis/excess_bound.hpp"
#include "base/parallel_for.hpp"
#include "base/sort_unique.hpp"

namespace ras {
namespace {

/// After this many reductions of one set, each asks for twice as much.
constexpr int max_exact_round_count = 100;
constexpr std::size_t excess_sets_per_batch = 16384;
constexpr std::size_t excess_sets_per_task = 512;
/// A reduction plans an entry again, which takes about as long as checking this many sets.
constexpr std::uint64_t reduction_work_count = 500;

ExcessProof::Single copy_single(const DraftTable& table, ContingencyId id) {
  ExcessProof::Single single{table.get_common().contingencies[id],
                             table.get_singles()[id].shed.members};
  // Those pairs count as amended.
  single.rule.pair_units.clear();
  return single;
}

bool is_same_single(const ExcessProof::Single& first, const ExcessProof::Single& second) {
  return first.rule == second.rule && first.members.list_ranks() == second.members.list_ranks();
}

/// One pass over the sets that the proof lacks.
class ExcessSearch {
 public:
  /// With an empty reduce_entry, the first excessive set of each size ends the search of that size.
  ExcessSearch(const DraftTable& table, const ShedLimits& limits, std::size_t thread_count,
               const ReduceEntry& reduce_entry, ExcessProof& proof)
      : table_(table),
        limits_(limits),
        thread_count_(thread_count),
        reduce_entry_(reduce_entry),
        proof_(proof),
        bound_(table, limits, thread_count),
        entry_(table.make_case_entry()),
        is_unproved_(table.get_singles().size()) {
    proof.singles.resize(is_unproved_.size());
    for (const ContingencyId id : bound_.get_armed_ids()) {
      ExcessProof::Single single = copy_single(table, id);
      is_unproved_[id] = !proof.singles[id] || !is_same_single(*proof.singles[id], single);
      proof.singles[id] = std::move(single);
    }
  }

  /// Returns whether the table has changed.
  bool run() {
    search_limit(0, limits_.caps_mw);
    is_work_counted_ = true;
    std::vector<double> allowances_mw = limits_.allowances_mw;
    for (const ContingencyId id : bound_.get_armed_ids()) {
      allowances_mw[id] += limits_.compute_unit_allowance_mw({id});
    }
    search_limit(limits_.surplus_mw, allowances_mw);
    search_cuts();
    for (const std::vector<ContingencySet>& sets : remaining_) {
      for (const ContingencyId id : sets | std::views::join) {
        proof_.singles[id].reset();
      }
      if (sets.size() >= max_remaining_count) {
        std::ranges::fill(proof_.singles, std::nullopt);
      }
    }
    return has_changed_;
  }

  std::vector<ContingencySet> list_remaining_sets() const { return merge_unique(remaining_); }

 private:
  /// The most that a contingency adds to a load, less its allowance.
  using Share = std::pair<double, ContingencyId>;

  bool is_searched(std::size_t size) const {
    return (size <= proof_.max_size || !is_work_counted_) &&
           remaining_[size].size() < (reduce_entry_ ? max_remaining_count : 1);
  }

  /// Returns false if the work has run out.
  bool consume_work(std::size_t size, std::uint64_t work_count) {
    if (size == ContingencySet::max_size && is_work_counted_) {
      proof_.max_size = work_count > proof_.remaining_work_count ? size - 1 : proof_.max_size;
      proof_.remaining_work_count -= std::min(work_count, proof_.remaining_work_count);
    }
    return is_searched(size);
  }

  /// The limit of a set is base_mw plus its members' allowances.
  void search_limit(double base_mw, const std::vector<double>& allowances_mw) {
    shares_.clear();
    shares_mw_.resize(is_unproved_.size());
    for (const ContingencyId id : bound_.get_armed_ids()) {
      shares_mw_[id] = bound_.get_member(id).get_share_mw() - allowances_mw[id];
      shares_.emplace_back(shares_mw_[id], id);
    }
    std::ranges::sort(shares_, std::greater{});
    unproved_shares_ = shares_;
    std::erase_if(unproved_shares_,
                  [&](const Share& share) { return !is_unproved_[share.second]; });
    const double slack_mw = base_mw - table_.get_order().max_overshoot_mw;
    for (std::size_t size = 1; size <= ContingencySet::max_size; ++size) {
      extend_set({}, size, {HUGE_VAL, 0}, slack_mw, false);
      check_batch();
    }
    for (const ContingencySet& pair : bound_.get_amended_pairs()) {
      if (bound_.get_charge_mw(pair[1], pair[0]) > subtract_shares(slack_mw, pair)) {
        add_set(pair);
      }
    }
    check_batch();
    for (const ContingencySet& pair : bound_.get_amended_pairs()) {
      add_supersets(pair, subtract_shares(slack_mw, pair));
    }
    check_batch();
  }

  double subtract_shares(double slack_mw, const ContingencySet& pair) const {
    return slack_mw - shares_mw_[pair[0]] - shares_mw_[pair[1]];
  }

  /// A triple is found from its pair with the largest charge. slack_mw is what the shares of the
  /// pair leave.
  void add_supersets(const ContingencySet& pair, double slack_mw) {
    if (!is_searched(ContingencySet::max_size)) {
      return;
    }
    const double charge_mw = bound_.get_charge_mw(pair[1], pair[0]);
    if (bound_.get_member(pair[0]).depth_mw == 0 && bound_.get_member(pair[1]).depth_mw == 0) {
      // Both shares count the feeders that the two entries have in common.
      slack_mw += table_.get_order().compute_shared_load_mw(
          table_.get_singles()[pair[0]].shed.members, table_.get_singles()[pair[1]].shed.members);
    }
    for (const auto& [share_mw, id] : shares_) {
      if (share_mw + 3 * charge_mw <= slack_mw) {
        return;
      }
      const double first_mw = bound_.get_charge_mw(id, pair[0]);
      const double second_mw = bound_.get_charge_mw(id, pair[1]);
      const bool is_repeat = id == pair[0] || id == pair[1];
      if (std::max(first_mw, second_mw) <= charge_mw &&
          share_mw + charge_mw + first_mw + second_mw > slack_mw &&
          (!is_repeat || bound_.get_member(id).can_repeat)) {
        add_set({pair[0], pair[1], id});
      }
    }
  }

  /// The shares do not have the import of a cut, so its supersets have a smaller slack. shares_
  /// must be those for the surplus.
  void search_cuts() {
    const double slack_mw = (1 - ShedLimits::max_cut_share) * limits_.surplus_mw -
                            table_.get_order().max_overshoot_mw - 3 * bound_.find_max_charge_mw();
    for (const LoadCut& cut : limits_.cuts | std::views::join) {
      check_set(cut.lines);
      if (cut.lines.size() < ContingencySet::max_size) {
        extend_set(cut.lines, 1, {HUGE_VAL, 0}, subtract_shares(slack_mw, cut.lines), true);
      }
    }
    check_batch();
  }

  /// Adds the unproved sets with count more members that can exceed slack_mw. None of those members
  /// has a share above max_share.
  void extend_set(const ContingencySet& prefix, std::size_t count, const Share& max_share,
                  double slack_mw, bool is_prefix_unproved) {
    const std::vector<Share>& shares = count > 1 || is_prefix_unproved ? shares_ : unproved_shares_;
    for (auto share = std::ranges::lower_bound(shares, max_share, std::greater{});
         share != shares.end() && double(count) * share->first > slack_mw &&
         is_searched(prefix.size() + count);
         ++share) {
      const auto [share_mw, id] = *share;
      if (!bound_.get_member(id).can_repeat && std::ranges::find(prefix, id) != prefix.end()) {
        continue;
      }
      ContingencySet extended = prefix;
      extended.insert(id);
      if (count == 1) {
        add_set(extended);
      } else {
        extend_set(extended, count - 1, *share, slack_mw - share_mw,
                   is_prefix_unproved || is_unproved_[id]);
      }
    }
  }

  void add_set(const ContingencySet& set) {
    if (consume_work(set.size(), 1)) {
      batch_.push_back(set);
    }
    if (batch_.size() == excess_sets_per_batch) {
      check_batch();
    }
  }

  void check_batch() {
    std::vector<std::uint8_t> is_excessive(batch_.size());
    run_parallel_chunks(batch_.size(), excess_sets_per_task, thread_count_,
                        [&, entry = entry_](std::size_t begin, std::size_t size) mutable {
                          for (std::size_t index = begin; index < begin + size; ++index) {
                            is_excessive[index] =
                                bound_.compute_excess_mw(batch_[index], entry) > 0 ? 1 : 0;
                          }
                        });
    for (std::size_t index = 0; index < batch_.size(); ++index) {
      if (is_excessive[index] != 0) {
        check_set(batch_[index]);
      }
    }
    batch_.clear();
  }

  void check_set(const ContingencySet& set) {
    for (int round = 0; consume_work(set.size(), round == 0 ? 1 : reduction_work_count); ++round) {
      const double excess_mw = bound_.compute_excess_mw(set, entry_);
      if (excess_mw <= 0) {
        return;
      }
      // A loss far above the sheddable load changes no entry until most of it has been trimmed.
      const int doubling_count = std::max(0, round - max_exact_round_count);
      if (!reduce_entry_ ||
          !reduce_entry_(set, std::ldexp(excess_mw + ExcessBound::tolerance_mw, doubling_count))) {
        remaining_[set.size()].push_back(set);
        return;
      }
      has_changed_ = true;
      std::ranges::for_each(set, [&](ContingencyId id) { update_member(id); });
    }
  }

  /// A single that has changed stays unproved even if a later change restores it.
  void update_member(ContingencyId id) {
    bound_.update_member(id);
    if (proof_.singles[id] && !is_same_single(*proof_.singles[id], copy_single(table_, id))) {
      proof_.singles[id].reset();
    }
  }

  const DraftTable& table_;
  const ShedLimits& limits_;
  std::size_t thread_count_;
  const ReduceEntry& reduce_entry_;
  ExcessProof& proof_;
  ExcessBound bound_;
  CaseEntry entry_;
  /// By contingency, at the start of the pass.
  std::vector<bool> is_unproved_;
  std::vector<double> shares_mw_;
  /// Both are in descending order.
  std::vector<Share> shares_;
  std::vector<Share> unproved_shares_;
  std::vector<ContingencySet> batch_;
  /// By size.
  std::vector<std::vector<ContingencySet>> remaining_{ContingencySet::max_size + 1};
  /// False during the search of the caps, which nothing else would enforce.
  bool is_work_counted_ = false;
  bool has_changed_ = false;
};

}  // namespace

std::vector<ContingencySet> reduce_excessive_entries(const DraftTable& table,
                                                     const ShedLimits& limits,
                                                     std::size_t thread_count,
                                                     const ReduceEntry& reduce_entry,
                                                     ExcessProof& proof) {
  // A reduced single can have other feeders, so only a pass with no change is a proof.
  while (true) {
    if (ExcessSearch search(table, limits, thread_count, reduce_entry, proof); !search.run()) {
      return search.list_remaining_sets();
    }
  }
}

void reduce_excessive_terms(const DraftTable& table, const ShedLimits& limits,
                            std::size_t thread_count, const ReduceEntry& reduce_entry,
                            ExcessProof& proof) {
  ExcessSearch(table, limits, thread_count, reduce_entry, proof).run();
}

std::uint32_t find_max_proved_size(const DraftTable& table, const ShedLimits& limits,
                                   std::size_t thread_count, const ExcessProof& proof) {
  ExcessProof own_proof{proof.remaining_work_count, proof.max_size};
  const ReduceEntry no_reduction;
  ExcessSearch search(table, limits, thread_count, no_reduction, own_proof);
  search.run();
  const std::vector<ContingencySet> excessive = search.list_remaining_sets();
  return excessive.empty() ? own_proof.max_size : excessive.front().size() - 1;
}

}  // namespace ras
