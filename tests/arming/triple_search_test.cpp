#include "arming/analysis/triple_search.hpp"

#include <numeric>
#include <random>

#include "arming/analysis/block_screen.hpp"
#include "arming/optimization/table_plan.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

/// A draft with random entries and pair terms. They overlap and harm far more than real ones do.
class TripleSearchTest : public ArmingTest, public testing::WithParamInterface<std::uint32_t> {
 protected:
  TripleSearchTest() : participants(model.contingencies.size()) {
    std::iota(participants.begin(), participants.end(), 0);
    draw_singles();
    for (int list = 0; list < 6; ++list) {
      DraftConstraint& constraint = lists.emplace_back(DraftConstraint{draw_ranks(40)});
      constraint.thresholds.resize(constraint.ranks.size());
      std::iota(constraint.thresholds.begin(), constraint.thresholds.end(), 0);
    }
    for (const Contingencies& ids : list_all_cases()) {
      if (ids.size() != 2) {
        continue;
      }
      if (Outage(outages, {ids[0], ids[1]}).splits_grid() || random() % 60 == 0) {
        insecure_pairs.insert(ids[0], ids[1]);
      } else if (random() % 3 == 0) {
        const auto weight = static_cast<std::uint32_t>(1 + random() % 15);
        draft.add_amendments(std::array{
            Amendment{{ids[0], ids[1]}, {{&lists[random() % lists.size()], weight, weight}}}});
      }
    }
  }

  std::vector<Rank> draw_ranks(std::size_t count) {
    std::vector<Rank> ranks(order.available_count);
    std::iota(ranks.begin(), ranks.end(), 0);
    std::ranges::shuffle(ranks, random);
    ranks.resize(count);
    return ranks;
  }

  CommonSection draw_common() {
    CommonSection common{.balance_headroom = 500, .segment_sizes = order.segment_sizes};
    for (const Contingency& contingency : model.contingencies) {
      const bool is_line = contingency.kind == ContingencyKind::line;
      common.contingencies.push_back({.loss = is_line ? 0 : std::uint32_t(random() % 700)});
      if (const auto index = std::uint32_t(common.contingencies.size());
          is_line && index % 2 == 0) {
        common.contingencies.back().credits = {{index / 2 % 2, 30 * index}};
      }
    }
    return common;
  }

  void draw_singles() {
    for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
      const SingleGoal goal{.credited_ranks = draw_ranks(random() % 10),
                            .max_optional_relief_mw = order.available_mw};
      draft.set_single(id, draft.get_common().contingencies[id],
                       compute_single_entry(outages, order, id, {}, goal));
    }
  }

  /// With odd seeds, every other unit has no reserve.
  OutageOptions limit_governors() {
    for (std::size_t unit = 0; GetParam() % 2 == 1 && unit < model.generators.size(); unit += 2) {
      model.generators[unit].capacity_mw = model.generators[unit].output_mw;
    }
    return {.max_deficit_mw = 0.04 * std::reduce(point.feeder_mw.begin(), point.feeder_mw.end())};
  }

  float compute_loading(const Outage& outage, const Shed& shed) const {
    FlowVector flows;
    outage.compute_flows(shed.effect, flows);
    std::vector<ShedLoad> loads;
    order.list_shed_loads(shed.members, loads);
    float loading = 0;
    for (std::uint32_t index = 0; index < flows.size(); ++index) {
      if (!outage.opens_row(index)) {
        loading = std::max(
            loading, std::abs(flows[index]) +
                         outage.compute_margin(index, loads, std::copysign(1.0F, flows[index])));
      }
    }
    return loading;
  }

  /// By triple of the scope: the highest flow plus its margin, from a full power flow.
  std::map<ContingencySet, float> compute_loadings() const {
    std::map<ContingencySet, float> loadings;
    CaseEntry entry = draft.make_case_entry();
    for (const Contingencies& ids : list_all_cases()) {
      if (ids.size() < 3 || insecure_pairs.contains(ids[0], ids[1]) ||
          insecure_pairs.contains(ids[0], ids[2]) || insecure_pairs.contains(ids[1], ids[2])) {
        continue;
      }
      const ContingencySet triple = {ids[0], ids[1], ids[2]};
      const Outage outage(outages, triple);
      draft.compute_entry(triple, entry);
      loadings[triple] = outage.splits_grid() ? INFINITY : compute_loading(outage, entry.shed);
    }
    return loadings;
  }

  std::mt19937 random{GetParam()};
  OperatingPoint point = make_operating_point(model, make_nominal_snapshot(model, 1.1));
  PowerFlow power_flow{model, point.topology};
  OutageModel outages{model,    power_flow,
                      point,    power_flow.solve(point.feeder_mw, point.generator_mw),
                      settings, limit_governors()};
  ShedOrder order = make_shed_order(model, outages, settings, point.feeder_mw,
                                    std::vector(model.feeders.size(), FeederUse::available), 0);
  DraftTable draft{outages, order, draw_common()};
  std::vector<DraftConstraint> lists;
  std::vector<ContingencyId> participants;
  PairSet insecure_pairs{model.contingencies.size()};
};

