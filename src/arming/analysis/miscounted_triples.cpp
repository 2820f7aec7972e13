// A triple falls short of DraftTable::compute_min_load_mw by at most the load that a pair's terms
// have in common with what the third member adds: its own entry, and a prefix of the balance list.
// That bound clears nearly all triples without their entry.

#include "arming/analysis/miscounted_triples.hpp"

#include "base/parallel_for.hpp"
#include "base/sort_unique.hpp"

namespace ras {
namespace {

constexpr std::size_t miscounted_pairs_per_task = 16;

/// Holds scratch space, so each thread needs its own.
class MiscountSearch {
 public:
  MiscountSearch(const DraftTable& table, std::span<const ContingencyId> participants,
                 double max_miscounted_mw)
      : table_(table),
        max_miscounted_mw_(max_miscounted_mw),
        entry_(table.make_case_entry()),
        triple_entry_(entry_) {
    for (ContingencyId id = 0; id < table.get_singles().size(); ++id) {
      losses_.push_back(table.get_max_loss(id) + table.get_max_pair_loss(id));
      const ContingencyRule& rule = table.get_common().contingencies[id];
      reserves_.push_back(rule.units.empty() ? sum_reserves(rule) : 0);
    }
    std::ranges::copy_if(participants, std::back_inserter(thirds_),
                         [&](ContingencyId id) { return losses_[id] > 0; });
    std::ranges::stable_sort(thirds_, std::greater{},
                             [&](ContingencyId id) { return losses_[id]; });
  }

  void search_pair(const ContingencySet& pair, std::vector<ContingencySet>& triples) {
    const ShedOrder& order = table_.get_order();
    const std::uint64_t headroom = table_.get_common().balance_headroom;
    const std::uint64_t pair_loss = losses_[pair[0]] + losses_[pair[1]];
    if (thirds_.empty() || pair_loss + losses_[thirds_.front()] <= headroom ||
        table_.get_amended_load_mw(pair) <= max_miscounted_mw_) {
      return;
    }
    RankSet& unamended = triple_entry_.shed.members;
    unamended.clear();
    table_.insert_unamended_members(pair, unamended);
    pair_unamended_mw_ = order.compute_load_mw(unamended);
    if (table_.get_amended_load_mw(pair) - max_miscounted_mw_ <= pair_unamended_mw_) {
      return;
    }
    list_term_members(pair, unamended);
    if (sums_mw_.back() <= max_miscounted_mw_) {
      return;
    }
    pair_deficit_mw_ = table_.compute_deficit_mw(pair);
    const std::uint64_t pair_level = pair_loss + reserves_[pair[0]] + reserves_[pair[1]];
    for (const ContingencyId id : thirds_) {
      if (pair_loss + losses_[id] <= headroom) {
        return;
      }
      const double free_mw =
          max_miscounted_mw_ -
          order.compute_shared_load_mw(added_, table_.get_singles()[id].shed.members);
      if (id == pair[0] || id == pair[1] ||
          sum_selected_mw(pair_level + losses_[id] + reserves_[id] - headroom) <= free_mw) {
        continue;
      }
      if (const ContingencySet triple = {pair[0], pair[1], id};
          is_miscounted(pair, triple, free_mw)) {
        triples.push_back(triple);
      }
    }
  }

 private:
  /// Computes entry_, and the feeders that only the pair's terms select.
  void list_term_members(const ContingencySet& pair, const RankSet& unamended) {
    const ShedOrder& order = table_.get_order();
    table_.compute_members(pair, entry_);
    added_ = entry_.shed.members;
    added_.erase_all(unamended);
    added_ranks_ = added_.list_ranks();
    // A set that is built again has no empty word to visit.
    added_.clear();
    added_thresholds_.clear();
    sums_mw_ = {0};
    for (const Rank rank : added_ranks_) {
      added_.insert(rank);
      sums_mw_.push_back(sums_mw_.back() + order.feeders[rank].load_mw);
      if (rank < order.available_count) {
        added_thresholds_.push_back(order.thresholds[rank]);
      }
    }
  }

  /// The load of the terms' feeders that the balance selects at a level, and within a depth.
  double sum_selected_mw(std::uint64_t level) const {
    return sums_mw_[std::ranges::lower_bound(added_thresholds_, level) - added_thresholds_.begin()];
  }
  double sum_below_mw(std::size_t depth) const {
    return sums_mw_[std::ranges::lower_bound(added_ranks_, depth) - added_ranks_.begin()];
  }

  /// By the part of DraftTable::compute_min_load_mw that is for this pair, whose entry is entry_.
  /// free_mw is how much of the terms' load the balance may select.
  bool is_miscounted(const ContingencySet& pair, const ContingencySet& triple, double free_mw) {
    const ShedOrder& order = table_.get_order();
    const double deficit_mw = table_.compute_deficit_mw(triple) - pair_deficit_mw_;
    if (deficit_mw <= 0) {
      return false;
    }
    const std::size_t depth = table_.compute_balance_depth(triple);
    if (sum_below_mw(depth) <= free_mw) {
      return false;
    }
    RankSet& members = triple_entry_.shed.members;
    members.clear();
    members.insert_prefix(depth);
    table_.insert_single_members(triple, members);
    const double unamended_mw = order.compute_load_mw(members);
    const double sufficient_mw = table_.get_amended_load_mw(pair) - max_miscounted_mw_ +
                                 std::min(deficit_mw, unamended_mw - pair_unamended_mw_);
    // The entry of a triple contains those of its pairs.
    if (unamended_mw + sums_mw_.back() - order.compute_shared_load_mw(added_, members) >=
        sufficient_mw) {
      return false;
    }
    members.insert_all(added_);
    table_.insert_added_terms(triple, entry_, triple_entry_);
    return order.compute_load_mw(members) < sufficient_mw;
  }

  const DraftTable& table_;
  double max_miscounted_mw_;
  CaseEntry entry_;
  CaseEntry triple_entry_;
  /// From list_term_members. The sums are the loads of the prefixes of the ranks.
  RankSet added_;
  std::vector<Rank> added_ranks_;
  std::vector<std::uint32_t> added_thresholds_;
  std::vector<double> sums_mw_;
  /// Of the present pair.
  double pair_unamended_mw_ = 0;
  double pair_deficit_mw_ = 0;
  /// By contingency, in balance units. Their sum is the most that it adds to a balance level.
  std::vector<std::uint64_t> losses_;
  std::vector<std::uint64_t> reserves_;
  /// The participants that lose supply, the largest first.
  std::vector<ContingencyId> thirds_;
};

}  // namespace

std::vector<ContingencySet> list_miscounted_triples(const DraftTable& table,
                                                    std::span<const ContingencyId> participants,
                                                    std::span<const ContingencySet> pairs,
                                                    double max_miscounted_mw,
                                                    std::size_t thread_count) {
  std::vector<std::vector<ContingencySet>> triples(pairs.size() / miscounted_pairs_per_task + 1);
  run_parallel_chunks(pairs.size(), miscounted_pairs_per_task, thread_count,
                      [&, search = MiscountSearch(table, participants, max_miscounted_mw)](
                          std::size_t begin, std::size_t size) mutable {
                        for (const ContingencySet& pair : pairs.subspan(begin, size)) {
                          search.search_pair(pair, triples[begin / miscounted_pairs_per_task]);
                        }
                      });
  return merge_unique(triples);
}

}  // namespace ras
