#include <cmath>
#include <random>

#include "arming/network/network_cache.hpp"
#include "arming/optimization/table_plan.hpp"
#include "scheme/protocol/timing.hpp"
#include "tests/arming/arming_fixture.hpp"
#include "tests/support/export_plants.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

/// A grid with enough contingencies that a table reviews only some of them.
class KeptPlanTest : public ArmingTest {
 protected:
  KeptPlanTest() {
    model = sim::generate_grid({120, 6, 1200, 56}, 1);
    reset_state();
  }

  void reset_state() {
    settings = make_default_settings(model);
    snapshot = make_nominal_snapshot(model);
  }

  /// Each zone's load moves by up to 0.5% from one period to the next.
  void drift_loads() {
    const TimePoint time = snapshot.time;
    snapshot = make_nominal_snapshot(model);
    snapshot.time = time;
    ++drift_count;
    for (FeederId id = 0; id < model.feeders.size(); ++id) {
      snapshot.feeders[id].mw *=
          float(1 + 0.012 * std::sin(0.2 * drift_count + 2 * model.get_feeder_zone(id)) +
                0.008 * std::sin(0.2 * drift_count + id));
    }
  }

  ComputedTable compute_next(ComputeOptions options = {}) {
    snapshot.time += timing::table_period;
    TablePlan next_plan;
    options.kept_plan = plan ? &*plan : nullptr;
    options.next_plan = &next_plan;
    ComputedTable computed = compute(options);
    plan = std::move(next_plan);
    return computed;
  }

  static double sum_singles_mw(const ComputedTable& computed) {
    double total_mw = 0;
    for (const ContingencyDetails& single : computed.details.contingencies) {
      total_mw += single.armed_mw;
    }
    return total_mw;
  }

  /// The load in the single entries of later that those of earlier lack.
  static double sum_new_mw(const ComputedTable& earlier, const ComputedTable& later) {
    std::vector<FeederId> added;
    for (ContingencyId id = 0; id < later.details.contingencies.size(); ++id) {
      std::ranges::set_difference(list_entry(later, {id}), list_entry(earlier, {id}),
                                  std::back_inserter(added));
    }
    return get_total_mw(later.details, added);
  }

  bool is_secure(const ComputedTable& computed, const Contingencies& ids) const {
    return assess_entry(model, computed.details, ids, list_entry(computed, ids),
                        get_unit_entry(computed.table.common, ids))
        .is_secure();
  }

  /// Every single, and a sample of the larger sets. Returns how many of those are verified.
  std::size_t expect_verified_sets_secure(const ComputedTable& computed) {
    std::vector<Contingencies> cases;
    std::ranges::sample(list_all_cases(), std::back_inserter(cases), 100, random);
    for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
      cases.push_back({id});
      cases.push_back({id, ContingencyId((id + 1 + random() % 9) % model.contingencies.size())});
    }
    std::erase_if(cases, [&](const Contingencies& ids) {
      return get_assurance(computed.details, ids) != Assurance::verified;
    });
    for (const Contingencies& ids : cases) {
      EXPECT_TRUE(is_secure(computed, ids)) << testing::PrintToString(ids);
    }
    return cases.size();
  }

  std::optional<TablePlan> plan;
  int drift_count = 0;
  std::mt19937 random{1};
};

TEST_F(KeptPlanTest, NetworkCacheChangesNoTable) {
  NetworkCache cache;
  const auto line =
      std::ranges::find(model.contingencies, ContingencyKind::line, &Contingency::kind);
  const auto unit =
      std::ranges::find(model.contingencies, ContingencyKind::generator, &Contingency::kind);
  for (int period = 0; period < 14; ++period) {
    if (period == 10) {
      model.branches[line->element].reactance_pu *= 3;
    } else if (period == 12) {
      model.generators[unit->element].participation *= 5;
    }
    drift_loads();
    if (period == 2 || period == 3 || period == 7) {
      snapshot.branches[line->element] = {.is_closed = false};
    } else if (period == 5) {
      snapshot.generators[unit->element] = {.is_closed = false};
    }
    const ComputeOptions options{.kept_plan = plan ? &*plan : nullptr};
    snapshot.time += timing::table_period;
    const ComputedTable expected = compute(options);
    snapshot.time -= timing::table_period;
    EXPECT_TRUE(compute_next({.network_cache = &cache}) == expected) << "period " << period;
  }
}

