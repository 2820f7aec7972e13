#include "scheme/table/entry.hpp"

#include <bitset>
#include <climits>
#include <utility>

#include "scheme/table/packed_lists.hpp"
#include "scheme/table/radial_chain.hpp"
#include "scheme/table/unit_rule.hpp"

namespace ras {
namespace {

struct Balance {
  std::uint64_t level = 0;
  /// The level, less the reserves in the segments that it has passed.
  std::uint64_t depth = 0;
};

/// Each doubles the work of the balance. A further line always counts in place of those behind it.
constexpr std::size_t max_alternative_count = 4;

/// The multiset S of docs/reference/table-format.md, as a view of the caller's contingencies.
class ActiveSet {
 public:
  ActiveSet(const CommonSection& common, std::span<const ContingencyId> contingencies, bool is_test,
            std::size_t relieved_count = SIZE_MAX, std::uint64_t other_supply = 0,
            bool is_ordered = true)
      : common_(common),
        is_ordered_(is_ordered),
        relieved_(contingencies.first(std::min(relieved_count, contingencies.size()))),
        is_test_(is_test),
        other_supply_(static_cast<std::int64_t>(other_supply)) {
    has_units_ = !common.units.empty() && std::ranges::any_of(relieved_, [&](ContingencyId id) {
      return is_active(id) && !(common.contingencies[id].units.empty() &&
                                common.contingencies[id].pair_units.empty());
    });
    for (const ContingencyId member : relieved_) {
      add_to_filter(member);
    }
    find_alternative_lines();
    if (relieved_.size() < contingencies.size()) {
      other_supply_ += count_later_supply(contingencies);
    }
  }

  /// The members that select the constraints' feeders: the first relieved_count, and the later ones
  /// of other islands.
  static ActiveSet select_relieved(const CommonSection& common,
                                   std::span<const ContingencyId> contingencies,
                                   std::size_t relieved_count) {
    ActiveSet members(common, contingencies.first(relieved_count), false);
    for (const ContingencyId id : contingencies.subspan(relieved_count)) {
      if (is_on_other_island(common, id)) {
        members.later_ = contingencies.subspan(relieved_count);
        members.add_to_filter(id);
      }
    }
    return members;
  }

  std::uint64_t compute_level(std::span<const Term> terms) const {
    std::uint64_t level = 0;
    for (const Term& term : terms) {
      // The terms are in ascending order of size, and nearly all are for pairs and triples.
      if (term.contingencies.size() > relieved_.size() + later_.size()) {
        break;
      }
      if (std::ranges::all_of(term.contingencies, [&](auto id) { return is_member(id); })) {
        level += term.weight;
      }
    }
    return level;
  }

  /// A radial line and the supplies behind it are one loss. A trip cannot be undone, so the balance
  /// is that of whichever of the two reaches further.
  Balance compute_balance() const {
    Balance highest;
    const unsigned subset_count = count_subsets();
    for (unsigned omitted = 0; omitted < 1U << alternative_count_; ++omitted) {
      for (unsigned skipped = 0; skipped < subset_count; ++skipped) {
        const Balance balance = compute_balance(omitted, skipped);
        highest = {std::max(highest.level, balance.level), std::max(highest.depth, balance.depth)};
      }
    }
    return highest;
  }

