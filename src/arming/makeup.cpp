// Make-up is a greedy search. Each step takes the feeder with the most relief for its cost, for
// the branch that is furthest above its allowance. With no such branch it replaces the rest of the
// lost load: in priority order for the balance, and otherwise where that load would have helped.

#include "arming/makeup.hpp"

#include <cmath>
#include <map>
#include <set>

#include "arming/entry_physics.hpp"
#include "table/entry.hpp"

namespace ras {
namespace {

/// The total may exceed the entry by 5%, of which the rest is left for load drift, or by about half
/// a feeder if that is more.
constexpr double max_excess_fraction = 0.03;
/// Make-up may load a branch up to this fraction of its rating, or as far as the entry does.
constexpr double allowed_loading = 0.99;
/// A branch above this fraction of its rating is taken to be one that the entry was sized for.
constexpr double binding_loading = 0.9;
constexpr double min_sensitivity = 0.02;

/// The available feeders that are in none of the lists, in priority order.
std::vector<FeederId> list_candidates(const GridModel& model, const TableDetails& details,
                                      std::initializer_list<std::span<const FeederId>> lists) {
  std::vector<bool> is_listed(model.feeders.size());
  for (const FeederId feeder : details.unavailable_feeders) {
    is_listed.at(feeder) = true;
  }
  for (const auto list : lists) {
    for (const FeederId feeder : list) {
      is_listed.at(feeder) = true;
    }
  }
  std::vector<FeederId> candidates;
  for (FeederId feeder = 0; feeder < is_listed.size(); ++feeder) {
    if (!is_listed[feeder]) {
      candidates.push_back(feeder);
    }
  }
  std::ranges::stable_sort(candidates, {}, [&](FeederId feeder) {
    const ZoneId zone = model.get_feeder_zone(feeder);
    return std::pair(details.zone_costs[zone], zone);
  });
  return candidates;
}

class MakeupSearch {
 public:
  MakeupSearch(const GridModel& model, const TableDetails& details, const EntryPhysics& physics,
               std::span<const FeederId> entry, std::span<const FeederId> shed_feeders)
      : model_(model),
        details_(details),
        power_flow_(physics.get_power_flow()),
        has_deficit_(physics.get_deficit_mw() > 0),
        entry_flows_mw_(physics.solve_after_shed(entry).branch_flow_mw),
        allowances_mw_(entry_flows_mw_.size()),
        flows_mw_(physics.solve_after_shed(shed_feeders).branch_flow_mw),
        missing_mw_(get_total_mw(details, entry) - get_total_mw(details, shed_feeders)),
        max_excess_mw_(get_total_mw(details, entry) *
                       std::max(max_excess_fraction, 0.5 / static_cast<double>(entry.size() + 1))) {
    for (std::size_t branch = 0; branch < allowances_mw_.size(); ++branch) {
      allowances_mw_[branch] =
          std::max(std::abs(entry_flows_mw_[branch]) + 1e-6,
                   allowed_loading * model.branches[branch].emergency_rating_mw);
    }
  }

  std::vector<FeederId> select_feeders(std::vector<FeederId> candidates) {
    std::vector<FeederId> selected;
    while (true) {
      std::erase_if(candidates, [&](FeederId feeder) {
        return get_load_mw(feeder) > missing_mw_ + max_excess_mw_;
      });
      auto next = find_best_relief(find_worst_branch(flows_mw_).first, candidates);
      if (next == candidates.end() && missing_mw_ > 0 && !has_deficit_) {
        next = find_best_relief(find_most_affected_branch(), candidates);
      }
      // With no deficit, load that relieves no branch only keeps the total within its tolerance.
      if (next == candidates.end() && missing_mw_ > (has_deficit_ ? 0 : max_excess_mw_)) {
        next = find_harmless(candidates);
      }
      if (next == candidates.end()) {
        return selected;
      }
      flows_mw_ = compute_flows_after(*next);
      missing_mw_ -= get_load_mw(*next);
      selected.push_back(*next);
      candidates.erase(next);
    }
  }

 private:
  using Iterator = std::vector<FeederId>::iterator;

  double get_load_mw(FeederId feeder) const { return get_total_mw(details_, {&feeder, 1}); }

  /// The rated branch with the highest ratio of flow to allowance, and that ratio, if above 1.
  std::pair<std::optional<std::uint32_t>, double> find_worst_branch(
      const std::vector<double>& flows_mw) const {
    std::pair<std::optional<std::uint32_t>, double> worst = {std::nullopt, 1};
    for (std::uint32_t branch = 0; branch < flows_mw.size(); ++branch) {
      if (model_.branches[branch].emergency_rating_mw > 0 &&
          std::abs(flows_mw[branch]) > worst.second * allowances_mw_[branch]) {
        worst = {branch, std::abs(flows_mw[branch]) / allowances_mw_[branch]};
      }
    }
    return worst;
  }

