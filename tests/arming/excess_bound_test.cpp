#include "arming/analysis/excess_bound.hpp"

#include <numeric>
#include <random>

#include "arming/analysis/excess_scan.hpp"
#include "arming/analysis/miscounted_triples.hpp"
#include "arming/network/pair_set.hpp"
#include "arming/planning/surplus_margins.hpp"
#include "arming/units/available_units.hpp"
#include "base/sort_unique.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

/// A draft with random entries, credits, units, cuts and terms, which overlap far more than real
/// ones. Even seeds have no headroom, as in the dip after a loss.
class ExcessBoundTest : public ArmingTest, public testing::WithParamInterface<std::uint32_t> {
 protected:
  ExcessBoundTest() {
    limits.unit_trips = &trips;
    limits.cuts.resize(count);
    limits.exports_mw.resize(count);
    for (ContingencyId id = 0; id < count; ++id) {
      draw_single(id);
      limits.caps_mw.push_back(draw_below(3) == 0 ? HUGE_VAL : double(draw_below(150)));
    }
    limits.cuts[20] = {{{20, 21}, 40, std::vector<bool>(model.buses.size())},
                       {{20, 22, 23}, 70, std::vector<bool>(model.buses.size())}};
  }

  std::uint32_t draw_below(std::size_t end) { return random() % end; }

  std::vector<FeederUse> list_uses() const {
    std::vector<FeederUse> uses;
    uses.reserve(point.feeder_mw.size());
    for (const double load_mw : point.feeder_mw) {
      uses.push_back(load_mw > 0 ? FeederUse::available : FeederUse::unavailable);
    }
    return uses;
  }

  UnitIndices draw_units() {
    UnitIndices units = {draw_below(unit_count), draw_below(unit_count)};
    sort_unique(units);
    return units;
  }

  /// The first two units have their own contingency. Two large ones follow the unit_count that are
  /// drawn, and share the last supply, as units behind a radial line do.
  UnitTrips draw_trips() {
    std::vector<AvailableUnit> units(unit_count + 2);
    for (std::uint32_t index = 0; index < units.size(); ++index) {
      units[index].id = static_cast<UnitId>(index);
      if (index < 2 || index >= unit_count) {
        units[index].contingency = index < 2 ? index : supply_count - 1;
      }
      units[index].output_mw = index < unit_count ? 5 + draw_below(40) : large_unit_mw;
      units[index].loss_mw = 1.1 * units[index].output_mw;
      units[index].shares.lowering = 0.01 * draw_below(10);
    }
    return {units, {.cap_kw = UINT32_MAX}, std::vector<std::uint32_t>(count, 1)};
  }

  CommonSection draw_common() {
    CommonSection common{.balance_headroom = GetParam() % 2 * order.round_down_to_units(60),
                         .segment_sizes = order.segment_sizes};
    common.contingencies.resize(count);
    add_armed_units(trips, order, common);
    return common;
  }

  void draw_single(ContingencyId id) {
    const double loss_mw = id < supply_count ? 10 + draw_below(150) : 0;
    ContingencyRule rule{.loss = order.round_up_to_units(loss_mw)};
    rule.supply = rule.loss - (id == 3 ? 1 : 0);
    rule.state = id == 12 ? ContingencyState::disarmed : ContingencyState::armed;
    if (id >= supply_count && draw_below(2) == 0) {
      rule.units = draw_units();
    }
    trips.set_selection(id, rule.units);
    SingleEntry single{.shed = Shed(outages, order)};
    single.shed.members.insert_prefix(draw_below(2) * draw_below(8));
    for (std::uint32_t left = draw_below(12); left > 0; --left) {
      single.shed.members.insert(draw_below(60));
    }
    const bool has_reserves = rule.loss == 0 && (!rule.units.empty() || draw_below(2) == 0);
    rule.credits = compute_credits(order, single, has_reserves ? UINT32_MAX : rule.loss);
    draft.set_single(id, rule, single);
    limits.losses_mw.resize(count);
    limits.allowances_mw.resize(count);
    limits.losses_mw[id] = loss_mw;
    limits.allowances_mw[id] = 0.9 * loss_mw;
  }