TEST_P(TripleSearchTest, FindsExactlyWhatAnEnumerationFinds) {
  const auto found = find_insecure_triples(draft, participants, insecure_pairs, {.thread_count = 3})
                         .insecure_cases.value();
  const auto loadings = compute_loadings();
  EXPECT_GT(found.size(), 20);
  EXPECT_LT(found.size(), loadings.size() - 20);
  for (const auto& [triple, loading] : loadings) {
    if (std::abs(loading - 1) > 1e-4) {
      EXPECT_EQ(std::ranges::binary_search(found, triple), loading > 1)
          << testing::PrintToString(Contingencies(triple.begin(), triple.end())) << loading;
    }
  }
}

TEST_P(TripleSearchTest, CoversEveryTripleWithAPairBeyondTheBudget) {
  const auto found =
      find_insecure_triples(draft, participants, insecure_pairs, {.max_evaluation_count = 0})
          .insecure_cases.value();
  ASSERT_EQ(found.at(0).size(), 2);
  for (const auto& item : compute_loadings()) {
    const auto is_subset = [&](const ContingencySet& set) {
      return set.is_subset_of({item.first.begin(), item.first.end()});
    };
    EXPECT_TRUE(item.second <= 1 || std::ranges::any_of(found, is_subset));
  }
}

TEST_P(TripleSearchTest, ClaimsNothingIfItIsOverdueOrTakesTooMuchWork) {
  const auto search = [&](const TripleSearchOptions& options) {
    return find_insecure_triples(draft, participants, insecure_pairs, options);
  };
  const std::stop_source overdue;
  overdue.request_stop();
  EXPECT_FALSE(search({.overdue_token = overdue.get_token()}).insecure_cases);
  const std::uint64_t work_count = search({}).work_count;
  EXPECT_FALSE(search({.max_work_count = work_count - 1}).insecure_cases);
  EXPECT_TRUE(search({.thread_count = 3, .max_work_count = work_count}).insecure_cases);
}

