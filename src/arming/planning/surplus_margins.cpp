// The storm budget's bound is a sum over the members, and can be twice the load of a pair's entry.
// So the table states the margins of the small sets from their exact entries: one value for each
// size, and a list of the sets with less. Those are the sets that exceed a lowered limit.

#include "arming/planning/surplus_margins.hpp"

#include <cmath>
#include <map>
#include <ranges>

namespace ras {
namespace {

/// Of the storm budget. The search is repeated with the next share for the sizes that have too many
/// sets with a lower margin. Weighed in journal/surplus-margins.md.
constexpr std::array margin_shares = {1.0 / 2, 1.0 / 8, 1.0 / 32};
/// With more contingencies, the search for the first share takes too long.
constexpr std::size_t max_first_share_contingency_count = 150;
/// For each size. It bounds the bytes of the common section.
constexpr std::size_t max_listed_set_count = 250;
/// For all shares together; see ExcessProof.
constexpr std::uint64_t max_margin_work_count = 2'000'000;

/// The sets of one size whose margin is below a threshold.
struct LowMargins {
  std::map<ContingencySet, double> margins_mw;
  /// With the sets that have a member twice, or were found twice.
  std::size_t found_count = 0;
};

/// By size, less 1.
std::array<LowMargins, ContingencySet::max_size> find_low_margins(const DraftTable& table,
                                                                  const ShedLimits& limits,
                                                                  double threshold_mw,
                                                                  std::size_t thread_count,
                                                                  ExcessProof& proof) {
  std::array<LowMargins, ContingencySet::max_size> found;
  const auto add_set = [&](const ContingencySet& set, double load_mw) {
    const double margin_mw = limits.compute_max_shed_mw(set) - load_mw;
    if (margin_mw < threshold_mw && std::ranges::adjacent_find(set) == set.end()) {
      double& stored_mw = found.at(set.size() - 1).margins_mw.emplace(set, margin_mw).first->second;
      stored_mw = std::min(stored_mw, margin_mw);
    }
  };
  ShedLimits lowered = limits;
  lowered.surplus_mw -= threshold_mw;
  proof.singles.clear();
  reduce_excessive_terms(
      table, lowered, thread_count,
      [&](const ContingencySet& set, double excess_mw) {
        ++found.at(set.size() - 1).found_count;
        add_set(set, lowered.compute_max_shed_mw(set) + excess_mw);
        return false;
      },
      proof);
  for (const auto& [triple, load_mw] : table.get_amended_triples()) {
    add_set(triple, load_mw);
  }
  return found;
}

/// Appends the sets with the lowest margins to exceptions, and returns the margin of the others.
std::uint32_t list_exceptions(const ShedOrder& order, const LowMargins& found,
                              std::uint32_t max_margin, std::vector<Term>& exceptions) {
  std::vector<Term> sets;
  sets.reserve(found.margins_mw.size());
  for (const auto& [set, margin_mw] : found.margins_mw) {
    sets.push_back({set, order.round_down_to_units(std::max(0.0, margin_mw))});
  }
  std::ranges::stable_sort(sets, {}, &Term::weight);
  if (sets.size() > max_listed_set_count) {
    max_margin = std::min(max_margin, sets[max_listed_set_count].weight);
  }
  std::ranges::copy_if(sets, std::back_inserter(exceptions),
                       [&](const Term& set) { return set.weight < max_margin; });
  return max_margin;
}

}  // namespace

SurplusMargins compute_surplus_margins(const DraftTable& table, ShedLimits limits,
                                       const ExcessProof& proof, std::size_t thread_count) {
  SurplusMargins margins;
  ExcessProof own_proof{std::min(proof.remaining_work_count, max_margin_work_count),
                        proof.max_size};
  // A known surplus does not count towards the operators' caps.
  std::ranges::fill(limits.caps_mw, HUGE_VAL);
  const ShedOrder& order = table.get_order();
  const bool is_large = table.get_singles().size() > max_first_share_contingency_count;
  std::size_t size_index = 0;
  std::uint32_t margin = UINT32_MAX;
  for (const double share : margin_shares | std::views::drop(is_large ? 1 : 0)) {
    const double threshold_mw = share * limits.surplus_mw;
    margin = std::min(margin, order.round_down_to_units(threshold_mw));
    if (size_index >= own_proof.max_size || margin == 0) {
      break;
    }
    const auto found = find_low_margins(table, limits, threshold_mw, thread_count, own_proof);
    for (;
         size_index < own_proof.max_size && found.at(size_index).found_count < max_remaining_count;
         ++size_index) {
      margin = list_exceptions(order, found.at(size_index), margin, margins.exceptions);
      margins.by_size.at(size_index) = margin;
    }
  }
  // The limits count only a part of a large export.
  for (ContingencyId id = 0; id < limits.exports_mw.size(); ++id) {
    if (limits.exports_mw[id] > limits.limit_export_mw(limits.exports_mw[id])) {
      margins.exceptions.push_back({{id}, 0});
    }
  }
  std::ranges::sort(margins.exceptions);
  return margins;
}

}  // namespace ras