  /// omitted has a bit for each of alternative_lines_ that gives way to the members behind it.
  /// skipped has one for each of the first active members that does not count.
  Balance compute_balance(unsigned omitted, unsigned skipped) const {
    const auto& sizes = common_.segment_sizes;
    std::array<std::uint32_t, CommonSection::max_segment_count> credits;
    std::array<std::uint32_t, CommonSection::max_segment_count> reserves;
    std::fill_n(credits.begin(), sizes.size(), 0);
    std::fill_n(reserves.begin(), sizes.size(), 0);
    std::int64_t remaining = other_supply_ - common_.balance_headroom;
    visit_counted_members(omitted, skipped, [&](ContingencyId member) {
      const ContingencyRule& rule = common_.contingencies[member];
      remaining += rule.loss;
      for (const auto [segment, amount] : rule.credits) {
        if (amount > credits[segment]) {
          remaining -= amount - credits[segment];
          credits[segment] = amount;
        }
        if (rule.loss == 0 && amount > reserves[segment]) {
          remaining += amount - reserves[segment];
          reserves[segment] = amount;
        }
      }
    });
    if (has_units_) {
      remaining += compute_unit_correction(omitted, skipped);
    }
    std::uint64_t level = 0;
    std::uint64_t passed_reserves = 0;
    for (std::size_t segment = 0; segment < sizes.size() && remaining > 0; ++segment) {
      const auto room = std::max<std::int64_t>(0, std::int64_t{sizes[segment]} - credits[segment]);
      level += remaining <= room ? credits[segment] + remaining : sizes[segment];
      passed_reserves += remaining <= room ? 0 : std::min(reserves[segment], sizes[segment]);
      remaining -= room;
    }
    return {level, level - passed_reserves};
  }

  /// An upper bound on the load that the entry sheds.
  std::int64_t bound_shed(std::uint64_t min_depth) const {
    std::uint64_t depth = std::max(min_depth, compute_balance().depth);
    std::int64_t relief = common_.storm.shared_relief;
    for (auto member = relieved_.begin(); member != relieved_.end(); ++member) {
      if (!is_active(*member)) {
        continue;
      }
      const ContingencyRule& rule = common_.contingencies[*member];
      relief += rule.relief;
      depth = std::max<std::uint64_t>(depth, rule.depth);
      if (std::find(relieved_.begin(), member, *member) == member) {
        relief +=
            sum_storm_terms(2, *member) + sum_storm_terms(3, *member) - find_max_overlap(*member);
      }
    }
    return relief + static_cast<std::int64_t>(depth);
  }

  /// The same, less the lost supply.
  std::int64_t bound_surplus(std::uint64_t min_depth) const {
    std::int64_t supply = other_supply_;
    for (const ContingencyId id : relieved_) {
      supply += is_active(id) && !is_separated(id) ? common_.contingencies[id].supply : 0;
    }
    if (has_units_) {
      supply += select_units().compute_assured_supply();
    }
    return bound_shed(min_depth) - supply;
  }

  bool exceeds_generation_cap() const { return has_units_ && select_units().exceeds_cap(); }

  void list_units(UnitSet& units) const { select_units().list_units(units); }

  UnitSet collect_units() const {
    UnitSet units;
    list_units(units);
    return units;
  }

  void select_feeders(const ZoneSection& zone, std::uint64_t balance_level,
                      std::vector<FeederId>& out) const {
    // out first holds one flag for each feeder of the zone, and is then compacted in place.
    out.assign(zone.feeders.size(), 0);
    const auto mark_feeders = [&](const std::vector<ArmedFeeder>& list, std::uint64_t level) {
      for (auto armed = list.begin(); armed != list.end() && level > armed->threshold; ++armed) {
        out[armed->feeder_index] = 1;
      }
    };
    mark_feeders(zone.balance_feeders, balance_level);
    for (const Constraint& constraint : zone.constraints) {
      mark_feeders(constraint.feeders, compute_level(constraint.terms));
    }
    if (zone.packed_constraints) {
      mark_packed_feeders(*zone.packed_constraints, out);
    }
    std::size_t count = 0;
    for (std::size_t index = 0; index < out.size(); ++index) {
      if (out[index] != 0) {
        out[count++] = zone.feeders[index];
      }
    }
    out.resize(count);
  }

  std::vector<FeederId> collect_entry(const std::vector<ZoneSection>& zones) const {
    return collect_entry(zones, compute_balance().level);
  }

  std::vector<FeederId> collect_entry(const std::vector<ZoneSection>& zones,
                                      std::uint64_t balance_level) const {
    std::vector<FeederId> entry;
    std::vector<FeederId> zone_part;
    for (const ZoneSection& zone : zones) {
      select_feeders(zone, balance_level, zone_part);
      entry.insert(entry.end(), zone_part.begin(), zone_part.end());
    }
    std::ranges::sort(entry);
    return entry;
  }