  void draw_pairs(bool has_units = true) {
    for (DraftConstraint& list : lists) {
      for (Rank rank = draw_below(40); list.ranks.size() < 30; rank += 1 + draw_below(3)) {
        list.thresholds.push_back(2 * list.ranks.size());
        list.ranks.push_back(rank);
      }
    }
    for (ContingencyId first = supply_count; first < count; ++first) {
      for (ContingencyId second = 0; second < count; ++second) {
        const std::uint32_t weight = 1 + draw_below(12);
        if (!draft.can_have_terms({first, second}) || draw_below(4) > 0) {
          continue;
        }
        if (second < first) {
          const DraftConstraint& list = lists.at(draw_below(lists.size()));
          RankSet members(order.feeders.size());
          draft.insert_unamended_members({first, second}, members);
          std::for_each_n(list.ranks.begin(), list.get_depth(weight),
                          [&](Rank rank) { members.insert(rank); });
          draft.add_amendments(std::array{Amendment{
              {first, second}, {{&list, weight, weight}}, {}, order.compute_load_mw(members)}});
        } else if (has_units && second > first && weight < 4) {
          trips.set_pair_selection({first, second}, draw_units());
          draft.set_pair_units(first, trips.get_pair_selections(first));
        }
      }
    }
  }

  ExcessBound make_bound() const {
    ExcessBound bound(draft, limits, 3);
    bound.add_pairs(compute_term_charges_mw(draft, 1));
    return bound;
  }

  /// Of every set of the size that the entry rule can get, from its exact entry.
  std::map<ContingencySet, double> compute_excesses(const ExcessBound& bound, LimitKind kind,
                                                    std::size_t size) const {
    std::map<ContingencySet, double> excesses_mw;
    CaseEntry entry = draft.make_case_entry();
    for (std::uint32_t code = 0; code < std::pow(count, size); ++code) {
      ContingencySet set;
      for (std::uint32_t rest = code; set.size() < size; rest /= count) {
        set.insert(rest % count);
      }
      const auto is_valid = [&](ContingencyId id) {
        const ContingencyRule& rule = draft.get_common().contingencies[id];
        return std::ranges::count(set, id) == 1 || (rule.loss > 0 && rule.loss == rule.supply);
      };
      if (draft.can_have_terms(set) && std::ranges::all_of(set, is_valid)) {
        excesses_mw[set] = bound.compute_excess_mw(kind, set, entry);
      }
    }
    return excesses_mw;
  }

  static std::map<ContingencySet, double> scan_sets(ExcessScan& scan, double min_excess_mw) {
    std::map<ContingencySet, double> found;
    while (scan.get_max_unchecked_mw() > min_excess_mw) {
      for (const auto& [set, excess_mw] : scan.check_batch(min_excess_mw)) {
        found[set] = excess_mw;
      }
    }
    return found;
  }

  void expect_exact_scans(const ExcessBound& bound) const {
    for (const LimitKind kind : {LimitKind::caps, LimitKind::surplus}) {
      for (std::size_t size = 1; size <= ContingencySet::max_size; ++size) {
        auto expected = compute_excesses(bound, kind, size);
        for (int min_excess_mw = -200; min_excess_mw < 200; min_excess_mw += 25) {
          std::erase_if(expected, [&](const auto& item) { return item.second <= min_excess_mw; });
          ExcessScan scan(bound, kind, size, min_excess_mw, 1);
          ASSERT_TRUE(scan_sets(scan, min_excess_mw) == expected) << size << " " << min_excess_mw;
        }
      }
    }
  }

