#include <rapidcheck.h>

#include <nlohmann/json.hpp>

#include "arming/analysis/entry_physics.hpp"
#include "arming/reporting/table_json.hpp"
#include "scheme/protocol/table_image.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

using testing::IsEmpty;
using testing::Not;

class ComputeTable : public ArmingTest {
 protected:
  /// Judges the table by a full power flow of each case, on the state that state describes.
  void expect_secure_or_alarmed(const ComputedTable& computed, const TableDetails& state) const {
    std::size_t alarmed_count = 0;
    const std::vector<Contingencies> cases = list_all_cases();
    for (const Contingencies& ids : cases) {
      if (is_alarmed(computed.details, ids)) {
        ++alarmed_count;
      } else {
        EntrySecurity security = assess_entry(model, state, ids, list_entry(computed, ids));
        // A table is bounded for its own state only.
        security.exceeds_frequency_limit &= &state == &computed.details;
        EXPECT_TRUE(security.is_secure()) << testing::PrintToString(ids);
      }
    }
    EXPECT_LT(alarmed_count, cases.size() / 10);
  }
};

TEST_F(ComputeTable, SecuresEverySinglePairAndTriple) {
  const ComputedTable computed = compute();
  expect_secure_or_alarmed(computed, computed.details);
  EXPECT_THAT(computed.details.alarms, Not(has_alarm(ArmingAlarmKind::shortfall)));
}

TEST_F(ComputeTable, SecuresEveryCaseWithGainsAndWithAnElementOut) {
  settings.gain_scale = 1.3;
  snapshot.generators[model.contingencies[3].element] = {.is_closed = false};
  const ComputedTable computed = compute();
  expect_secure_or_alarmed(computed, computed.details);
  EXPECT_EQ(computed.table.common.contingencies[3].state, ContingencyState::out_of_service);
  EXPECT_THAT(get_test_entry(computed.table, 3), IsEmpty());
}

TEST_F(ComputeTable, ShedsTheDeficitToWithinTwoFeeders) {
  const ComputedTable computed = compute();
  const double max_feeder_mw = std::ranges::max(computed.details.feeder_kw) / 1000.0;
  for (const Contingencies& ids : {Contingencies{0}, {0, 1}, {1, 2, 3}}) {
    const double deficit_mw = EntryPhysics(model, computed.details, ids).get_deficit_mw();
    EXPECT_GE(get_entry_mw(computed, ids), deficit_mw * 0.998);
    EXPECT_LE(get_entry_mw(computed, ids), deficit_mw + 2 * max_feeder_mw);
  }
}

TEST_F(ComputeTable, DoesNotDependOnTheThreadCount) {
  model = sim::generate_grid({200, 10, 1000, 80}, 2);
  settings = make_default_settings(model);
  snapshot = make_nominal_snapshot(model, 1.05);
  EXPECT_TRUE(compute() == compute({.thread_count = 5}));
}

TEST_F(ComputeTable, ReversedPrioritiesShedOtherFeeders) {
  const std::vector<FeederId> before = list_entry(compute(), {0});
  std::ranges::reverse(settings.zone_priorities);
  const std::vector<FeederId> after = list_entry(compute(), {0});
  EXPECT_EQ(model.get_feeder_zone(before.front()), 0);
  EXPECT_EQ(model.get_feeder_zone(after.back()), 3);
  EXPECT_EQ(std::ranges::find_first_of(before, after), before.end());
}

TEST_F(ComputeTable, GainScalesTheInterruptedPower) {
  strengthen_frequency_response();
  const ComputedTable before = compute();
  const ContingencyId line = find_largest_line(before);
  settings.gains[0] = settings.gains[line] = 1.3;
  const ComputedTable after = compute();
  const ContingencyDetails& largest = before.details.contingencies[0];
  EXPECT_NEAR(after.details.contingencies[0].required_mw,
              largest.required_mw + 0.3 * largest.flow_mw, 1);
  EXPECT_GT(get_entry_mw(after, {line}), 1.2 * get_entry_mw(before, {line}));
  EXPECT_EQ(list_entry(after, {1}), list_entry(before, {1}));
}

TEST_F(ComputeTable, GainThatIsTooLowIsAlarmed) {
  const ContingencyId line = find_largest_line(compute());
  settings.gains[0] = settings.gains[line] = 0.5;
  const ComputedTable computed = compute();
  EXPECT_TRUE(is_alarmed(computed.details, Contingencies{0}));
  EXPECT_TRUE(is_alarmed(computed.details, Contingencies{line}));
  EXPECT_FALSE(is_alarmed(computed.details, Contingencies{1}));
}

