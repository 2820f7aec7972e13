// A branch and bound. The bound of shed_bounds.hpp is at most a sum with one share for each member,
// so members are taken in descending order of share until the sum is within the limit. The sets
// that remain get the bound itself, and then their exact entry.

#include "arming/analysis/excess_search.hpp"

#include <ranges>

#include "arming/analysis/shed_bounds.hpp"
#include "base/parallel_for.hpp"
#include "base/sort_unique.hpp"
#include "scheme/table/unit_rule.hpp"

namespace ras {
namespace {

constexpr double tolerance_mw = 1e-3;

/// After this many reductions of one set, each asks for twice as much.
constexpr int max_exact_round_count = 100;
constexpr std::size_t excess_pairs_per_task = 64;

/// One pass over all sets.
class ExcessSearch {
 public:
  ExcessSearch(const DraftTable& table, const ShedLimits& limits, std::size_t thread_count,
               const ReduceEntry& reduce_entry)
      : table_(table),
        limits_(limits),
        thread_count_(thread_count),
        reduce_entry_(reduce_entry),
        entry_(table.make_case_entry()),
        members_(table.get_singles().size()) {
    for (ContingencyId id = 0; id < members_.size(); ++id) {
      if (table.can_have_terms({id})) {
        armed_.push_back(id);
        update_member(id);
      }
    }
    compute_pair_charges();
  }

  /// Returns whether the table has changed.
  bool run() {
    search_limit(0, limits_.caps_mw);
    std::vector<double> allowances_mw = limits_.allowances_mw;
    for (const ContingencyId id : armed_) {
      allowances_mw[id] += limits_.compute_unit_allowance_mw({id});
    }
    search_limit(limits_.surplus_mw, allowances_mw);
    search_cuts();
    return has_changed_;
  }

  std::vector<ContingencySet> list_remaining_sets() const { return merge_unique(remaining_); }

 private:
  struct Member {
    double loss_mw = 0;
    double reserve_mw = 0;
    double depth_mw = 0;
    double relief_mw = 0;
    bool can_repeat = false;
  };

  void update_member(ContingencyId id) {
    const ShedOrder& order = table_.get_order();
    const ContingencyRule& rule = table_.get_common().contingencies[id];
    const SingleBound bound = bound_single(order, table_.get_singles()[id].shed.members, rule.loss);
    const std::uint64_t loss = rule.loss + sum_unit_losses(table_.get_common(), rule);
    members_[id] = {order.unit_mw * double(loss), order.unit_mw * double(sum_reserves(rule)),
                    order.unit_mw * bound.depth, bound.relief_mw,
                    rule.loss > 0 && rule.loss == rule.supply};
  }

  void compute_pair_charges() {
    const auto count = table_.get_constraints().empty() && limits_.unit_trips == nullptr
                           ? 0
                           : std::ssize(members_);
    pair_charges_mw_.setZero(count, count);
    const auto all_charges_mw = compute_term_charges_mw(table_, thread_count_);
    for (std::size_t id = 0; id < all_charges_mw.size(); ++id) {
      const DraftConstraint& constraint = table_.get_constraints()[id];
      const std::vector<double>& charges_mw = all_charges_mw[id];
      for (std::size_t index = 0; index < charges_mw.size(); ++index) {
        if (const ContingencySet& set = constraint.terms[index].term.contingencies;
            set.size() == 2) {
          pair_charges_mw_(set[1], set[0]) += float(charges_mw[index]);
          pair_charges_mw_(set[0], set[1]) = pair_charges_mw_(set[1], set[0]);
          amended_pairs_.push_back(set);
        }
      }
    }
    std::ranges::for_each(armed_, [&](ContingencyId id) { charge_pair_units(id); });
    sort_unique(amended_pairs_);
  }

