#include "arming/analysis/excess_bound.hpp"

#include "base/parallel_for.hpp"
#include "base/vectorized.hpp"
#include "scheme/table/unit_rule.hpp"

namespace ras {
namespace {

/// The bound is a sum of floats, so each of its loads is raised by this factor.
constexpr double rounding_factor = 1 + 1e-5;

float select_larger(float first, float second) {
  return first > second ? first : second;
}

}  // namespace

ContingencySet SetRow::make_set(std::uint32_t third) const {
  ContingencySet set;
  for (const std::uint32_t index : {first, second, third}) {
    if (index > 0) {
      set.insert(index - 1);
    }
  }
  return set;
}

ExcessBound::ExcessBound(const DraftTable& table, const ShedLimits& limits,
                         std::size_t thread_count)
    : table_(table), limits_(limits), members_(table.get_singles().size() + 1) {
  const Eigen::Index count = std::ssize(members_);
  for (auto* values :
       {&cap_shares_mw_, &surplus_shares_mw_, &uncredited_losses_, &overshoots_mw_}) {
    values->setZero(count);
  }
  const std::array matrices = {&overlaps_mw_, &shared_credits_, &charges_mw_};
  for (Eigen::ArrayXXf* const matrix : matrices) {
    matrix->resize(count, count);
    matrix->col(0).setZero();
  }
  run_parallel_for(count - 1, thread_count, [&](ContingencyId id) { describe_member(id); });
  run_parallel_for(count - 1, thread_count, [&](ContingencyId id) { describe_pairs(id, id + 2); });
  run_parallel_chunks(count, 16, thread_count, [&](Eigen::Index begin, Eigen::Index size) {
    for (Eigen::ArrayXXf* const matrix : matrices) {
      for (Eigen::Index row = begin + 1; row < count; ++row) {
        const Eigen::Index width = std::min(size, row - begin);
        matrix->row(row).segment(begin, width) = matrix->col(row).segment(begin, width);
      }
    }
  });
}

void ExcessBound::add_pairs(const TermCharges& charges) {
  for (std::size_t id = 0; id < charges.size(); ++id) {
    const std::vector<DraftTerm>& terms = table_.get_constraints()[id].terms;
    for (std::size_t index = 0; index < terms.size(); ++index) {
      if (const ContingencySet& set = terms[index].term.contingencies; set.size() == 2) {
        add_pair_charge(set[0], set[1], charges[id][index]);
      }
    }
  }
  for (ContingencyId id = 0; id < table_.get_singles().size(); ++id) {
    charge_pair_units(id);
  }
}

ContingencyRule ExcessBound::copy_single_rule(ContingencyId id) const {
  ContingencyRule rule = table_.get_common().contingencies[id];
  rule.pair_units.clear();
  return rule;
}

void ExcessBound::update_members() {
  for (ContingencyId id = 0; id < table_.get_singles().size(); ++id) {
    update_member(id);
  }
}

void ExcessBound::update_member(ContingencyId id) {
  if (const Member& member = members_[id + 1];
      member.rule == copy_single_rule(id) &&
      member.ranks == table_.get_singles()[id].shed.members) {
    return;
  }
  describe_member(id);
  describe_pairs(id, get_index_count());
  for (Eigen::ArrayXXf* const matrix : {&overlaps_mw_, &shared_credits_, &charges_mw_}) {
    matrix->row(id + 1) = matrix->col(id + 1).eval();
  }
}

// In the segment in which its level ends, the balance takes the credit from the start of the list.
// So it sheds more than the remainder by the credited load that lies behind that part.
void ExcessBound::describe_member(ContingencyId id) {
  const ShedOrder& order = table_.get_order();
  const ContingencyRule& rule = table_.get_common().contingencies[id];
  const RankSet& ranks = table_.get_singles()[id].shed.members;
  Member& member = members_[id + 1] = {.rule = copy_single_rule(id),
                                       .ranks = ranks,
                                       .is_armed = table_.can_have_terms({id}),
                                       .can_repeat = rule.loss > 0 && rule.loss == rule.supply};
  if (!member.is_armed) {
    cap_shares_mw_[id + 1] = surplus_shares_mw_[id + 1] = -HUGE_VALF;
    return;
  }
  std::uint64_t unpaired_loss = sum_unit_losses(table_.get_common(), rule);
  double uncredited_loss = double(rule.loss + unpaired_loss);
  double max_displaced_mw = 0;
  double unshed_credit_mw = 0;
  const std::vector<Rank> rank_list = ranks.list_ranks();
  const auto get_segment = [&](Rank rank) { return order.feeders[rank].segment; };
  for (const auto [segment, amount] : rule.credits) {
    const std::uint64_t paired = std::min<std::uint64_t>(amount, unpaired_loss);
    const std::uint64_t reserve = rule.loss == 0 ? amount - paired : 0;
    unpaired_loss -= paired;
    uncredited_loss -= double(amount - reserve);
    member.credits.push_back({segment, float(amount), float(reserve)});
    const auto first_rank =
        std::ranges::lower_bound(order.feeders, segment, {}, &RankedFeeder::segment) -
        order.feeders.begin();
    double load_mw = 0;
    double covered_mw = 0;
    for (const Rank rank : std::ranges::equal_range(rank_list, segment, {}, get_segment)) {
      const bool is_covered = rank < order.available_count &&
                              order.thresholds[rank] - order.thresholds[first_rank] < amount;
      load_mw += order.feeders[rank].load_mw;
      covered_mw += is_covered ? order.feeders[rank].load_mw : 0;
    }
    max_displaced_mw = std::max(max_displaced_mw, order.unit_mw * amount - covered_mw);
    unshed_credit_mw += std::max(0.0, order.unit_mw * amount - load_mw);
  }
  const double load_mw = rounding_factor * order.compute_load_mw(ranks);
  cap_shares_mw_[id + 1] = float(load_mw - limits_.caps_mw[id]);
  surplus_shares_mw_[id + 1] =
      float(load_mw - limits_.allowances_mw[id] - limits_.compute_unit_allowance_mw({id}));
  uncredited_losses_[id + 1] = float(std::max(0.0, uncredited_loss));
  overshoots_mw_[id + 1] = float(order.max_overshoot_mw + order.unit_mw + max_displaced_mw +
                                 ContingencySet::max_size * unshed_credit_mw);
}

void ExcessBound::describe_pairs(ContingencyId id, std::uint32_t end_index) {
  std::vector<Credit> own_credits(table_.get_common().segment_sizes.size());
  for (const Credit& credit : members_[id + 1].credits) {
    own_credits[credit.segment] = credit;
  }
  const RankSet& ranks = table_.get_singles()[id].shed.members;
  for (std::uint32_t index = 0; index < end_index; ++index) {
    float shared_credit = 0;
    for (const auto [segment, amount, reserve] : members_[index].credits) {
      const Credit& own = own_credits[segment];
      shared_credit += std::min(amount, own.amount) - std::min(reserve, own.reserve);
    }
    shared_credits_(index, id + 1) = shared_credit;
    overlaps_mw_(index, id + 1) = charges_mw_(index, id + 1) = 0;
    if (members_[index].is_armed) {
      const ContingencyId other = index - 1;
      overlaps_mw_(index, id + 1) = float(table_.get_order().compute_shared_load_mw(
          ranks, table_.get_singles()[other].shed.members));
      charges_mw_(index, id + 1) =
          float(compute_lost_allowance_mw(id, other) + compute_lost_allowance_mw(other, id));
    }
  }
}

// The limit counts a unit once, and a supply behind a radial line not at all. A cut of three lines
// is charged to its first two.
double ExcessBound::compute_lost_allowance_mw(ContingencyId id, ContingencyId other) const {
  const std::vector<ContingencyRule>& rules = table_.get_common().contingencies;
  double lost_mw = 0;
  for (const LoadCut& cut : limits_.cuts[id]) {
    lost_mw += cut.lines[1] == other ? cut.import_mw : 0;
  }
  lost_mw = std::min(lost_mw, ShedLimits::max_cut_share * limits_.surplus_mw);
  if (limits_.radial_lines.is_radial(other) && limits_.radial_lines.is_behind(id, other)) {
    lost_mw += std::max(0.0, limits_.allowances_mw[id]);
  }
  const auto count_unit = [&](std::uint32_t index) {
    const AvailableUnit& unit = limits_.unit_trips->get_units()[index];
    if (unit.contingency == other || std::ranges::count(unit.radial_lines, other) > 0 ||
        (id < other && std::ranges::binary_search(rules[other].units, index))) {
      lost_mw += std::max(0.0, limits_.compute_allowance_mw(unit));
    }
  };
  std::ranges::for_each(rules[id].units, count_unit);
  return lost_mw;
}

void ExcessBound::add_pair_charge(ContingencyId first, ContingencyId second, double charge_mw) {
  charges_mw_(first + 1, second + 1) += float(rounding_factor * charge_mw);
  charges_mw_(second + 1, first + 1) = charges_mw_(first + 1, second + 1);
}

// The balance sheds at most their loss. They raise the limit of the surplus, but no cap, unless a
// third member loses them. That member's loss can be less than theirs, so each gets a share of it.
void ExcessBound::charge_pair_units(ContingencyId first) {
  const CommonSection& common = table_.get_common();
  for (const auto& [second, units] : common.contingencies[first].pair_units) {
    const bool is_capped = std::isfinite(limits_.caps_mw[first] + limits_.caps_mw[second]);
    const auto unit_count = double(units.size());
    double charge_mw = overshoots_mw_.maxCoeff();
    for (const std::uint32_t index : units) {
      const AvailableUnit& unit = limits_.unit_trips->get_units()[index];
      const double loss_mw = table_.get_order().unit_mw * common.units[index].loss;
      const double allowance_mw = limits_.compute_allowance_mw(unit);
      double unit_charge_mw = loss_mw - (is_capped ? std::min(0.0, allowance_mw) : allowance_mw);
      const auto count_own_loss = [&](ContingencyId id) {
        const double own_mw = table_.get_order().unit_mw * common.contingencies[id].loss;
        unit_charge_mw = std::max(unit_charge_mw, loss_mw - own_mw / unit_count);
      };
      if (unit.contingency) {
        count_own_loss(*unit.contingency);
      }
      std::ranges::for_each(unit.radial_lines, count_own_loss);
      charge_mw += std::max(0.0, unit_charge_mw);
    }
    add_pair_charge(first, second, charge_mw);
  }
}

struct ExcessBound::RowTerms {
  float excess_mw = 0;
  /// In balance units, which floats sum exactly.
  float remainder = 0;
  float overshoot_mw = 0;
  float overlap_mw = 0;
  float unit_mw = 0;
};

ExcessBound::RowTerms ExcessBound::sum_row_terms(LimitKind kind, SetRow row) const {
  const auto [first, second] = row;
  if (first == second && !members_[first].can_repeat) {
    return {.excess_mw = -HUGE_VALF};
  }
  const Eigen::ArrayXf& shares_mw = get_shares_mw(kind);
  const auto base_mw = float(kind == LimitKind::caps ? 0 : limits_.surplus_mw);
  return {shares_mw[first] + shares_mw[second] + charges_mw_(second, first) - base_mw,
          uncredited_losses_[first] + uncredited_losses_[second] + shared_credits_(second, first) -
              float(table_.get_common().balance_headroom / rounding_factor),
          std::max(overshoots_mw_[first], overshoots_mw_[second]), overlaps_mw_(second, first),
          float(rounding_factor * table_.get_order().unit_mw)};
}

Eigen::ArrayXf ExcessBound::compute_third_shares_mw(LimitKind kind) const {
  const auto unit_mw = float(rounding_factor * table_.get_order().unit_mw);
  const Eigen::ArrayXf own_mw = get_shares_mw(kind) + unit_mw * uncredited_losses_ + overshoots_mw_;
  return Eigen::ArrayXf::NullaryExpr(own_mw.size(), [&](Eigen::Index index) {
    return ((own_mw - overlaps_mw_.col(index)) / 2 + charges_mw_.col(index) +
            unit_mw * shared_credits_.col(index))
        .tail(own_mw.size() - index)
        .maxCoeff();
  });
}

float ExcessBound::bound_row_mw(LimitKind kind, SetRow row,
                                const Eigen::ArrayXf& third_shares_mw) const {
  const RowTerms terms = sum_row_terms(kind, row);
  return terms.excess_mw - terms.overlap_mw + terms.unit_mw * std::max(0.0F, terms.remainder) +
         terms.overshoot_mw + third_shares_mw[row.first] + third_shares_mw[row.second];
}

float ExcessBound::bound_excesses(LimitKind kind, SetRow row, Eigen::ArrayXf& excesses_mw) const {
  excesses_mw.resize(get_index_count());
  const bool has_repeat = row.second > 0 && members_[row.second].can_repeat;
  excesses_mw[row.second] = -HUGE_VALF;
  const auto get_columns = [&](const Eigen::ArrayXXf& matrix) {
    return std::array{&matrix(0, row.first), &matrix(0, row.second)};
  };
  return run_vectorized([terms = sum_row_terms(kind, row), excesses = excesses_mw.data(),
                         begin = Eigen::Index{row.second} + (has_repeat ? 0 : 1),
                         end = excesses_mw.size(), shares = get_shares_mw(kind).data(),
                         losses = uncredited_losses_.data(), overshoots = overshoots_mw_.data(),
                         overlaps = get_columns(overlaps_mw_), charges = get_columns(charges_mw_),
                         credits = get_columns(shared_credits_)] {
    float max_mw = -HUGE_VALF;
#pragma omp simd reduction(max : max_mw)
    for (Eigen::Index third = begin; third < end; ++third) {
      const float remainder =
          terms.remainder + losses[third] + credits[0][third] + credits[1][third];
      const float balance_mw =
          terms.unit_mw * remainder + select_larger(terms.overshoot_mw, overshoots[third]);
      const float overlap_mw =
          select_larger(terms.overlap_mw + select_larger(overlaps[0][third], overlaps[1][third]),
                        overlaps[0][third] + overlaps[1][third]);
      // A factor and not a condition, so that the loop is vectorized.
      const float balance_factor = remainder > 0 ? 1.0F : 0.0F;
      excesses[third] = terms.excess_mw + shares[third] + charges[0][third] + charges[1][third] -
                        overlap_mw + balance_factor * balance_mw;
      max_mw = select_larger(max_mw, excesses[third]);
    }
    return max_mw;
  });
}

float ExcessBound::bound_excess_mw(LimitKind kind, const ContingencySet& triple) const {
  Eigen::ArrayXf excesses_mw;
  bound_excesses(kind, {triple[0] + 1, triple[1] + 1}, excesses_mw);
  return excesses_mw[triple[2] + 1];
}

// Load that is shed in a split-off area does not raise the frequency, but it counts
// towards the caps.
double ExcessBound::compute_excess_mw(LimitKind kind, const ContingencySet& set,
                                      CaseEntry& entry) const {
  const ShedOrder& order = table_.get_order();
  table_.compute_members(set, entry);
  RankSet& members = entry.shed.members;
  double excess_mw = order.compute_load_mw(members) - tolerance_mw;
  if (kind == LimitKind::caps) {
    return excess_mw - limits_.sum_caps_mw(set);
  }
  for (const ContingencyId id : set) {
    for (const LoadCut& cut : limits_.cuts[id]) {
      if (!cut.lines.is_subset_of({set.begin(), set.end()})) {
        continue;
      }
      for (const Rank rank : members.list_ranks()) {
        if (cut.is_inside[order.feeders[rank].bus]) {
          members.erase(rank);
          excess_mw -= order.feeders[rank].load_mw;
        }
      }
    }
  }
  return excess_mw - limits_.compute_uncapped_shed_mw(set);
}

}  // namespace ras