TEST_F(KeptPlanTest, NetworkCacheKeepsTheTwoLatestTopologies) {
  NetworkCache cache;
  const auto get_analysis = [&](std::size_t open_branch) {
    Topology topology(model);
    topology.branches[open_branch] = false;
    return cache.get_analysis(model, topology, true);
  };
  const auto first = get_analysis(0);
  const auto second = get_analysis(1);
  EXPECT_NE(first, second);
  EXPECT_EQ(get_analysis(0), first);
  get_analysis(2);
  EXPECT_EQ(get_analysis(0), first);
  EXPECT_NE(get_analysis(1), second);
}

TEST_F(KeptPlanTest, EntriesFollowTheDriftWithFewChangesAndLittleExtraLoad) {
  ComputedTable kept = compute_next();
  ComputedTable fresh = kept;
  double kept_new_mw = 0;
  double fresh_new_mw = 0;
  for (int period = 0; period < 16; ++period) {
    drift_loads();
    const ComputedTable earlier_kept = std::exchange(kept, compute_next());
    const ComputedTable earlier_fresh = std::exchange(fresh, compute());
    kept_new_mw += sum_new_mw(earlier_kept, kept);
    fresh_new_mw += sum_new_mw(earlier_fresh, fresh);
    EXPECT_LT(sum_singles_mw(kept), 1.03 * sum_singles_mw(fresh));
    EXPECT_EQ(kept.details.max_verified_size, 3);
    EXPECT_LE(kept.details.alarmed_cases.size(), fresh.details.alarmed_cases.size());
    EXPECT_GT(expect_verified_sets_secure(kept), 200);
  }
  EXPECT_LT(kept_new_mw, fresh_new_mw / 3);
}

TEST_F(KeptPlanTest, EntriesFollowAStepOfTheLoadInTheNextTable) {
  compute_next();
  for (const double load_scale : {1.06, 0.94}) {
    snapshot = make_nominal_snapshot(model, load_scale);
    const ComputedTable kept = compute_next();
    const ComputedTable fresh = compute();
    EXPECT_NEAR(sum_singles_mw(kept) / sum_singles_mw(fresh), 1, 0.05) << load_scale;
    for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
      EXPECT_GE(kept.details.contingencies[id].is_secure(),
                fresh.details.contingencies[id].is_secure());
    }
    EXPECT_GT(expect_verified_sets_secure(kept), 100);
  }
}

TEST_F(KeptPlanTest, EntriesAreProvedForTheNewTopology) {
  const ContingencyId line = find_largest_line(compute_next());
  for (const FeederId feeder : list_entry(compute(), {line})) {
    snapshot.feeders[feeder] = {.is_closed = false};
  }
  snapshot.branches[model.contingencies[line].element].is_closed = false;
  const ComputedTable kept = compute_next();
  EXPECT_NEAR(sum_singles_mw(kept) / sum_singles_mw(compute()), 1, 0.05);
  EXPECT_GT(expect_verified_sets_secure(kept), 100);
}

TEST_F(KeptPlanTest, NoEntryKeepsAFeederThatIsSilentOrUnmeasured) {
  const ComputedTable first = compute_next();
  const ContingencyId line = find_largest_line(first);
  const std::vector<FeederId> entry = list_entry(first, {line});
  snapshot.feeders[entry.front()].is_trusted = false;
  snapshot.feeders[entry.back()].is_bay_silent = true;
  const ComputedTable second = compute_next();
  EXPECT_THAT(list_entry(second, {line}),
              testing::Each(testing::AllOf(testing::Ne(entry.front()), testing::Ne(entry.back()))));
  EXPECT_TRUE(is_secure(second, {line}));
}

TEST_F(KeptPlanTest, OtherSettingsGiveTheSinglesOfAFreshTable) {
  compute_next();
  std::ranges::reverse(settings.zone_priorities);
  EXPECT_EQ(sum_new_mw(compute(), compute_next()), 0);
}

TEST_F(KeptPlanTest, AnotherControllerContinuesTheEntriesOfATable) {
  const ComputedTable first = compute_next();
  plan = extract_single_plan(first, settings);
  drift_loads();
  const ComputedTable second = compute_next();
  EXPECT_LT(sum_new_mw(first, second), sum_new_mw(first, compute()) / 2);
  const ComputedTable fresh = compute();
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const ContingencyDetails& kept = second.details.contingencies[id];
    const float fresh_mw = fresh.details.contingencies[id].required_mw;
    EXPECT_NEAR(kept.required_mw, fresh_mw,
                0.2 * std::max(kept.required_mw, fresh_mw) + 0.1 * kept.flow_mw);
  }
}