 private:
  UnitSelection select_units() const {
    return {common_, [&](const auto& visit) {
              for (const ContingencyId member : relieved_) {
                if (is_active(member)) {
                  visit(member);
                }
              }
            }};
  }

  /// A line that shares a unit adds credits and no loss, so it can lower the balance. The level of
  /// up to three events is therefore the highest of their subsets, whatever their order.
  unsigned count_subsets() const {
    if (!has_units_ || !select_units().has_shared_unit()) {
      return 1;
    }
    const std::size_t count =
        std::ranges::count_if(relieved_, [&](auto id) { return is_active(id); });
    return count <= ContingencySet::max_size ? (1U << count) - 1 : 1;
  }

  template <typename Visitor>
  void visit_counted_members(unsigned omitted, unsigned skipped, const Visitor& visit) const {
    for (const ContingencyId member : relieved_) {
      if (is_active(member) && (std::exchange(skipped, skipped >> 1) & 1) == 0 &&
          !is_omitted(member, omitted) && !is_separated(member, omitted)) {
        visit(member);
      }
    }
  }

  std::int64_t compute_unit_correction(unsigned omitted, unsigned skipped) const {
    const auto visit_events = [&](const auto& visit) {
      visit_counted_members(omitted, skipped, visit);
    };
    return UnitBalance(common_, visit_events).compute_correction();
  }

  void find_alternative_lines() {
    if (std::ranges::none_of(relieved_, [&](ContingencyId id) { return is_separated(id); })) {
      return;
    }
    for (const ContingencyId line : relieved_) {
      const auto is_member_behind = [&](ContingencyId id) {
        return is_active(id) && is_behind(common_.contingencies, id, line);
      };
      if (alternative_count_ < max_alternative_count && is_active(line) &&
          !is_omitted(line, UINT_MAX) && std::ranges::any_of(relieved_, is_member_behind)) {
        alternative_lines_.at(alternative_count_++) = line;
      }
    }
  }

  bool is_omitted(ContingencyId id, unsigned omitted) const {
    for (std::size_t index = 0; index < alternative_count_; ++index) {
      if (alternative_lines_.at(index) == id) {
        return (omitted >> index & 1) != 0;
      }
    }
    return false;
  }

  /// Whether the contingency is behind a member that is not omitted.
  bool is_separated(ContingencyId id, unsigned omitted = 0) const {
    return visit_radial_lines(common_.contingencies, id, [&](ContingencyId line) {
      return is_member(line) && !is_omitted(line, omitted);
    });
  }

  /// Whether events[index] counts, where events starts with the relieved ones.
  bool is_counted(std::span<const ContingencyId> events, std::size_t index) const {
    const ContingencyId id = events[index];
    if (index < relieved_.size()) {
      return is_active(id);
    }
    return get_contingency_state(common_, id) == ContingencyState::armed &&
           !(has_units_ && is_ordered_ &&
             is_commanded_loss(common_, events.first(index + 1), relieved_.size(), id));
  }

  /// The supply of the earlier events that are behind the last one, or that it is behind.
  std::int64_t sum_shared_supply(std::span<const ContingencyId> events) const {
    const auto& rules = common_.contingencies;
    const ContingencyId id = events.back();
    std::int64_t supply = 0;
    for (std::size_t index = 0; index + 1 < events.size(); ++index) {
      if (const ContingencyId other = events[index];
          other < rules.size() && (is_behind(rules, id, other) || is_behind(rules, other, id)) &&
          is_counted(events, index)) {
        supply += rules[other].supply;
      }
    }
    return supply;
  }

