#include "arming/optimization/closest_fit.hpp"

#include <gmock/gmock.h>

namespace ras {
namespace {

using testing::UnorderedElementsAre;

std::vector<FeederId> select_test_fit(const std::vector<std::size_t>& ranks, double amount_mw) {
  const std::vector<double> feeder_mw = {20, 25, 22.3, 8.6, 5.5};
  const std::vector<FeederId> candidates = {0, 1, 2, 3, 4};
  return select_closest_fit(feeder_mw, candidates, ranks, amount_mw);
}

TEST(ClosestFit, HasTheSmallestExcessWithinOnePriority) {
  EXPECT_THAT(select_test_fit({0, 0, 0, 0, 0}, 50), UnorderedElementsAre(0, 1, 4));
  EXPECT_THAT(select_test_fit({0, 0, 0, 0, 0}, 1), UnorderedElementsAre(4));
}

TEST(ClosestFit, KeepsThePriorityOrder) {
  EXPECT_THAT(select_test_fit({0, 0, 0, 0, 4}, 50), UnorderedElementsAre(0, 2, 3));
  EXPECT_THAT(select_test_fit({0, 0, 2, 2, 4}, 50), UnorderedElementsAre(0, 1, 3));
}

TEST(ClosestFit, TakesEveryCandidateIfTheAmountIsUnreachable) {
  EXPECT_EQ(select_test_fit({0, 0, 0, 0, 0}, 100).size(), 5);
}

TEST(NearestFit, OmitsAFeederOfWhichOverHalfWouldBeExcess) {
  const std::vector<double> feeder_mw = {6, 16};
  const std::vector<FeederId> candidates = {0, 1};
  const std::vector<std::size_t> ranks = {0, 1};
  EXPECT_THAT(select_nearest_fit(feeder_mw, candidates, ranks, 8, 1), UnorderedElementsAre(0));
  EXPECT_THAT(select_nearest_fit(feeder_mw, candidates, ranks, 15, 1), UnorderedElementsAre(0, 1));
}

}  // namespace
}  // namespace ras