  /// The balance sheds at most their loss. They raise the limit of the surplus, but no cap.
  void charge_pair_units(ContingencyId first) {
    for (const auto& [second, units] : table_.get_common().contingencies[first].pair_units) {
      const bool is_capped = std::isfinite(limits_.caps_mw[first] + limits_.caps_mw[second]);
      pair_charges_mw_(second, first) +=
          float(table_.get_order().unit_mw * double(sum_unit_losses(table_.get_common(), units)) -
                (is_capped ? 0 : limits_.compute_allowance_mw(units)));
      pair_charges_mw_(first, second) = pair_charges_mw_(second, first);
      amended_pairs_.push_back({first, second});
    }
  }

  /// The limit of a set is base_mw plus its members' allowances.
  void search_limit(double base_mw, const std::vector<double>& allowances_mw) {
    shares_.clear();
    for (const ContingencyId id : armed_) {
      const Member& member = members_[id];
      shares_.emplace_back(
          member.loss_mw + member.reserve_mw + member.relief_mw - allowances_mw[id], id);
    }
    std::vector<double> shares_mw(members_.size());
    for (const auto& [share_mw, id] : shares_) {
      shares_mw[id] = share_mw;
    }
    std::ranges::sort(shares_, std::greater{});
    const double slack_mw = base_mw - table_.get_order().max_overshoot_mw;
    for (std::size_t size = 1; size < ContingencySet::max_size; ++size) {
      extend_set({}, size, 0, shares_.size(), slack_mw);
    }
    search_triples(slack_mw);
    std::vector<std::vector<ContingencySet>> excessive(
        amended_pairs_.size() / excess_pairs_per_task + 1);
    run_parallel_chunks(
        amended_pairs_.size(), excess_pairs_per_task, thread_count_,
        [&, entry = entry_](std::size_t begin, std::size_t size) mutable {
          for (const ContingencySet& pair : std::span(amended_pairs_).subspan(begin, size)) {
            list_excessive_supersets(pair, slack_mw - shares_mw[pair[0]] - shares_mw[pair[1]],
                                     entry, excessive[begin / excess_pairs_per_task]);
          }
        });
    for (const ContingencySet& set : excessive | std::views::join) {
      if (remaining_[set.size()].size() < max_remaining_count) {
        check_set(set);
      }
    }
  }

  /// A triple is found from its pair with the largest charge. slack_mw is what the shares of the
  /// pair leave.
  void list_excessive_supersets(const ContingencySet& pair, double slack_mw, CaseEntry& entry,
                                std::vector<ContingencySet>& sets) const {
    const double charge_mw = pair_charges_mw_(pair[1], pair[0]);
    if (charge_mw > slack_mw && compute_excess_mw(pair, entry) > 0) {
      sets.push_back(pair);
    }
    if (members_[pair[0]].depth_mw == 0 && members_[pair[1]].depth_mw == 0) {
      // Both shares count the feeders that the two entries have in common.
      slack_mw += table_.get_order().compute_shared_load_mw(
          table_.get_singles()[pair[0]].shed.members, table_.get_singles()[pair[1]].shed.members);
    }
    for (const auto& [share_mw, id] : shares_) {
      if (share_mw + 3 * charge_mw <= slack_mw) {
        return;
      }
      const double first_mw = pair_charges_mw_(id, pair[0]);
      const double second_mw = pair_charges_mw_(id, pair[1]);
      const bool is_repeat = id == pair[0] || id == pair[1];
      if (std::max(first_mw, second_mw) <= charge_mw &&
          share_mw + charge_mw + first_mw + second_mw > slack_mw &&
          (!is_repeat || members_[id].can_repeat)) {
        if (const ContingencySet triple = {pair[0], pair[1], id};
            compute_excess_mw(triple, entry) > 0) {
          sets.push_back(triple);
        }
      }
    }
  }

