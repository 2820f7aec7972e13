#include "sim/audit/reference_table.hpp"

#include "tests/audit/recorded_run.hpp"

namespace ras::sim {
namespace {

TEST(ReferenceTableTest, GivesTheDocumentedEntries) {
  const ReferenceTable table(make_example_table());
  EXPECT_EQ(table.compute_entry({RuleEvent{0}}), FeederSet({0}));
  EXPECT_EQ(table.compute_entry({RuleEvent{2}}), FeederSet());
  EXPECT_EQ(table.compute_entry({{0}, {1}}), FeederSet({0, 1, 3}));
  EXPECT_EQ(table.compute_entry({{1}, {2}, {99}}), FeederSet({3, 5}));
  EXPECT_TRUE(table.is_alarmed({0, 1, 2}));
  EXPECT_FALSE(table.is_alarmed({0, 1}));
}

TEST(ReferenceTableTest, DropsContingenciesThatAreNotArmed) {
  json document = make_example_table();
  document["common"]["contingencies"][1]["state"] = "disarmed";
  EXPECT_EQ(ReferenceTable(document).compute_entry({{0}, {1}}), FeederSet({0}));
}

TEST(ReferenceTableTest, AlarmsFourLossesAboveTheLimitForTheirResponse) {
  json document = make_example_table();
  document["details"]["alarmed_cases"] = json::array();
  document["details"]["cascade_limits"] = {{"loss_kw", {10, 10, 10, 10, 11, 10, 10, 0}},
                                           {"response_permille", {0, 0, 0, 49, 0, 1, 51, 0}},
                                           {"max_total_kw", {40, 39}}};
  const ReferenceTable table(document);
  EXPECT_FALSE(table.is_alarmed({0, 1, 2, 3, 7}));
  EXPECT_TRUE(table.is_alarmed({0, 1, 2, 4}));
  EXPECT_TRUE(table.is_alarmed({0, 1, 3, 5}));
  EXPECT_TRUE(table.is_alarmed({0, 1, 3, 6}));
  EXPECT_FALSE(table.is_alarmed({0, 3, 6, 7}));
}

TEST(ReferenceTableTest, SmallLossCountsOnlyAsItsShareOfSupply) {
  json document = make_example_table();
  document["common"]["contingencies"][1].update({{"power_kw", 20'000}, {"min_power_kw", 18'000}});
  const ReferenceTable table(document);
  EXPECT_EQ(table.compute_entry({RuleEvent{1, 18'000}}), FeederSet({3}));
  EXPECT_EQ(table.compute_entry({RuleEvent{1, 0}}), FeederSet({3}));
  EXPECT_EQ(table.compute_entry({RuleEvent{1, 17'000}}), FeederSet({0}));
  EXPECT_EQ(table.compute_entry({RuleEvent{1, -5}}), FeederSet());
}

}  // namespace
}  // namespace ras::sim