TEST_F(ComputeTable, DisarmedContingencyShedsNothingAndIsListedAsInsecure) {
  const std::vector<FeederId> armed_entry = list_entry(compute(), {0});
  settings.modes[0] = ContingencyMode::test;
  const ComputedTable computed = compute();
  EXPECT_THAT(list_entry(computed, {0}), IsEmpty());
  EXPECT_EQ(get_test_entry(computed.table, 0), armed_entry);
  EXPECT_TRUE(is_alarmed(computed.details, Contingencies{5, 0}));
  EXPECT_THAT(computed.details.alarms, Not(has_alarm(ArmingAlarmKind::shortfall)));
}

TEST_F(ComputeTable, LowFrequencyUsesUpTheBalanceHeadroom) {
  snapshot.frequency_hz = model.frequency.nominal_hz - 0.2;
  const TableDetails details = compute().details;
  EXPECT_EQ(details.balance_headroom_mw, 0);
  EXPECT_NEAR(details.contingencies[0].required_mw, details.contingencies[0].flow_mw, 1);
}

TEST_F(ComputeTable, BaseOverloadIsAlarmedAloneAndUnrelatedCasesDoNotShedForIt) {
  const ComputedTable before = compute();
  const ContingencyId line = find_largest_line(before);
  model.branches[model.contingencies[line].element].emergency_rating_mw =
      0.95 * before.details.contingencies[line].flow_mw;
  const ComputedTable computed = compute();
  EXPECT_THAT(computed.details.alarms, has_alarm(ArmingAlarmKind::base_overload));
  EXPECT_EQ(computed.details.base_overloads.at(0).branch, model.contingencies[line].element);
  const ZoneId zone = model.get_feeder_zone(list_entry(before, {line}).front());
  std::size_t unrelated_count = 0;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    if (model.contingencies[id].kind == ContingencyKind::line &&
        model.get_feeder_zone(list_entry(before, {id}).at(0)) != zone) {
      EXPECT_LT(get_entry_mw(computed, {id}), 1.2 * get_entry_mw(before, {id})) << id;
      EXPECT_EQ(get_assurance(computed.details, Contingencies{id}), Assurance::verified);
      ++unrelated_count;
    }
  }
  EXPECT_GT(unrelated_count, 0);
}

TEST_F(ComputeTable, LargeShedForALineDoesNotCountTowardsALossOfSupply) {
  const ComputedTable before = compute();
  const ContingencyId line = find_largest_line(before);
  settings.gains[line] = 1.08;
  settings.zone_priorities.assign(model.zones.size(), 1);
  settings.zone_priorities[model.get_feeder_zone(list_entry(before, {line}).front())] = 0;
  const ComputedTable computed = compute();
  ASSERT_GT(get_entry_mw(computed, {line}), 0.5 * computed.details.balance_headroom_mw);
  EXPECT_GE(get_entry_mw(computed, {line, 0}) - get_entry_mw(computed, {line}),
            0.98 * get_entry_mw(computed, {0}));
}

TEST_F(ComputeTable, GridWithNothingToShedGivesAnEmptyAlarmedTable) {
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    settings.inhibited_feeders.push_back(feeder);
  }
  const ComputedTable computed = compute();
  EXPECT_THAT(list_entry(computed, {0, 1, 20}), IsEmpty());
  EXPECT_THAT(computed.details.alarms, has_alarm(ArmingAlarmKind::shortfall));
  EXPECT_TRUE(decode_arming_table(make_table_image(computed.table)));
}

TEST_F(ComputeTable, SurvivesEncodingAndJson) {
  settings.modes[2] = ContingencyMode::disarmed;
  const ComputedTable computed = compute();
  EXPECT_TRUE(decode_arming_table(make_table_image(computed.table)) == computed.table);
  EXPECT_TRUE(decode_table_details(encode_table_details(computed.details)) == computed.details);
  const std::string text = serialize_table(computed, nlohmann::json::object());
  EXPECT_TRUE(convert_table_from_json(nlohmann::json::parse(text)) == computed.table);
  EXPECT_FALSE(decode_table_details(Bytes{1, 2, 3}));
}