TEST_F(KeptPlanTest, PairsThatWereInsecureAreSecuredAgainOnceTheLoadHasFallen) {
  const auto count_alarmed_pairs = [](const ComputedTable& computed) {
    return std::ranges::count(computed.details.alarmed_cases.list_cases(), 2,
                              &ContingencySet::size);
  };
  snapshot = make_nominal_snapshot(model, 1.2);
  const ComputeOptions options{.max_triple_work_count = 0};
  const ComputedTable loaded = compute_next(options);
  snapshot = make_nominal_snapshot(model, 1.1);
  const std::ptrdiff_t fresh_count = count_alarmed_pairs(compute(options));
  ASSERT_GT(count_alarmed_pairs(loaded), fresh_count + 5);
  ComputedTable kept;
  for (int period = 0; period < 8; ++period) {
    kept = compute_next(options);
    EXPECT_GT(expect_verified_sets_secure(kept), 30);
  }
  EXPECT_LE(count_alarmed_pairs(kept), fresh_count);
}

TEST_F(KeptPlanTest, SetsWhoseExplicitEntriesExceedAZoneSectionAreAlarmed) {
  const auto count_max_zone_feeders = [](const ComputedTable& computed) {
    std::size_t max_count = 0;
    for (const ZoneSection& zone : computed.table.zones) {
      std::size_t count = 0;
      for (const Constraint& constraint : zone.constraints) {
        const bool is_explicit = constraint.terms.size() == 1 &&
                                 constraint.terms[0].contingencies.size() > 1 &&
                                 constraint.feeders.back().threshold == 0;
        count += is_explicit ? constraint.feeders.size() : 0;
      }
      max_count = std::max(max_count, count);
    }
    return max_count;
  };
  constexpr std::size_t max_size = 60;
  snapshot = make_nominal_snapshot(model, 1.2);
  ASSERT_GT(2 * count_max_zone_feeders(compute()), max_size);
  const ComputedTable bounded = compute({.max_zone_section_size = max_size});
  EXPECT_LE(2 * count_max_zone_feeders(bounded), max_size);
  EXPECT_GT(expect_verified_sets_secure(bounded), 30);
}

TEST_F(KeptPlanTest, AnotherControllerContinuesThePairsAndDefersTheSameTriples) {
  snapshot = make_nominal_snapshot(model, 1.2);
  const ComputedTable first = compute_next({.max_triple_work_count = 0});
  const TablePlan own = *plan;
  plan = extract_single_plan(first, settings);
  extract_pair_plan(first, *plan);
  EXPECT_EQ(plan->insecure_pairs, own.insecure_pairs);
  std::size_t explicit_count = 0;
  for (const KeptAmendment& amendment : own.pair_amendments) {
    if (!amendment.feeders.empty()) {
      ++explicit_count;
      const auto found = std::ranges::find(plan->pair_amendments, amendment.contingencies,
                                           &KeptAmendment::contingencies);
      ASSERT_NE(found, plan->pair_amendments.end());
      EXPECT_THAT(found->feeders, testing::UnorderedElementsAreArray(amendment.feeders));
    }
  }
  EXPECT_GT(explicit_count, 0);
  const ComputedTable second =
      compute_next({.max_triple_work_count = max_prompt_triple_work_count});
  EXPECT_EQ(second.details.max_verified_size, 2);
  EXPECT_GT(expect_verified_sets_secure(second), 30);
}

TEST_F(KeptPlanTest, DoesNotDependOnTheThreads) {
  compute_next();
  drift_loads();
  EXPECT_EQ(compute({.kept_plan = &*plan}), compute({.thread_count = 3, .kept_plan = &*plan}));
}

TEST_F(KeptPlanTest, TableThatDefersItsTriplesSecuresNearlyAllOfTheSearchAndClaimsNone) {
  const ComputedTable first = compute_next({.max_triple_work_count = 0});
  EXPECT_TRUE(plan->defers_triples);
  const auto triples = search_triple_plan(model, snapshot, settings, {.kept_plan = &*plan});
  drift_loads();
  const ComputedTable second =
      compute_next({.max_triple_work_count = 0, .kept_triples = triples.get()});
  EXPECT_EQ(second.details.max_verified_size, 2);
  std::size_t earlier_insecure_count = 0;
  std::size_t insecure_count = 0;
  for (const KeptAmendment& amendment : triples->amendments) {
    const Contingencies ids(amendment.contingencies.begin(), amendment.contingencies.end());
    earlier_insecure_count += is_secure(first, ids) ? 0 : 1;
    insecure_count += is_secure(second, ids) ? 0 : 1;
    EXPECT_EQ(get_assurance(second.details, ids), Assurance::unverified);
  }
  EXPECT_LT(10 * insecure_count, earlier_insecure_count);
}

