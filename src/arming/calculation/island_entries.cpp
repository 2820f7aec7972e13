#include "arming/calculation/island_entries.hpp"

#include <ranges>

#include "arming/estimation/island_views.hpp"
#include "base/parallel_for.hpp"
#include "base/sort_unique.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// Each set takes one evaluation of the rule, so these bound an island to about 5,000.
constexpr std::size_t max_triple_member_count = 30;
constexpr std::size_t max_pair_member_count = 100;

std::size_t compute_max_set_size(std::size_t contingency_count, const TableDetails& details) {
  const std::size_t size = contingency_count <= max_triple_member_count ? ContingencySet::max_size
                           : contingency_count <= max_pair_member_count ? 2
                                                                        : 1;
  return std::clamp<std::size_t>(details.max_verified_size, 1, size);
}

/// Every set of up to max_size of the contingencies, the smaller ones first.
std::vector<ContingencySet> list_sets(std::span<const ContingencyId> contingencies,
                                      std::size_t max_size) {
  std::vector<ContingencySet> sets = {{}};
  for (std::size_t index = 0; index < sets.size() && sets[index].size() < max_size; ++index) {
    for (const ContingencyId id : contingencies) {
      if (ContingencySet set = sets[index]; set.size() == 0 || set[set.size() - 1] < id) {
        set.insert(id);
        sets.push_back(set);
      }
    }
  }
  sets.erase(sets.begin());
  return sets;
}

/// What the set's entry adds to those of its subsets.
std::vector<FeederId> list_added_feeders(const ArmingTable& table, const ContingencySet& set) {
  const std::vector<ContingencyId> members(set.begin(), set.end());
  std::vector<FeederId> feeders = get_entry(table, members);
  for (std::size_t index = 0; members.size() > 1 && !feeders.empty() && index < members.size();
       ++index) {
    std::vector<ContingencyId> subset = members;
    subset.erase(subset.begin() + static_cast<std::ptrdiff_t>(index));
    std::erase_if(feeders, [entry = get_entry(table, subset)](FeederId feeder) {
      return std::ranges::binary_search(entry, feeder);
    });
  }
  return feeders;
}

/// At a high frequency, the island's storm budget can withhold even a single's relief.
bool has_withheld_relief(const ArmingTable& table, ContingencyId id) {
  return !list_withheld_feeders(table, {&id, 1}).empty();
}

/// With the amounts of the entry that the main table gets.
ContingencyDetails describe_single(const ComputedTable& island, ContingencyId id) {
  ContingencyDetails single = island.details.contingencies[id];
  if (has_withheld_relief(island.table, id)) {
    const std::vector<FeederId> entry = get_entry(island.table, {&id, 1});
    const auto entry_mw = static_cast<float>(get_total_mw(island.details, entry));
    single.shortfall_mw += single.armed_mw - entry_mw;
    single.armed_mw = entry_mw;
    single.feeder_count = static_cast<std::uint32_t>(entry.size());
    single.insecurity = Insecurity::frequency;
  }
  return single;
}

/// The branches that the island's own constraints relieve for the set.
ConstraintDetails describe_purpose(const ComputedTable& island, const ContingencySet& set) {
  ConstraintDetails purpose;
  for (const ZoneSection& zone : island.table.zones) {
    for (const Constraint& constraint : zone.constraints) {
      if (std::ranges::count(constraint.terms, set, &Term::contingencies) > 0) {
        append(purpose.branches, island.details.constraints[constraint.id].branches);
      }
    }
  }
  sort_unique(purpose.branches);
  return purpose;
}

/// The inverse of index_armed_feeders.
void name_armed_feeders(ZoneSection& zone) {
  const auto name_feeder = [&](ArmedFeeder& armed) {
    armed.feeder_index = zone.feeders[armed.feeder_index];
  };
  std::ranges::for_each(zone.balance_feeders, name_feeder);
  for (Constraint& constraint : zone.constraints) {
    std::ranges::for_each(constraint.feeders, name_feeder);
  }
}

}  // namespace

