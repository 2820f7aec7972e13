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
      reserves_.push_back(sum_reserves(table.get_common().contingencies[id]));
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
    table_.compute_members(pair, entry_);
    RankSet added = entry_.shed.members;
    for (const ContingencyId id : pair) {
      added.erase_all(table_.get_singles()[id].shed.members);
    }
    const std::vector<Rank> added_ranks = added.list_ranks();
    std::vector<double> sums_mw = {0};
    for (const Rank rank : added_ranks) {
      sums_mw.push_back(sums_mw.back() + order.feeders[rank].load_mw);
    }
    const double unamended_mw = table_.compute_unamended_load_mw(pair);
    if (sums_mw.back() <= max_miscounted_mw_ ||
        table_.get_amended_load_mw(pair) - max_miscounted_mw_ <= unamended_mw) {
      return;
    }
    // The prefix that the pair sheds by itself is in no term's load.
    const std::size_t own_depth = table_.compute_balance_depth(pair);
    const auto sum_below = [&](std::size_t depth) {
      return sums_mw[std::ranges::lower_bound(added_ranks, depth) - added_ranks.begin()];
    };
    for (const ContingencyId id : thirds_) {
      if (pair_loss + losses_[id] <= headroom) {
        return;
      }
      const std::uint64_t max_level = pair_loss + losses_[id] - headroom + reserves_[pair[0]] +
                                      reserves_[pair[1]] + reserves_[id];
      const double max_overlap_mw =
          sum_below(std::max(own_depth, order.get_depth(max_level))) - sum_below(own_depth) +
          order.compute_shared_load_mw(added, table_.get_singles()[id].shed.members);
      if (id != pair[0] && id != pair[1] && max_overlap_mw > max_miscounted_mw_ &&
          is_miscounted(pair, unamended_mw, {pair[0], pair[1], id})) {
        triples.push_back({pair[0], pair[1], id});
      }
    }
  }

 private:
  /// By the part of DraftTable::compute_min_load_mw that is for this pair, whose entry is entry_.
  bool is_miscounted(const ContingencySet& pair, double unamended_mw,
                     const ContingencySet& triple) {
    const ShedOrder& order = table_.get_order();
    const double deficit_mw = table_.compute_deficit_mw(triple) - table_.compute_deficit_mw(pair);
    if (deficit_mw <= 0) {
      return false;
    }
    RankSet& members = triple_entry_.shed.members;
    members.clear();
    table_.insert_unamended_members(triple, members);
    const double sufficient_mw =
        table_.get_amended_load_mw(pair) - max_miscounted_mw_ +
        std::min(deficit_mw, order.compute_load_mw(members) - unamended_mw);
    // The entry of a triple contains those of its pairs.
    members.insert_all(entry_.shed.members);
    if (order.compute_load_mw(members) >= sufficient_mw) {
      return false;
    }
    table_.compute_members(triple, triple_entry_);
    return order.compute_load_mw(members) < sufficient_mw;
  }

  const DraftTable& table_;
  double max_miscounted_mw_;
  CaseEntry entry_;
  CaseEntry triple_entry_;
  /// By contingency, in balance units.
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