TEST_F(ComputeTable, FollowerToleratesDriftButNotAWrongTable) {
  const TableDetails leader = compute().details;
  snapshot = make_nominal_snapshot(model, 1.01);
  EXPECT_EQ(compare_tables(leader, compute({.includes_combinations = false}).details),
            std::nullopt);
  snapshot.generators[model.contingencies[0].element].mw *= 1.5;
  EXPECT_THAT(compare_tables(leader, compute().details).value_or(""),
              testing::HasSubstr("contingency 0 "));
}

TEST_F(ComputeTable, FollowerAcceptsAnotherPlanForTheSameState) {
  const ComputedTable own = compute({.includes_combinations = false});
  const ContingencyId line = find_largest_line(own);
  const ContingencyDetails& single = own.details.contingencies[line];
  // As a guard of the AC check, which the table does not publish.
  AcCorrections corrections;
  corrections.requirements.resize(model.contingencies.size());
  corrections.requirements[line] = {
      {std::vector<float>(model.buses.size(), 1), 1.5 * single.required_mw + single.flow_mw / 5}};
  strengthen_frequency_response();
  const TableDetails leader = compute({.ac_corrections = &corrections}).details;
  ASSERT_GT(leader.contingencies[line].required_mw, 1.4 * single.required_mw);
  snapshot = make_nominal_snapshot(model, 1.002);
  EXPECT_EQ(compare_tables(leader, compute({.includes_combinations = false}).details),
            std::nullopt);
}

TEST_F(ComputeTable, FollowerRejectsTheTableOfALeaderWithHigherRatings) {
  const TableDetails own = compute({.includes_combinations = false}).details;
  for (Branch& branch : model.branches) {
    branch.emergency_rating_mw *= 3;
  }
  EXPECT_THAT(compare_tables(compute().details, own).value_or(""),
              testing::HasSubstr("requires 0.0 MW in the leader's table"));
}

TEST_F(ComputeTable, ExplanationNamesTheConstraint) {
  const ComputedTable computed = compute();
  const ContingencyId line = find_largest_line(computed);
  const auto get_reason = [&](ContingencyId id) {
    return explain_entry(model, computed, {&id, 1}).zones.at(0).feeders.at(0).constraint;
  };
  EXPECT_EQ(get_reason(0), "power balance");
  EXPECT_THAT(get_reason(line), testing::StartsWith("branch "));
  const Contingencies ids = {0, 1, line};
  const auto explanation = convert_explanation_to_json(explain_entry(model, computed, ids));
  EXPECT_EQ(explanation["feeders"], list_entry(computed, ids));
  EXPECT_EQ(explanation["load_mw"], get_entry_mw(computed, ids));
}

TEST(ComputeTableProperty, AnyStateGivesAValidTableWhoseSinglesAreSecureOrAlarmed) {
  EXPECT_TRUE(rc::check([](std::uint8_t seed) {
    const auto draw_index = [](std::size_t end) {
      return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<std::size_t>(0, end));
    };
    const GridModel model = sim::generate_grid({16, 4, 80, 12}, seed);
    GridSnapshot snapshot = make_nominal_snapshot(model, 0.5 + double(draw_index(80)) / 100);
    for (std::size_t count = draw_index(12); count > 0; --count) {
      snapshot.branches[draw_index(model.branches.size())].is_closed = false;
      snapshot.feeders[draw_index(model.feeders.size())].is_closed = false;
      snapshot.feeders[draw_index(model.feeders.size())].is_trusted = false;
      snapshot.substations[draw_index(16)] = SubstationHealth(draw_index(3));
    }
    const ComputedTable computed = compute_table(model, snapshot, make_default_settings(model));
    RC_ASSERT(decode_arming_table(make_table_image(computed.table)).has_value());
    GridModel rated = model;
    for (const BaseOverload& overload : computed.details.base_overloads) {
      rated.branches[overload.branch].emergency_rating_mw = overload.limit_mw;
    }
    for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
      const EntryExplanation explanation = explain_entry(rated, computed, {&id, 1});
      RC_LOG() << "contingency " << id << ": " << explanation.load_mw << " MW, loading "
               << explanation.max_loading_percent << "%, " << explanation.min_frequency_hz << " to "
               << explanation.max_frequency_hz << " Hz, deficit "
               << EntryPhysics(model, computed.details, {&id, 1}).get_deficit_mw() << " MW\n";
      RC_ASSERT(explanation.assurance == Assurance::alarmed || explanation.is_secure);
    }
  }));
}

}  // namespace
}  // namespace ras