IslandEntries::IslandEntries(const GridModel& model, const GridSnapshot& snapshot,
                             const Settings& settings, const ComputeOptions& options,
                             const SeparatedElements& separated)
    : model_(model), energized_contingencies_(separated.energized) {
  const OperatingPoint point = make_operating_point(model, snapshot);
  std::erase_if(energized_contingencies_, [&](ContingencyId id) {
    return !point.topology.is_in_service(model.contingencies[id]);
  });
  if (!options.uses_level_1_rule()) {
    return;
  }
  const IslandViews views(model, point);
  const std::vector<std::pair<std::uint32_t, std::vector<ContingencyId>>> members(
      views.get_contingencies().begin(), views.get_contingencies().end());
  islands_.resize(members.size());
  run_parallel_for(members.size(), options.thread_count, [&](std::size_t position) {
    const auto& [index, contingencies] = members[position];
    ComputedTable computed =
        compute_table(model, views.restrict_snapshot(snapshot, index), settings,
                      {.thread_count = options.thread_count,
                       .includes_combinations = options.includes_combinations,
                       .overdue_token = options.overdue_token,
                       .max_triple_work_count = options.max_triple_work_count,
                       .max_excess_work_count = options.max_excess_work_count});
    // The states in the main table decide which constraints act.
    for (const ContingencyId id : contingencies) {
      if (ContingencyState& state = computed.table.common.contingencies[id].state;
          state != ContingencyState::out_of_service) {
        state = ContingencyState::armed;
      }
    }
    islands_[position] = {contingencies, std::move(computed)};
  });
}

void IslandEntries::replace_insecure_cases(std::vector<ContingencySet>& cases) const {
  for (const ContingencyId id : energized_contingencies_) {
    cases.push_back({id});
  }
  for (const Island& island : islands_) {
    const auto is_member = [&](ContingencyId id) {
      return std::ranges::binary_search(island.contingencies, id);
    };
    std::erase_if(cases, [&](const auto& set) { return std::ranges::any_of(set, is_member); });
    std::ranges::copy_if(island.computed.details.alarmed_cases.list_cases(),
                         std::back_inserter(cases),
                         [&](const auto& set) { return std::ranges::all_of(set, is_member); });
    for (const ContingencyId id : island.contingencies) {
      if (has_withheld_relief(island.computed.table, id)) {
        cases.push_back({id});
      }
    }
  }
  sort_unique(cases);
}

void IslandEntries::add_to_table(ComputedTable& computed) const {
  if (islands_.empty()) {
    return;
  }
  TableDetails& details = computed.details;
  std::ranges::for_each(computed.table.zones, name_armed_feeders);
  for (const auto& [contingencies, island] : islands_) {
    const std::size_t max_size = compute_max_set_size(contingencies.size(), island.details);
    if (max_size < contingencies.size()) {
      details.max_verified_size = std::min<std::uint32_t>(details.max_verified_size, max_size);
    }
    for (const ContingencyId id : contingencies) {
      details.contingencies[id] = describe_single(island, id);
    }
    for (const ContingencySet& set : list_sets(contingencies, max_size)) {
      const auto id = static_cast<std::uint32_t>(details.constraints.size());
      const std::vector<FeederId> feeders = list_added_feeders(island.table, set);
      if (!feeders.empty()) {
        details.constraints.push_back(describe_purpose(island, set));
      }
      for (const FeederId feeder : feeders) {
        auto& constraints = computed.table.zones[model_.get_feeder_zone(feeder)].constraints;
        if (constraints.empty() || constraints.back().id != id) {
          constraints.push_back({id, {{set, 1}}});
        }
        constraints.back().feeders.push_back({feeder, 0});
      }
    }
  }
  std::ranges::for_each(computed.table.zones, index_armed_feeders);
}

}  // namespace ras