  /// The shares do not have the import of a cut, so its supersets have a smaller slack. shares_
  /// must be those for the surplus.
  void search_cuts() {
    std::vector<double> shares_mw(members_.size());
    for (const auto& [share_mw, id] : shares_) {
      shares_mw[id] = share_mw;
    }
    const double max_charge_mw = amended_pairs_.empty() ? 0 : pair_charges_mw_.maxCoeff();
    const double slack_mw = (1 - ShedLimits::max_cut_share) * limits_.surplus_mw -
                            table_.get_order().max_overshoot_mw - 3 * max_charge_mw;
    for (const std::vector<LoadCut>& cuts : limits_.cuts) {
      for (const LoadCut& cut : cuts) {
        check_set(cut.lines);
        if (cut.lines.size() < ContingencySet::max_size) {
          extend_set(cut.lines, 1, 0, shares_.size(),
                     slack_mw - shares_mw[cut.lines[0]] - shares_mw[cut.lines[1]]);
        }
      }
    }
  }

  /// Visits the sets with count more members that can exceed slack_mw, until visit returns false.
  /// The first of them is one of shares_[begin] to shares_[end - 1], and the others come after it.
  bool visit_sets(const ContingencySet& prefix, std::size_t count, std::size_t begin,
                  std::size_t end, double slack_mw, const auto& visit) const {
    for (std::size_t index = begin; index<end&& double(count) * shares_[index].first> slack_mw;
         ++index) {
      const auto [share_mw, id] = shares_[index];
      if (!members_[id].can_repeat && std::ranges::find(prefix, id) != prefix.end()) {
        continue;
      }
      ContingencySet extended = prefix;
      extended.insert(id);
      if (count == 1 ? !visit(extended)
                     : !visit_sets(extended, count - 1, index, shares_.size(), slack_mw - share_mw,
                                   visit)) {
        return false;
      }
    }
    return true;
  }

  /// Checks the sets of visit_sets.
  void extend_set(const ContingencySet& prefix, std::size_t count, std::size_t begin,
                  std::size_t end, double slack_mw) {
    visit_sets(prefix, count, begin, end, slack_mw, [&](const ContingencySet& set) {
      const bool has_room = remaining_[set.size()].size() < max_remaining_count;
      if (has_room) {
        check_set(set);
      }
      return has_room;
    });
  }

  /// Nearly all are within their limit, which threads can find out while the table is unchanged.
  void search_triples(double slack_mw) {
    std::vector<std::uint8_t> is_cleared(shares_.size());
    if (thread_count_ > 1 && !can_have_new_excess()) {
      run_parallel_for(shares_.size(), thread_count_,
                       [&, entry = entry_](std::size_t index) mutable {
                         const auto is_within_limit = [&](const ContingencySet& set) {
                           return compute_excess_mw(set, entry) <= 0;
                         };
                         is_cleared[index] = visit_sets({}, ContingencySet::max_size, index,
                                                        index + 1, slack_mw, is_within_limit)
                                                 ? 1
                                                 : 0;
                       });
    }
    for (std::size_t index = 0; index < shares_.size(); ++index) {
      if (is_cleared[index] == 0 || can_have_new_excess()) {
        extend_set({}, ContingencySet::max_size, index, index + 1, slack_mw);
      }
    }
  }

  /// The removal of a term makes no entry larger. But a reduced single can have other feeders, and
  /// the removal of a pair's units lowers the limits of its triples.
  bool can_have_new_excess() const {
    return has_changed_ && (amended_pairs_.empty() || !table_.get_common().units.empty());
  }

  double bound_load_mw(const ContingencySet& set) const {
    const ShedOrder& order = table_.get_order();
    Member total{.loss_mw = -order.unit_mw * table_.get_common().balance_headroom};
    for (const ContingencyId* id = set.begin(); id != set.end(); ++id) {
      const Member& member = members_[*id];
      total.loss_mw += member.loss_mw + order.unit_mw * double(table_.get_max_pair_loss(*id));
      total.reserve_mw += member.reserve_mw;
      total.depth_mw = std::max(total.depth_mw, member.depth_mw);
      total.relief_mw += member.relief_mw;
      for (const auto* other = set.begin(); other != id && !amended_pairs_.empty(); ++other) {
        total.relief_mw += pair_charges_mw_(*id, *other);
      }
    }
    const double depth_mw =
        std::max(total.depth_mw, total.loss_mw > 0 ? total.loss_mw + total.reserve_mw : 0);
    return total.relief_mw + (depth_mw > 0 ? depth_mw + order.max_overshoot_mw : 0);
  }