  std::vector<double> compute_flows_after(FeederId feeder) {
    const BusIndex bus = model_.feeders[feeder].bus;
    if (column_bus_ != bus) {
      column_bus_ = bus;
      column_ = power_flow_.compute_ptdf_column(bus);
    }
    std::vector<double> flows_mw = flows_mw_;
    const double load_mw = get_load_mw(feeder);
    for (std::size_t branch = 0; branch < flows_mw.size(); ++branch) {
      flows_mw[branch] += load_mw * column_[branch];
    }
    return flows_mw;
  }

  /// The binding branch whose loading is furthest above that with the whole entry shed.
  std::optional<std::uint32_t> find_most_affected_branch() const {
    std::optional<std::uint32_t> most_affected;
    double max_increase = 0;
    for (std::uint32_t branch = 0; branch < flows_mw_.size(); ++branch) {
      const double rating_mw = model_.branches[branch].emergency_rating_mw;
      const double increase_mw = std::abs(flows_mw_[branch]) - std::abs(entry_flows_mw_[branch]);
      if (rating_mw > 0 && std::abs(flows_mw_[branch]) > binding_loading * rating_mw &&
          increase_mw > max_increase * rating_mw) {
        most_affected = branch;
        max_increase = increase_mw / rating_mw;
      }
    }
    return most_affected;
  }

  Iterator find_best_relief(std::optional<std::uint32_t> branch,
                            std::vector<FeederId>& candidates) {
    if (!branch || candidates.empty()) {
      return candidates.end();
    }
    auto [row, is_new] = rows_.try_emplace(*branch);
    if (is_new) {
      row->second = power_flow_.compute_ptdf_row(*branch);
    }
    const auto get_score = [&, &ptdf = row->second](FeederId feeder) {
      return -std::copysign(1.0, flows_mw_[*branch]) * ptdf[model_.feeders[feeder].bus] /
             details_.zone_costs[model_.get_feeder_zone(feeder)];
    };
    const auto best = std::ranges::max_element(candidates, {}, get_score);
    return get_score(*best) >= min_sensitivity ? best : candidates.end();
  }

  /// Drops the leading candidates that would worsen the worst loading.
  Iterator find_harmless(std::vector<FeederId>& candidates) {
    const double max_ratio = find_worst_branch(flows_mw_).second + 1e-3;
    const auto harmless = std::ranges::find_if(candidates, [&](FeederId feeder) {
      return find_worst_branch(compute_flows_after(feeder)).second <= max_ratio;
    });
    return candidates.erase(candidates.begin(), harmless);
  }

  const GridModel& model_;
  const TableDetails& details_;
  const PowerFlow& power_flow_;
  bool has_deficit_;
  std::vector<double> entry_flows_mw_;
  std::vector<double> allowances_mw_;
  std::vector<double> flows_mw_;
  /// The entry's load minus the load that is shed or selected.
  double missing_mw_;
  double max_excess_mw_;
  std::map<std::uint32_t, std::vector<double>> rows_;
  std::optional<BusIndex> column_bus_;
  std::vector<double> column_;
};

}  // namespace

std::vector<FeederId> get_makeup_feeders(const GridModel& model, const ComputedTable& computed,
                                         std::span<const ContingencyId> contingencies,
                                         std::span<const FeederId> excluded,
                                         std::span<const FeederId> ordered) {
  const std::vector<FeederId> entry = get_entry(computed.table, contingencies);
  std::set<FeederId> shed(entry.begin(), entry.end());
  shed.insert(ordered.begin(), ordered.end());
  std::size_t lost_count = 0;
  for (const FeederId feeder : excluded) {
    lost_count += shed.erase(feeder);
  }
  if (lost_count == 0) {
    return {};
  }
  const EntryPhysics physics(model, computed.details, contingencies);
  MakeupSearch search(model, computed.details, physics, entry,
                      std::vector(shed.begin(), shed.end()));
  std::vector<FeederId> makeup =
      search.select_feeders(list_candidates(model, computed.details, {entry, excluded, ordered}));
  std::ranges::sort(makeup);
  return makeup;
}

std::vector<FeederId> select_manual_shed(const GridModel& model, const TableDetails& details,
                                         double amount_mw, std::span<const FeederId> excluded) {
  std::vector<FeederId> feeders = list_candidates(model, details, {excluded});
  std::size_t count = 0;
  for (; count < feeders.size() && amount_mw > 0; ++count) {
    amount_mw -= get_total_mw(details, {&feeders[count], 1});
  }
  feeders.resize(count);
  std::ranges::sort(feeders);
  return feeders;
}

}  // namespace ras