  /// What the events after this set add to the balance. Its surplus raises the frequency further
  /// once their governors have gone, so each absorbs its share of that surplus. This takes a low
  /// estimate of it, because absorbing one that does not exist would leave a deficit.
  std::int64_t count_later_supply(std::span<const ContingencyId> events) const {
    const auto later = events.subspan(relieved_.size());
    std::int64_t relief = 0;
    for (auto member = relieved_.begin(); member != relieved_.end(); ++member) {
      if (!is_active(*member)) {
        continue;
      }
      const ContingencyRule& rule = common_.contingencies[*member];
      relief += rule.loss - rule.supply;
      if (rule.loss == 0 && std::find(relieved_.begin(), member, *member) == member) {
        relief += rule.relief - find_max_overlap(*member);
      }
    }
    if (has_units_) {
      relief -= select_units().compute_added_loss();
    }
    const auto surplus = std::max<std::int64_t>(0, relief - common_.balance_headroom);
    const auto has_radial_line = [&](ContingencyId id) {
      return id < common_.contingencies.size() && common_.contingencies[id].radial_line;
    };
    // Searching for shared supply takes quadratic time.
    const bool may_share_supply = std::ranges::any_of(relieved_, has_radial_line) ||
                                  std::ranges::any_of(later, has_radial_line);
    std::int64_t supply = 0;
    for (std::size_t index = relieved_.size(); index < events.size(); ++index) {
      if (is_counted(events, index)) {
        const ContingencyRule& rule = common_.contingencies[events[index]];
        const std::int64_t shared =
            may_share_supply ? sum_shared_supply(events.first(index + 1)) : 0;
        supply += std::max<std::int64_t>(
            0, rule.supply - shared - surplus * rule.response_permille / 1000);
      }
    }
    return supply;
  }

  /// The terms of one size whose lowest member is first.
  static std::span<const Term> find_terms(std::span<const Term> terms, std::size_t size,
                                          ContingencyId first) {
    return std::ranges::equal_range(terms, std::pair(size, first), {}, [](const Term& term) {
      return std::pair(term.contingencies.size(), term.contingencies[0]);
    });
  }

  std::int64_t sum_storm_terms(std::size_t size, ContingencyId first) const {
    const auto& packed = common_.storm.packed_terms;
    return static_cast<std::int64_t>(
        packed ? packed->sum_weights(size, first, [&](auto id) { return is_member(id); })
               : compute_level(find_terms(common_.storm.terms, size, first)));
  }

  /// Subtracting one overlap for each member keeps the sum an upper bound on the union.
  std::int64_t find_max_overlap(ContingencyId first) const {
    if (const auto& packed = common_.storm.packed_terms) {
      return packed->find_max_overlap(first, [&](auto id) { return is_member(id); });
    }
    std::uint64_t overlap = 0;
    for (const Term& term : find_terms(common_.storm.overlaps, 2, first)) {
      overlap = std::max(overlap, compute_level({&term, 1}));
    }
    return static_cast<std::int64_t>(overlap);
  }

  void mark_packed_feeders(const PackedConstraints& packed, std::span<FeederId> flags) const {
    for (std::size_t constraint = 0; constraint < packed.get_count(); ++constraint) {
      const std::uint64_t level = packed.compute_level(constraint, relieved_.size() + later_.size(),
                                                       [&](auto id) { return is_member(id); });
      packed.visit_feeders(constraint, level, [&](const ArmedFeeder& armed) {
        if (armed.feeder_index < flags.size()) {
          flags[armed.feeder_index] = 1;
        }
      });
    }
  }

  void add_to_filter(ContingencyId id) {
    if (is_active(id)) {
      member_filter_.set(id % member_filter_.size());
      is_filter_exact_ &= id < member_filter_.size();
    }
  }

  bool is_member(ContingencyId id) const {
    return member_filter_[id % member_filter_.size()] &&
           (is_filter_exact_ ? id < member_filter_.size() : search_members(id));
  }

  bool search_members(ContingencyId id) const {
    return is_active(id) &&
           (std::ranges::find(relieved_, id) != relieved_.end() ||
            (std::ranges::find(later_, id) != later_.end() && is_on_other_island(common_, id)));
  }

  bool is_active(ContingencyId contingency) const {
    const ContingencyState state = get_contingency_state(common_, contingency);
    if (has_units_ && is_ordered_ && state == ContingencyState::armed &&
        is_commanded_loss(common_, relieved_, relieved_.size(), contingency)) {
      return false;
    }
    return is_test_ ? state != ContingencyState::out_of_service : state == ContingencyState::armed;
  }