  /// Load that is shed in a split-off area does not raise the frequency, but it counts
  /// towards the caps.
  double compute_excess_mw(const ContingencySet& set, CaseEntry& entry) const {
    // A reduction can change the set's units, and with them its limit.
    const double limit_mw = limits_.compute_max_shed_mw(set) + tolerance_mw;
    if (bound_load_mw(set) <= limit_mw) {
      return 0;
    }
    const ShedOrder& order = table_.get_order();
    table_.compute_members(set, entry);
    RankSet& members = entry.shed.members;
    double load_mw = order.compute_load_mw(members);
    double cap_excess_mw = load_mw - tolerance_mw;
    for (const ContingencyId id : set) {
      cap_excess_mw -= limits_.caps_mw[id];
      for (const LoadCut& cut : limits_.cuts[id]) {
        if (!cut.lines.is_subset_of({set.begin(), set.end()})) {
          continue;
        }
        for (const Rank rank : members.list_ranks()) {
          if (cut.is_inside[order.feeders[rank].bus]) {
            members.erase(rank);
            load_mw -= order.feeders[rank].load_mw;
          }
        }
      }
    }
    return std::max(cap_excess_mw, load_mw - limit_mw);
  }

  void check_set(const ContingencySet& set) {
    for (int round = 0;; ++round) {
      const double excess_mw = compute_excess_mw(set, entry_);
      if (excess_mw <= 0) {
        return;
      }
      // A loss far above the sheddable load changes no entry until most of it has been trimmed.
      const int doubling_count = std::max(0, round - max_exact_round_count);
      if (!reduce_entry_(set, std::ldexp(excess_mw + tolerance_mw, doubling_count))) {
        remaining_[set.size()].push_back(set);
        return;
      }
      has_changed_ = true;
      std::ranges::for_each(set, [&](ContingencyId id) { update_member(id); });
    }
  }

  const DraftTable& table_;
  const ShedLimits& limits_;
  std::size_t thread_count_;
  const ReduceEntry& reduce_entry_;
  CaseEntry entry_;
  /// By contingency.
  std::vector<Member> members_;
  std::vector<ContingencyId> armed_;
  /// In descending order: the most that a contingency adds to a load, less its allowance.
  std::vector<std::pair<double, ContingencyId>> shares_;
  std::vector<ContingencySet> amended_pairs_;
  /// Symmetric.
  Eigen::ArrayXXf pair_charges_mw_;
  /// By size.
  std::vector<std::vector<ContingencySet>> remaining_{ContingencySet::max_size + 1};
  bool has_changed_ = false;
};

}  // namespace

std::vector<ContingencySet> reduce_excessive_entries(const DraftTable& table,
                                                     const ShedLimits& limits,
                                                     std::size_t thread_count,
                                                     const ReduceEntry& reduce_entry) {
  // A reduced single can have other feeders, so only a pass with no change is a proof.
  while (true) {
    if (ExcessSearch search(table, limits, thread_count, reduce_entry); !search.run()) {
      return search.list_remaining_sets();
    }
  }
}

std::vector<ContingencySet> reduce_excessive_terms(const DraftTable& table,
                                                   const ShedLimits& limits,
                                                   std::size_t thread_count,
                                                   const ReduceEntry& reduce_entry) {
  ExcessSearch search(table, limits, thread_count, reduce_entry);
  search.run();
  return search.list_remaining_sets();
}

}  // namespace ras
