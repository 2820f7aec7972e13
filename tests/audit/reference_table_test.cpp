#include "sim/audit/reference_table.hpp"

#include "tests/audit/recorded_run.hpp"

namespace ras::sim {
namespace {

TEST(ReferenceTableTest, GivesTheDocumentedEntries) {
  const ReferenceTable table(make_example_table());
  EXPECT_EQ(table.compute_entry({0}), FeederSet({0}));
  EXPECT_EQ(table.compute_entry({2}), FeederSet());
  EXPECT_EQ(table.compute_entry({0, 1}), FeederSet({0, 1, 3}));
  EXPECT_EQ(table.compute_entry({1, 2, 99}), FeederSet({3, 5}));
  EXPECT_TRUE(table.is_alarmed({0, 1, 2}));
  EXPECT_FALSE(table.is_alarmed({0, 1}));
}

TEST(ReferenceTableTest, DropsContingenciesThatAreNotArmed) {
  json document = make_example_table();
  document["common"]["contingencies"][1]["state"] = "disarmed";
  EXPECT_EQ(ReferenceTable(document).compute_entry({0, 1}), FeederSet({0}));
}

}  // namespace
}  // namespace ras::sim
