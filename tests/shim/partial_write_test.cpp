#include "sim/shim/partial_write.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

namespace ras::sim {
namespace {

/// One sector for each letter.
std::string make_sectors(std::string_view letters) {
  std::string content;
  for (const char letter : letters) {
    content.append(sector_size, letter);
  }
  return content;
}

/// Each outcome has a letter for each sector, and 0 for one that was never written.
std::set<std::string> collect_outcomes(std::string_view letters,
                                       const std::vector<UndoRecord>& records) {
  std::set<std::string> outcomes;
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    const std::string content = make_partial_content(make_sectors(letters), records, random);
    std::string outcome;
    for (std::size_t offset = 0; offset < content.size(); offset += sector_size) {
      outcome += content[offset];
    }
    EXPECT_EQ(content, make_sectors(outcome));
    std::ranges::replace(outcome, '\0', '0');
    outcomes.insert(outcome);
  }
  return outcomes;
}

TEST(PartialWrite, AnOverwriteKeepsAnySubsetOfItsSectors) {
  EXPECT_THAT(collect_outcomes("aXYd", {{4 * sector_size, sector_size, make_sectors("bc")}}),
              testing::UnorderedElementsAre("abcd", "aXcd", "abYd", "aXYd"));
}

TEST(PartialWrite, AnAppendKeepsAPrefixOrLeavesHoles) {
  EXPECT_THAT(collect_outcomes("aXY", {{sector_size, sector_size, ""}}),
              testing::UnorderedElementsAre("a", "aX", "aXY", "aX0", "a0Y", "a00"));
}

TEST(PartialWrite, ASectorCanHoldAnIntermediateWrite) {
  EXPECT_THAT(collect_outcomes(
                  "c", {{sector_size, 0, make_sectors("a")}, {sector_size, 0, make_sectors("b")}}),
              testing::UnorderedElementsAre("a", "b", "c"));
}

}  // namespace
}  // namespace ras::sim