TEST_P(TripleSearchTest, BlockScreenAgreesWithAWholePowerFlow) {
  const BlockNorms norms(draft);
  BlockScreen screen(draft, norms);
  CaseEntry entry = draft.make_case_entry();
  std::array<std::size_t, 2> counts{};
  for (const auto& [triple, loading] : compute_loadings()) {
    const Outage outage(outages, triple, false);
    if (!outage.splits_grid() && std::abs(loading - 1) > 1e-4) {
      draft.compute_members(triple, entry);
      ASSERT_TRUE(screen.screen_entry(outage, triple, entry.shed.members));
      ASSERT_NEAR(screen.get_overload().value_or(Loading{}).fraction, loading < 1 ? 0 : loading,
                  1e-4)
          << testing::PrintToString(Contingencies(triple.begin(), triple.end())) << loading;
      ++counts.at(loading < 1 ? 1 : 0);
    }
  }
  EXPECT_THAT(counts, testing::Each(testing::Gt(10)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, TripleSearchTest, testing::Range(1U, 9U));

using AssuranceTest = ArmingTest;

TEST_F(AssuranceTest, VouchesOnlyForTheSizesThatWereVerified) {
  const TableDetails details = compute().details;
  EXPECT_EQ(get_assurance(details, Contingencies{4, 9, 20}), Assurance::verified);
  EXPECT_EQ(get_assurance(details, Contingencies{4, 9, 20, 4}), Assurance::verified);
  EXPECT_EQ(get_assurance(details, Contingencies{4, 9, 20, 23}), Assurance::unverified);
  const TableDetails singles = compute({.includes_combinations = false}).details;
  EXPECT_EQ(get_assurance(singles, Contingencies{4}), Assurance::verified);
  EXPECT_EQ(get_assurance(singles, Contingencies{4, 9}), Assurance::unverified);
}

TEST_F(AssuranceTest, OverdueTableKeepsItsSinglesAndClaimsOnlyWhatItHasVerified) {
  const std::stop_source overdue;
  overdue.request_stop();
  const ComputedTable complete = compute();
  const ComputedTable computed = compute({.overdue_token = overdue.get_token()});
  EXPECT_EQ(computed.details.max_verified_size, 2);
  for (const Contingencies& ids : list_all_cases()) {
    const EntryExplanation explanation = explain_entry(model, computed, ids);
    if (ids.size() == 1) {
      EXPECT_EQ(explanation.assurance, Assurance::verified);
      EXPECT_EQ(list_entry(computed, ids), list_entry(complete, ids));
    }
    EXPECT_TRUE(explanation.assurance != Assurance::verified || explanation.is_secure)
        << testing::PrintToString(ids);
  }
}

// A tightly coupled grid on a host with few cores is overdue at every table.
TEST_F(AssuranceTest, OverdueTableSecuresTheSetsThatACompleteOneDoes) {
  const std::stop_source overdue;
  overdue.request_stop();
  TablePlan plan;
  const ComputedTable complete = compute({.next_plan = &plan});
  const ComputedTable computed = compute({.overdue_token = overdue.get_token(),
                                          .kept_plan = &plan,
                                          .kept_triples = plan.triples.get()});
  EXPECT_TRUE(std::ranges::all_of(list_all_cases(), [&](const Contingencies& ids) {
    return explain_entry(model, computed, ids).is_secure ||
           !explain_entry(model, complete, ids).is_secure;
  }));
}

TEST_F(AssuranceTest, AlarmsEveryCascadeThatReachesTheFirstUnderfrequencyStage) {
  const ComputedTable computed = compute();
  Contingencies losses;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    if (model.contingencies[id].kind != ContingencyKind::line) {
      losses.push_back(id);
    }
  }
  std::mt19937 random(1);
  std::size_t insecure_count = 0;
  std::size_t unalarmed_count = 0;
  for (std::size_t trial = 0; trial < 500; ++trial) {
    std::ranges::shuffle(losses, random);
    const Contingencies ids(losses.begin(),
                            losses.begin() + 4 + std::ptrdiff_t(trial % (losses.size() - 3)));
    const bool is_insecure = assess_entry(model, computed.details, ids, list_entry(computed, ids))
                                 .reaches_underfrequency_stage;
    const bool is_set_alarmed = is_alarmed(computed.details, ids);
    EXPECT_TRUE(is_set_alarmed || !is_insecure) << testing::PrintToString(ids);
    insecure_count += is_insecure ? 1 : 0;
    unalarmed_count += is_set_alarmed ? 0 : 1;
  }
  EXPECT_GT(insecure_count, 0);
  EXPECT_GT(unalarmed_count, 0);
}

TEST_F(AssuranceTest, VerifiesSetsWithADisarmedMemberThatNeedsNoShedAlone) {
  snapshot = make_nominal_snapshot(model, 0.85);
  const TableDetails armed = compute().details;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    if (armed.contingencies[id].feeder_count == 0) {
      settings.modes[id] = ContingencyMode::disarmed;
    }
  }
  const ComputedTable computed = compute();
  EXPECT_GT(computed.details.alarmed_cases.size(), armed.alarmed_cases.size());
  for (const Contingencies& ids : list_all_cases()) {
    const EntryExplanation explanation = explain_entry(model, computed, ids);
    EXPECT_TRUE(explanation.assurance == Assurance::alarmed || explanation.is_secure)
        << testing::PrintToString(ids);
  }
}

}  // namespace
}  // namespace ras
