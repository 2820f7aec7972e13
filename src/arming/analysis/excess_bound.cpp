#include "arming/analysis/excess_bound.hpp"

#include "arming/analysis/shed_bounds.hpp"
#include "base/sort_unique.hpp"
#include "scheme/table/unit_rule.hpp"

namespace ras {

ExcessBound::ExcessBound(const DraftTable& table, const ShedLimits& limits,
                         std::size_t thread_count)
    : table_(table), limits_(limits), members_(table.get_singles().size()) {
  for (ContingencyId id = 0; id < members_.size(); ++id) {
    if (table.can_have_terms({id})) {
      armed_.push_back(id);
      update_member(id);
    }
  }
  compute_pair_charges(thread_count);
}

// A line's credits up to the loss of its units are no reserves: the balance counts them as shed.
void ExcessBound::update_member(ContingencyId id) {
  const ShedOrder& order = table_.get_order();
  const ContingencyRule& rule = table_.get_common().contingencies[id];
  const std::uint64_t unit_loss = sum_unit_losses(table_.get_common(), rule);
  const std::uint64_t loss = rule.loss + unit_loss;
  const std::uint64_t reserve = std::max(sum_reserves(rule), unit_loss) - unit_loss;
  const SingleBound bound =
      bound_single(order, table_.get_singles()[id].shed.members,
                   static_cast<std::uint32_t>(std::min<std::uint64_t>(loss + reserve, UINT32_MAX)));
  members_[id] = {order.unit_mw * double(loss), order.unit_mw * double(reserve),
                  order.unit_mw * bound.depth, bound.relief_mw,
                  rule.loss > 0 && rule.loss == rule.supply};
}

void ExcessBound::compute_pair_charges(std::size_t thread_count) {
  const auto count =
      table_.get_constraints().empty() && limits_.unit_trips == nullptr ? 0 : std::ssize(members_);
  pair_charges_mw_.setZero(count, count);
  const auto all_charges_mw = compute_term_charges_mw(table_, thread_count);
  for (std::size_t id = 0; id < all_charges_mw.size(); ++id) {
    const DraftConstraint& constraint = table_.get_constraints()[id];
    const std::vector<double>& charges_mw = all_charges_mw[id];
    for (std::size_t index = 0; index < charges_mw.size(); ++index) {
      if (const ContingencySet& set = constraint.terms[index].term.contingencies; set.size() == 2) {
        pair_charges_mw_(set[1], set[0]) += float(charges_mw[index]);
        pair_charges_mw_(set[0], set[1]) = pair_charges_mw_(set[1], set[0]);
        amended_pairs_.push_back(set);
      }
    }
  }
  std::ranges::for_each(armed_, [&](ContingencyId id) { charge_pair_units(id); });
  sort_unique(amended_pairs_);
}

// The balance sheds at most their loss. They raise the limit of the surplus, but no cap.
void ExcessBound::charge_pair_units(ContingencyId first) {
  for (const auto& [second, units] : table_.get_common().contingencies[first].pair_units) {
    const bool is_capped = std::isfinite(limits_.caps_mw[first] + limits_.caps_mw[second]);
    pair_charges_mw_(second, first) +=
        float(table_.get_order().unit_mw * double(sum_unit_losses(table_.get_common(), units)) -
              (is_capped ? 0 : limits_.compute_allowance_mw(units)));
    pair_charges_mw_(first, second) = pair_charges_mw_(second, first);
    amended_pairs_.push_back({first, second});
  }
}

double ExcessBound::bound_load_mw(const ContingencySet& set) const {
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

// Load that is shed in a split-off area does not raise the frequency, but it counts
// towards the caps.
double ExcessBound::compute_excess_mw(const ContingencySet& set, CaseEntry& entry) const {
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

}  // namespace ras
