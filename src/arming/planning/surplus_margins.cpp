// The storm budget's bound is a sum over the members, and can be twice the load of a pair's entry.
// So the table states the margins of the small sets from their exact entries: one value for each
// size, and a list of the sets with less.

#include "arming/planning/surplus_margins.hpp"

#include <map>

#include "arming/analysis/excess_scan.hpp"

namespace ras {
namespace {

/// The highest margin, as a share of the storm budget. Weighed in journal/surplus-margins.md.
constexpr double small_grid_margin_share = 1.0 / 2;
constexpr double large_grid_margin_share = 1.0 / 8;
constexpr std::size_t max_small_grid_contingency_count = 150;
/// For each size. It bounds the bytes of the common section.
constexpr std::size_t max_listed_set_count = 250;
/// For the triples; see ExcessProof.
constexpr std::uint64_t max_margin_work_count = 300'000;

/// The sets of one size with the lowest margins. Margins are in balance units.
class LowMargins {
 public:
  LowMargins(const ShedOrder& order, std::uint32_t max_margin)
      : order_(order), margin_(max_margin) {}

  /// That of the sets that are not listed.
  std::uint32_t get_margin() const { return margin_; }
  double get_margin_mw() const { return order_.unit_mw * margin_; }
  void limit_margin(double margin_mw) {
    margin_ = std::min(margin_, order_.round_down_to_units(margin_mw));
  }

  /// The rule gives no margin to a set with a repeated member.
  void add_set(const ContingencySet& set, double margin_mw) {
    if (const std::uint32_t margin = order_.round_down_to_units(margin_mw);
        margin < margin_ && std::ranges::adjacent_find(set) == set.end()) {
      std::uint32_t& stored = sets_.emplace(set, margin).first->second;
      stored = std::min(stored, margin);
    }
  }

  /// Lowers the margin until at most max_listed_set_count sets have less, and drops the others.
  void trim_sets() {
    if (sets_.size() > max_listed_set_count) {
      std::vector<std::uint32_t> margins(sets_.size());
      std::ranges::transform(sets_, margins.begin(), [](const auto& item) { return item.second; });
      std::ranges::nth_element(margins, margins.begin() + max_listed_set_count);
      margin_ = std::min(margin_, margins[max_listed_set_count]);
    }
    std::erase_if(sets_, [&](const auto& item) { return item.second >= margin_; });
  }

  const std::map<ContingencySet, std::uint32_t>& get_sets() const { return sets_; }

 private:
  const ShedOrder& order_;
  std::uint32_t margin_;
  std::map<ContingencySet, std::uint32_t> sets_;
};

void find_low_margins(const ExcessBound& bound, std::size_t size, std::uint64_t max_work_count,
                      std::size_t thread_count, LowMargins& found) {
  ExcessScan scan(bound, LimitKind::surplus, size, -found.get_margin_mw(), thread_count);
  for (std::uint64_t work_count = 0;
       found.get_margin() > 0 && scan.get_max_unchecked_mw() > -found.get_margin_mw();
       found.trim_sets()) {
    work_count += scan.take_work_count();
    if (work_count > max_work_count) {
      found.limit_margin(-scan.get_max_unchecked_mw());
      continue;
    }
    for (const auto& [set, excess_mw] : scan.check_batch(-found.get_margin_mw())) {
      found.add_set(set, -excess_mw);
    }
  }
}

}  // namespace

SurplusMargins compute_surplus_margins(const ExcessBound& bound, const ExcessProof& proof,
                                       std::size_t thread_count) {
  const DraftTable& table = bound.get_table();
  const ShedLimits& limits = bound.get_limits();
  const bool is_small = table.get_singles().size() <= max_small_grid_contingency_count;
  std::uint32_t margin = table.get_order().round_down_to_units(
      (is_small ? small_grid_margin_share : large_grid_margin_share) * limits.surplus_mw);
  SurplusMargins margins;
  for (std::size_t size = 1; size <= proof.max_size && margin > 0; ++size) {
    LowMargins found(table.get_order(), margin);
    std::uint64_t max_work_count = UINT64_MAX;
    if (size == ContingencySet::max_size) {
      max_work_count = std::min(proof.remaining_work_count, max_margin_work_count);
      // A known surplus does not count towards the operators' caps.
      for (const auto& [triple, load_mw] : table.get_amended_triples()) {
        found.add_set(triple, limits.compute_uncapped_shed_mw(triple) - load_mw);
      }
      found.trim_sets();
    }
    find_low_margins(bound, size, max_work_count, thread_count, found);
    margin = margins.by_size.at(size - 1) = found.get_margin();
    for (const auto& [set, set_margin] : found.get_sets()) {
      margins.exceptions.push_back({set, set_margin});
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