  const CommonSection& common_;
  /// False if the contingencies are a set, in which no event follows another.
  bool is_ordered_;
  /// Whether a relieved member trips a unit, by itself or with some partner.
  bool has_units_ = false;
  std::span<const ContingencyId> relieved_;
  /// The contingencies after relieved_, if select_relieved has found one of another island there.
  std::span<const ContingencyId> later_;
  bool is_test_;
  std::int64_t other_supply_;
  /// By ID, modulo its size: false if no such ID is a member.
  std::bitset<1024> member_filter_;
  /// No member's ID reaches the filter's size.
  bool is_filter_exact_ = true;
  /// The first members that have another member behind them.
  std::array<ContingencyId, max_alternative_count> alternative_lines_{};
  std::size_t alternative_count_ = 0;
};

/// Whether the events are few enough to be within the budget by construction.
bool is_assured(const CommonSection& common, std::span<const ContingencyId> events) {
  std::size_t armed_count = 0;
  for (const ContingencyId id : events) {
    if (get_contingency_state(common, id) == ContingencyState::armed &&
        !is_on_other_island(common, id) &&
        (common.units.empty() || !is_commanded_loss(common, events, events.size(), id))) {
      const ContingencyRule& rule = common.contingencies[id];
      if (++armed_count > common.storm.assured_count ||
          (rule.loss != rule.supply && std::ranges::count(events, id) > 1)) {
        return common.storm == StormBudget{};
      }
    }
  }
  return armed_count < 2 || std::ranges::none_of(common.storm.unassured_sets, [&](const Term& set) {
           return set.contingencies.is_subset_of(events);
         });
}

/// The known surplus that an assured set still fits the budget with.
std::uint32_t find_surplus_margin(const CommonSection& common,
                                  std::span<const ContingencyId> events) {
  ContingencySet members;
  for (const ContingencyId id : events) {
    if (get_contingency_state(common, id) == ContingencyState::armed &&
        !is_on_other_island(common, id) &&
        (common.units.empty() || !is_commanded_loss(common, events, events.size(), id))) {
      if (members.size() == ContingencySet::max_size || std::ranges::count(members, id) > 0) {
        return 0;
      }
      members.insert(id);
    }
  }
  const SurplusMargins& margins = common.storm.margins;
  std::uint32_t margin = members.size() == 0 ? 0 : margins.by_size.at(members.size() - 1);
  for (const Term& exception : margins.exceptions) {
    if (exception.weight < margin &&
        exception.contingencies.is_subset_of({members.begin(), members.end()})) {
      margin = exception.weight;
    }
  }
  return margin;
}

bool is_regular(const PrefixBalance& balance) {
  return balance.surplus == 0 && !balance.has_late_member;
}

std::int64_t bound_surplus(const CommonSection& common, std::span<const ContingencyId> prefix,
                           const EntryExtent& extent, const PrefixBalance& balance) {
  if (is_regular(balance)) {
    return ActiveSet(common, prefix, false).bound_surplus(extent.withheld_depth);
  }
  return ActiveSet(common, prefix, false, SIZE_MAX, balance.other_supply)
             .bound_surplus(extent.max_depth) +
         static_cast<std::int64_t>(balance.surplus);
}

bool fits_budget(const CommonSection& common, std::span<const ContingencyId> prefix,
                 const EntryExtent& extent = {}, const PrefixBalance& balance = {}) {
  if (!common.units.empty() && ActiveSet(common, prefix, false).exceeds_generation_cap()) {
    return false;
  }
  const bool has_margin =
      !balance.has_late_member &&
      (balance.surplus == 0 || balance.surplus <= find_surplus_margin(common, prefix));
  return (has_margin ? is_assured(common, prefix) : common.storm == StormBudget{}) ||
         bound_surplus(common, prefix, extent, balance) <= common.storm.budget;
}

/// A contingency opens at most once within timing::loss_window, so two events in flight differ.
std::int64_t sum_two_largest(const CommonSection& common, const auto& get_surplus) {
  std::int64_t largest = 0;
  std::int64_t second_largest = 0;
  for (const ContingencyRule& rule : common.contingencies) {
    const std::int64_t surplus = get_surplus(rule);
    second_largest = std::max(second_largest, std::min(largest, surplus));
    largest = std::max(largest, surplus);
  }
  return largest + second_largest;
}

}  // namespace

ContingencyState get_contingency_state(const CommonSection& common, ContingencyId contingency) {
  return contingency < common.contingencies.size() ? common.contingencies[contingency].state
                                                   : ContingencyState::out_of_service;
}

bool is_on_other_island(const CommonSection& common, ContingencyId contingency) {
  return contingency < common.contingencies.size() &&
         common.contingencies[contingency].is_on_other_island;
}

// No event gets its relief ahead of an earlier one. So a table that takes over in a storm allows
// for whatever its predecessor has shed for the same events.
EntryExtent extend_entry(const CommonSection& common, EntryExtent extent,
                         std::span<const ContingencyId> prefix, const PrefixBalance& balance) {
  if (!common.uses_running_maximum) {
    extent = {.relieved_count = prefix.size()};
    while (!fits_budget(common, prefix.first(extent.relieved_count))) {
      --extent.relieved_count;
    }
  } else if (fits_budget(common, prefix, extent, balance)) {
    extent.relieved_count = prefix.size();
  }
  const auto compute_balance = [&](std::uint64_t supply) {
    return ActiveSet(common, prefix, false, extent.relieved_count, supply).compute_balance();
  };
  const auto [level, depth] = compute_balance(balance.other_supply);
  extent.balance_level = std::max(extent.balance_level, level);
  extent.max_depth = std::max(extent.max_depth, depth);
  if (extent.relieved_count < prefix.size()) {
    // The budget counts neither a smaller loss nor the load that it sheds.
    extent.withheld_depth = std::max(extent.withheld_depth,
                                     balance.other_supply == 0 ? depth : compute_balance(0).depth);
  }
  return extent;
}

std::int64_t bound_entry_load(const CommonSection& common, std::span<const ContingencyId> prefix,
                              const EntryExtent& extent) {
  return ActiveSet(common, prefix.first(extent.relieved_count), false).bound_shed(extent.max_depth);
}

bool is_near_budget(const CommonSection& common, std::span<const ContingencyId> prefix,
                    const EntryExtent& extent, const PrefixBalance& balance) {
  if (common.storm.assured_count >= ContingencySet::max_size && is_regular(balance) &&
      is_assured(common, prefix)) {
    return false;
  }
  // A loss that the headroom absorbs lowers the surplus, but the headroom is granted only once.
  std::int64_t unused_headroom =
      common.balance_headroom - static_cast<std::int64_t>(balance.other_supply);
  for (const ContingencyId id : prefix) {
    unused_headroom -= id < common.contingencies.size() ? common.contingencies[id].loss : 0;
  }
  const std::int64_t added_surplus =
      std::max(sum_two_largest(common,
                               [](const ContingencyRule& rule) {
                                 return std::int64_t{rule.relief} + rule.depth - rule.supply;
                               }),
               sum_two_largest(common, [](const ContingencyRule& rule) {
                 return std::int64_t{rule.relief} + rule.loss - rule.supply;
               }) - std::max<std::int64_t>(0, unused_headroom));
  return bound_surplus(common, prefix, extent, balance) + added_surplus > common.storm.budget;
}

EntryExtent compute_entry_extent(const CommonSection& common,
                                 std::span<const ContingencyId> contingencies,
                                 std::uint64_t known_surplus) {
  const PrefixBalance balance{.surplus = known_surplus};
  EntryExtent extent;
  for (std::size_t count = 1; common.uses_running_maximum && count < contingencies.size();
       ++count) {
    extent = extend_entry(common, extent, contingencies.first(count), balance);
  }
  return extend_entry(common, extent, contingencies, balance);
}

std::size_t count_relieved_events(const CommonSection& common,
                                  std::span<const ContingencyId> contingencies) {
  return compute_entry_extent(common, contingencies).relieved_count;
}

std::uint64_t compute_balance_level(const CommonSection& common,
                                    std::span<const ContingencyId> contingencies,
                                    std::size_t relieved_count) {
  return ActiveSet(common, contingencies, false, relieved_count, 0, false).compute_balance().level;
}

std::uint64_t compute_constraint_level(const CommonSection& common, const Constraint& constraint,
                                       std::span<const ContingencyId> contingencies) {
  return ActiveSet(common, contingencies, false).compute_level(constraint.terms);
}

void select_feeders(const CommonSection& common, const ZoneSection& zone,
                    std::span<const ContingencyId> contingencies, std::vector<FeederId>& out) {
  select_feeders(common, zone, contingencies, compute_entry_extent(common, contingencies), out);
}

void select_feeders(const CommonSection& common, const ZoneSection& zone,
                    std::span<const ContingencyId> contingencies, const EntryExtent& extent,
                    std::vector<FeederId>& out) {
  ActiveSet::select_relieved(common, contingencies, extent.relieved_count)
      .select_feeders(zone, extent.balance_level, out);
}

void select_test_feeders(const CommonSection& common, const ZoneSection& zone,
                         ContingencyId contingency, std::vector<FeederId>& out) {
  const ActiveSet members(common, {&contingency, 1}, true);
  members.select_feeders(zone, members.compute_balance().level, out);
}

std::vector<FeederId> get_entry(const ArmingTable& table,
                                std::span<const ContingencyId> contingencies) {
  return get_entry(table, contingencies, compute_entry_extent(table.common, contingencies));
}

std::vector<FeederId> get_entry(const ArmingTable& table,
                                std::span<const ContingencyId> contingencies,
                                const EntryExtent& extent) {
  return ActiveSet::select_relieved(table.common, contingencies, extent.relieved_count)
      .collect_entry(table.zones, extent.balance_level);
}

std::vector<FeederId> get_test_entry(const ArmingTable& table, ContingencyId contingency) {
  return ActiveSet(table.common, {&contingency, 1}, true).collect_entry(table.zones);
}

UnitSet get_unit_entry(const CommonSection& common, std::span<const ContingencyId> contingencies) {
  const auto relieved = contingencies.first(count_relieved_events(common, contingencies));
  return ActiveSet(common, relieved, false).collect_units();
}

UnitSet get_test_units(const CommonSection& common, ContingencyId contingency) {
  return ActiveSet(common, {&contingency, 1}, true).collect_units();
}

void select_units(const CommonSection& common, std::span<const ContingencyId> contingencies,
                  const EntryExtent& extent, UnitSet& out) {
  ActiveSet(common, contingencies.first(extent.relieved_count), false).list_units(out);
}

void select_test_units(const CommonSection& common, ContingencyId contingency, UnitSet& out) {
  ActiveSet(common, {&contingency, 1}, true).list_units(out);
  visit_pair_units(common, [&](ContingencyId member, UnitId unit) {
    if (member == contingency && !std::ranges::binary_search(out, unit)) {
      out.insert(std::ranges::lower_bound(out, unit), unit);
    }
  });
}

bool has_withheld_units(const CommonSection& common, std::span<const ContingencyId> contingencies) {
  return has_withheld_units(common, contingencies, compute_entry_extent(common, contingencies));
}

bool has_withheld_units(const CommonSection& common, std::span<const ContingencyId> contingencies,
                        const EntryExtent& extent) {
  return ActiveSet(common, contingencies, false).collect_units() !=
         ActiveSet(common, contingencies.first(extent.relieved_count), false).collect_units();
}

std::vector<FeederId> list_withheld_feeders(const ArmingTable& table,
                                            std::span<const ContingencyId> contingencies) {
  return list_withheld_feeders(table, contingencies,
                               compute_entry_extent(table.common, contingencies));
}

std::vector<FeederId> list_withheld_feeders(const ArmingTable& table,
                                            std::span<const ContingencyId> contingencies,
                                            const EntryExtent& extent) {
  std::vector<FeederId> withheld;
  if (extent.relieved_count < contingencies.size()) {
    std::ranges::set_difference(
        ActiveSet(table.common, contingencies, false).collect_entry(table.zones),
        ActiveSet::select_relieved(table.common, contingencies, extent.relieved_count)
            .collect_entry(table.zones, extent.balance_level),
        std::back_inserter(withheld));
  }
  return withheld;
}

}  // namespace ras