  static constexpr std::uint32_t unit_count = 6;
  static constexpr std::uint32_t supply_count = 8;
  static constexpr double large_unit_mw = 300;
  std::uint32_t count = model.contingencies.size();
  std::mt19937 random{GetParam()};
  OperatingPoint point = make_operating_point(model, snapshot);
  PowerFlow power_flow{model, point.topology};
  OutageModel outages{model,    power_flow,
                      point,    power_flow.solve(point.feeder_mw, point.generator_mw),
                      settings, {}};
  ShedOrder order = make_shed_order(model, outages, settings, point.feeder_mw, list_uses(), 0);
  UnitTrips trips = draw_trips();
  DraftTable draft{outages, order, draw_common()};
  ShedLimits limits{.surplus_mw = 200};
  std::array<DraftConstraint, 3> lists;
};

TEST_P(ExcessBoundTest, ScanFindsExactlyWhatAnEnumerationFinds) {
  draw_pairs();
  expect_exact_scans(make_bound());
}

TEST_P(ExcessBoundTest, FollowsTheSinglesThatChange) {
  ExcessBound bound(draft, limits, 1);
  for (const ContingencyId id : {1, 5, 9, 20, 21}) {
    draw_single(id);
  }
  bound.update_members();
  expect_exact_scans(bound);
}

