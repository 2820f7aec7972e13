#include <gmock/gmock.h>

#include "sim/scenario/contingency_selection.hpp"
#include "sim/scenario/node_selector.hpp"

namespace ras::sim {
namespace {

using testing::ElementsAre;
using testing::IsSubsetOf;
using testing::SizeIs;
using testing::UnorderedElementsAre;

/// Ten substations, of which the last two are zone 1, and detectors at substations 0 and 9.
std::vector<std::string> resolve_names(const std::vector<std::string>& texts,
                                       const SelectorState& state = {}) {
  GridModel grid;
  grid.substations.resize(10);
  grid.substations[8].zone = grid.substations[9].zone = 1;
  grid.detector_sites = {0, 9};
  NodeSelectors selectors;
  for (const std::string& text : texts) {
    selectors.push_back(parse_node_selector(text).value());
  }
  std::vector<std::string> names;
  for (const NodeId node : NodeResolver(grid, 3, 1).resolve_nodes(selectors, state)) {
    names.push_back(to_string(node));
  }
  return names;
}

TEST(NodeSelector, ResolvesEachKind) {
  EXPECT_THAT(resolve_names({"all", "controllers"}), SizeIs(17));
  EXPECT_THAT(resolve_names({"zone:1"}),
              ElementsAre("detector:2", "detector:3", "substation:8", "substation:9"));
  EXPECT_THAT(resolve_names({"detectors:B", "substation:4"}),
              ElementsAre("detector:1", "detector:3", "substation:4"));
  EXPECT_THAT(resolve_names({"leader"}, {.leader = 1}), ElementsAre("controller:1"));
  EXPECT_THAT(resolve_names({"followers"}, {.leader = 1}),
              ElementsAre("controller:0", "controller:2"));
  EXPECT_THAT(resolve_names({"down"}, {.down_nodes = {{Role::detector, 1}}}),
              ElementsAre("detector:1"));
}

TEST(NodeSelector, PercentagesAreStableAndNested) {
  EXPECT_THAT(resolve_names({"substations:30%"}), SizeIs(3));
  EXPECT_THAT(resolve_names({"substations:30%"}), IsSubsetOf(resolve_names({"substations:50%"})));
  EXPECT_THAT(resolve_names({"substations:0%"}), SizeIs(0));
  const auto targets = resolve_names({"targets:10%"}, {.target_substations = {2, 7}});
  EXPECT_THAT(targets, SizeIs(1));
  EXPECT_THAT(targets, IsSubsetOf({"substation:2", "substation:7"}));
}

TEST(NodeSelector, RejectsMalformedText) {
  for (const char* text : {"", "zone", "zone:-1", "substations:101%", "substations:30",
                           "substations:nan%", "leader:50%", "detectors:C"}) {
    EXPECT_FALSE(parse_node_selector(text)) << text;
  }
}

std::vector<ContingencyId> select_ids(TripSelection selection, std::size_t count,
                                      const std::set<ContingencyId>& out_of_service = {}) {
  const SingleEntries entries = {{}, {1, 2, 3}, {70, 71, 72, 73, 74}, {1, 2, 3, 4}, {3, 9}};
  std::mt19937_64 random(1);
  return select_contingencies(selection, count, entries, out_of_service, random);
}

TEST(ContingencySelection, LargestSkipsElementsOutOfService) {
  EXPECT_THAT(select_ids(TripSelection::largest, 2), ElementsAre(2, 3));
  EXPECT_THAT(select_ids(TripSelection::largest, 1, {2}), ElementsAre(3));
}

TEST(ContingencySelection, OverlappingPrefersSharedFeedersToSize) {
  EXPECT_THAT(select_ids(TripSelection::overlapping, 3), ElementsAre(3, 1, 4));
}

TEST(ContingencySelection, RandomNeverTakesAnEmptyEntry) {
  EXPECT_THAT(select_ids(TripSelection::random, 9), UnorderedElementsAre(1, 2, 3, 4));
}

}  // namespace
}  // namespace ras::sim
