#include "table/entry.hpp"

namespace ras {
namespace {

/// The multiset S of docs/table-format.md, as a view of the caller's contingencies.
class ActiveSet {
 public:
  ActiveSet(const CommonSection& common, std::span<const ContingencyId> contingencies, bool is_test)
      : common_(common), contingencies_(contingencies), is_test_(is_test) {}

  std::uint64_t compute_level(const Constraint& constraint) const {
    std::uint64_t level = 0;
    for (const Term& term : constraint.terms) {
      if (term.contingencies.is_subset_of(contingencies_) &&
          std::ranges::all_of(term.contingencies, [&](auto member) { return is_active(member); })) {
        level += term.weight;
      }
    }
    return level;
  }

  std::uint64_t compute_balance_level() const {
    const auto& sizes = common_.segment_sizes;
    std::array<std::uint32_t, CommonSection::max_segment_count> credits;
    std::array<std::uint32_t, CommonSection::max_segment_count> reserves;
    std::fill_n(credits.begin(), sizes.size(), 0);
    std::fill_n(reserves.begin(), sizes.size(), 0);
    std::int64_t remaining = -std::int64_t{common_.balance_headroom};
    for (const ContingencyId member : contingencies_) {
      if (!is_active(member)) {
        continue;
      }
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
    }
    std::uint64_t level = 0;
    for (std::size_t segment = 0; segment < sizes.size() && remaining > 0; ++segment) {
      const auto room = std::max<std::int64_t>(0, std::int64_t{sizes[segment]} - credits[segment]);
      level += remaining <= room ? credits[segment] + remaining : sizes[segment];
      remaining -= room;
    }
    return level;
  }

  void select_feeders(const ZoneSection& zone, std::vector<FeederId>& out) const {
    // out first holds one flag for each feeder of the zone, and is then compacted in place.
    out.assign(zone.feeders.size(), 0);
    const auto mark_feeders = [&](const std::vector<ArmedFeeder>& list, std::uint64_t level) {
      for (auto armed = list.begin(); armed != list.end() && level > armed->threshold; ++armed) {
        out[armed->feeder_index] = 1;
      }
    };
    mark_feeders(zone.balance_feeders, compute_balance_level());
    for (const Constraint& constraint : zone.constraints) {
      mark_feeders(constraint.feeders, compute_level(constraint));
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
    std::vector<FeederId> entry;
    std::vector<FeederId> zone_part;
    for (const ZoneSection& zone : zones) {
      select_feeders(zone, zone_part);
      entry.insert(entry.end(), zone_part.begin(), zone_part.end());
    }
    std::ranges::sort(entry);
    return entry;
  }

 private:
  bool is_active(ContingencyId contingency) const {
    const ContingencyState state = get_contingency_state(common_, contingency);
    return is_test_ ? state != ContingencyState::out_of_service : state == ContingencyState::armed;
  }

  const CommonSection& common_;
  std::span<const ContingencyId> contingencies_;
  bool is_test_;
};

}  // namespace

ContingencyState get_contingency_state(const CommonSection& common, ContingencyId contingency) {
  return contingency < common.contingencies.size() ? common.contingencies[contingency].state
                                                   : ContingencyState::out_of_service;
}

std::uint64_t compute_balance_level(const CommonSection& common,
                                    std::span<const ContingencyId> contingencies) {
  return ActiveSet(common, contingencies, false).compute_balance_level();
}

std::uint64_t compute_constraint_level(const CommonSection& common, const Constraint& constraint,
                                       std::span<const ContingencyId> contingencies) {
  return ActiveSet(common, contingencies, false).compute_level(constraint);
}

void select_feeders(const CommonSection& common, const ZoneSection& zone,
                    std::span<const ContingencyId> contingencies, std::vector<FeederId>& out) {
  ActiveSet(common, contingencies, false).select_feeders(zone, out);
}

void select_test_feeders(const CommonSection& common, const ZoneSection& zone,
                         ContingencyId contingency, std::vector<FeederId>& out) {
  ActiveSet(common, {&contingency, 1}, true).select_feeders(zone, out);
}

std::vector<FeederId> get_entry(const ArmingTable& table,
                                std::span<const ContingencyId> contingencies) {
  return ActiveSet(table.common, contingencies, false).collect_entry(table.zones);
}

std::vector<FeederId> get_test_entry(const ArmingTable& table, ContingencyId contingency) {
  return ActiveSet(table.common, {&contingency, 1}, true).collect_entry(table.zones);
}

}  // namespace ras