TEST_P(ExcessBoundTest, MiscountedTriplesAreThoseThatAnEnumerationFinds) {
  constexpr double max_miscounted_mw = 10.123;
  draw_pairs(false);
  std::vector<ContingencyId> participants(count);
  std::iota(participants.begin(), participants.end(), 0);
  std::vector<ContingencySet> pairs;
  std::vector<ContingencySet> expected;
  CaseEntry entry = draft.make_case_entry();
  for (const Contingencies& ids : list_all_cases()) {
    if (ids.size() == 2) {
      pairs.push_back({ids[0], ids[1]});
    } else if (ids.size() == 3) {
      const ContingencySet triple = {ids[0], ids[1], ids[2]};
      draft.compute_members(triple, entry);
      if (order.compute_load_mw(entry.shed.members) <
          draft.compute_min_load_mw(triple) - max_miscounted_mw) {
        expected.push_back(triple);
      }
    }
  }
  sort_unique(expected);
  ASSERT_THAT(expected, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(list_miscounted_triples(draft, participants, pairs, max_miscounted_mw, 3), expected);
}

// The load behind a radial line makes its loss smaller than the output of its units.
TEST_P(ExcessBoundTest, CountsALossOnceForAllUnitsOfAPairThatItIncludes) {
  const ContingencyId supply = supply_count - 1;
  draft.set_single(supply, {.loss = order.round_up_to_units(1.1 * large_unit_mw)},
                   {.shed = Shed(outages, order)});
  trips.set_pair_selection({14, 15}, {unit_count, unit_count + 1});
  draft.set_pair_units(14, trips.get_pair_selections(14));
  const ExcessBound bound = make_bound();
  CaseEntry entry = draft.make_case_entry();
  EXPECT_GE(bound.bound_excess_mw(LimitKind::surplus, {supply, 14, 15}),
            bound.compute_excess_mw(LimitKind::surplus, {supply, 14, 15}, entry));
}

TEST_P(ExcessBoundTest, IrreducibleSetsDoNotHideALargerExcess) {
  // No limit has an allowance left. The supplies have the highest bounds, and the last three
  // members the largest entries.
  for (ContingencyId id = 0; id < count; ++id) {
    SingleEntry single{.shed = Shed(outages, order)};
    single.shed.members.insert(0);
    for (Rank rank = count - id; id >= count - 3 && rank < order.available_count; rank += 3) {
      single.shed.members.insert(rank);
    }
    trips.set_selection(id, {});
    draft.set_single(id, {}, single);
    limits.losses_mw[id] = 0;
    limits.caps_mw[id] = HUGE_VAL;
    limits.allowances_mw[id] = id < supply_count ? -1e5 : -1e3;
  }
  ExcessProof proof;
  const std::vector<ContingencySet> irreducible = reduce_excessive_entries(
      draft, limits, 1, [](const ContingencySet&, double) { return false; }, proof);
  EXPECT_LT(irreducible.size(), compute_excesses(*proof.bound, LimitKind::surplus, 3).size());
  EXPECT_TRUE(
      std::ranges::binary_search(irreducible, ContingencySet{count - 3, count - 2, count - 1}));
}

TEST_P(ExcessBoundTest, NoSetHasLessThanItsStatedMarginWhateverTheWork) {
  draw_pairs();
  limits.surplus_mw = 500;
  const ExcessBound bound = make_bound();
  for (const std::uint64_t work_count : {0, 100, 100000}) {
    const SurplusMargins margins = compute_surplus_margins(bound, {work_count}, 3);
    EXPECT_TRUE(work_count < 100000 || margins.by_size.back() > 0);
    for (std::size_t size = 1; size <= ContingencySet::max_size; ++size) {
      for (const auto& [set, excess_mw] : compute_excesses(bound, LimitKind::surplus, size)) {
        const auto listed = std::ranges::find(margins.exceptions, set, &Term::contingencies);
        const std::uint32_t margin =
            listed == margins.exceptions.end() ? margins.by_size.at(size - 1) : listed->weight;
        ASSERT_TRUE(std::ranges::adjacent_find(set) != set.end() ||
                    order.unit_mw * margin <= std::max(0.0, -excess_mw));
      }
    }
  }
}

TEST_P(ExcessBoundTest, CapsHoldForTriplesOnceTheirOwnWorkHasRunOut) {
  const auto clear_largest_single = [&](const ContingencySet& set, double) {
    const ContingencyId id = std::ranges::max(set, {}, [&](ContingencyId member) {
      return order.compute_load_mw(draft.get_singles()[member].shed.members) +
             double(draft.get_max_loss(member));
    });
    const bool has_entry =
        draft.get_max_loss(id) > 0 || !draft.get_singles()[id].shed.members.empty();
    trips.set_selection(id, {});
    draft.set_single(id, {}, {.shed = Shed(outages, order)});
    return has_entry;
  };
  const auto remove_term = [&](const ContingencySet& set, double) {
    return set.size() > 1 && std::ranges::any_of(list_pairs(set), [&](const ContingencySet& pair) {
             return draft.remove_amendment(pair);
           });
  };
  const auto expect_caps_hold = [&] {
    for (const auto& [set, excess_mw] : compute_excesses(make_bound(), LimitKind::caps, 3)) {
      ASSERT_LE(excess_mw, 0) << set[0] << " " << set[1] << " " << set[2];
    }
  };
  limits.surplus_mw = 1e6;
  limits.cuts[20].clear();
  ExcessProof proof{.remaining_cap_work_count = 0};
  EXPECT_THAT(reduce_excessive_entries(draft, limits, 1, clear_largest_single, proof),
              testing::IsEmpty());
  expect_caps_hold();
  draw_pairs(false);
  reduce_excessive_terms(draft, limits, 1, remove_term, proof);
  expect_caps_hold();
}

// A bound that ignores the credits counts such an entry twice: as a loss, and as relief.
TEST_P(ExcessBoundTest, ClearsSuppliesWhoseEntriesLieFarDownTheBalanceList) {
  for (ContingencyId id = 0; id < count; ++id) {
    SingleEntry single{.shed = Shed(outages, order)};
    for (Rank rank = 100 + 12 * id; rank < 110 + 12 * id; ++rank) {
      single.shed.members.insert(rank);
    }
    limits.allowances_mw[id] = limits.losses_mw[id] = order.compute_load_mw(single.shed.members);
    const std::uint32_t loss = order.round_up_to_units(limits.losses_mw[id]);
    trips.set_selection(id, {});
    draft.set_single(id, {.loss = loss, .credits = compute_credits(order, single, loss)}, single);
  }
  limits.surplus_mw = std::ranges::max(limits.losses_mw);
  limits.cuts[20].clear();
  const ExcessBound bound = make_bound();
  ExcessScan scan(bound, LimitKind::surplus, 3, 0, 1);
  EXPECT_THAT(scan_sets(scan, 0), testing::IsEmpty());
  EXPECT_LT(scan.take_work_count(), 50);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ExcessBoundTest, testing::Range(1U, 7U));

}  // namespace
}  // namespace ras