TEST_F(KeptPlanTest, SearchOfTheCoupledTriplesAmendsThemAsACompleteOneDoes) {
  const auto complete = search_triple_plan(model, snapshot, settings, {});
  compute_next({.max_triple_work_count = 0, .amends_coupled_triples = true});
  const std::vector<KeptAmendment>& coupled = plan->triples->amendments;
  EXPECT_GT(coupled.size(), complete->amendments.size() / 10);
  EXPECT_TRUE(std::ranges::includes(complete->amendments, coupled, {},
                                    &KeptAmendment::contingencies, &KeptAmendment::contingencies));
}

// A large meshed grid defers them in every table, and a proof holds only for its own snapshot.
TEST_F(KeptPlanTest, TableAfterTheBackgroundSearchVerifiesItsTriples) {
  compute_next({.max_triple_work_count = 0});
  const auto triples = search_triple_plan(model, snapshot, settings, {.kept_plan = &*plan});
  drift_loads();
  const TableDetails details =
      compute_next({.max_triple_work_count = 0, .kept_triples = triples.get()}).details;
  EXPECT_KNOWN_BUG(details.max_verified_size == 3);
}

TEST_F(KeptPlanTest, TableThatDefersItsTriplesSecuresANamedOne) {
  const ComputedTable unamended = compute({.max_triple_work_count = 0});
  const auto triples = search_triple_plan(model, snapshot, settings, {});
  Contingencies ids;
  ASSERT_TRUE(std::ranges::any_of(triples->amendments, [&](const KeptAmendment& amendment) {
    ids = {amendment.contingencies.begin(), amendment.contingencies.end()};
    return !is_secure(unamended, ids);
  }));
  model.groups = {{"Corridor", ids}};
  const ComputedTable computed = compute({.max_triple_work_count = 0});
  EXPECT_EQ(get_assurance(computed.details, ids), Assurance::verified);
  EXPECT_TRUE(is_secure(computed, ids));
}

TEST_F(KeptPlanTest, LineKeepsItsUnitsWithNoCandidatesUntilOneIsUnavailable) {
  const ContingencyId line = add_export_plant(3, model).lines[0];
  reset_state();
  const UnitCandidates candidates = search_unit_candidates(model, snapshot, settings);
  const UnitSet units =
      get_test_units(compute_next({.unit_candidates = &candidates}).table.common, line);
  ASSERT_FALSE(units.empty());
  for (int period = 0; period < 8; ++period) {
    drift_loads();
    const ComputedTable kept = compute_next();
    EXPECT_EQ(get_test_units(kept.table.common, line), units);
    expect_verified_sets_secure(kept);
  }
  snapshot.generators[get_generator_index(units.front())].is_trusted = false;
  const ComputedTable replaced = compute_next({.unit_candidates = &candidates});
  EXPECT_THAT(
      get_test_units(replaced.table.common, line),
      testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::Ne(units.front()))));
}

TEST_F(KeptPlanTest, LineThatALossLeavesInsecureTakesUnitsBeforeTheNextSearch) {
  const auto plant = add_export_plant(3, model);
  const ContingencyId line = plant.lines[0];
  for (const ContingencyId id : plant.lines) {
    model.branches[model.contingencies[id].element].emergency_rating_mw *= 1.5;
  }
  reset_state();
  const UnitCandidates candidates = search_unit_candidates(model, snapshot, settings);
  ASSERT_THAT(candidates[line], testing::IsEmpty());
  const ComputeOptions options{.unit_candidates = &candidates};
  ASSERT_TRUE(compute_next(options).details.contingencies[line].is_secure());
  snapshot.branches[model.contingencies[plant.lines[1]].element].is_closed = false;
  for (int period = 0; period < 2; ++period) {
    const ComputedTable computed = compute_next(options);
    EXPECT_TRUE(computed.details.contingencies[line].is_secure());
    EXPECT_GT(expect_verified_sets_secure(computed), 30);
  }
}

TEST_F(KeptPlanTest, InsecureLineTakesItsUnitsInTheFirstTableAfterTheSearch) {
  const ContingencyId line = add_export_plant(3, model).lines[0];
  reset_state();
  EXPECT_FALSE(compute_next().details.contingencies[line].is_secure());
  const UnitCandidates candidates = search_unit_candidates(model, snapshot, settings);
  while (is_review_due(snapshot.time + timing::table_period, model.contingencies.size(), line)) {
    compute_next();
  }
  EXPECT_TRUE(
      compute_next({.unit_candidates = &candidates}).details.contingencies[line].is_secure());
}

}  // namespace
}  // namespace ras
