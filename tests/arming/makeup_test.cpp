#include "arming/makeup.hpp"

#include "arming/entry_physics.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

class Makeup : public ArmingTest {
 protected:
  std::vector<FeederId> list_every_fourth(const Contingencies& ids) const {
    const std::vector<FeederId> entry = list_entry(computed, ids);
    std::vector<FeederId> feeders;
    for (std::size_t index = 0; index < entry.size(); index += 4) {
      feeders.push_back(entry[index]);
    }
    return feeders;
  }

  void expect_restored(const Contingencies& ids, const std::vector<FeederId>& excluded,
                       const std::vector<FeederId>& makeup) const {
    std::vector<FeederId> shed = list_entry(computed, ids);
    EXPECT_EQ(std::ranges::find_first_of(makeup, shed), makeup.end());
    EXPECT_EQ(std::ranges::find_first_of(makeup, computed.details.unavailable_feeders),
              makeup.end());
    shed.insert(shed.end(), makeup.begin(), makeup.end());
    std::erase_if(shed, [&](FeederId feeder) { return std::ranges::count(excluded, feeder) > 0; });
    EXPECT_NEAR(get_total_mw(computed.details, shed) / get_entry_mw(computed, ids), 1, 0.05);
    const FlowSolution solution = EntryPhysics(model, computed.details, ids).solve_after_shed(shed);
    EXPECT_LE(compute_max_loading_percent(model, solution.branch_flow_mw), 100);
  }

  ComputedTable computed = compute();
  ContingencyId line = find_largest_line(computed);
};

TEST_F(Makeup, RestoresTheLoadAndTheRelief) {
  for (const Contingencies& ids : {Contingencies{0}, {line}, {0, 1, line}}) {
    const std::vector<FeederId> excluded = list_every_fourth(ids);
    expect_restored(ids, excluded, get_makeup_feeders(model, computed, ids, excluded));
  }
}

TEST_F(Makeup, RelievesABranchFromItsOwnZoneWhateverThePriorities) {
  const ZoneId zone = model.get_feeder_zone(list_entry(computed, {line}).front());
  settings.zone_priorities[zone] = 99;
  computed = compute();
  const auto makeup = get_makeup_feeders(model, computed, {&line, 1}, list_every_fourth({line}));
  ASSERT_FALSE(makeup.empty());
  for (const FeederId feeder : makeup) {
    EXPECT_EQ(model.get_feeder_zone(feeder), zone);
  }
}

TEST_F(Makeup, OrdersNothingTwiceAndReplacesAFailedMakeup) {
  const Contingencies ids = {0};
  std::vector<FeederId> excluded = list_every_fourth(ids);
  std::vector<FeederId> ordered = get_makeup_feeders(model, computed, ids, excluded);
  EXPECT_THAT(get_makeup_feeders(model, computed, ids, excluded, ordered), testing::IsEmpty());

  excluded.insert(excluded.end(), ordered.begin(), ordered.begin() + 10);
  const std::vector<FeederId> more = get_makeup_feeders(model, computed, ids, excluded, ordered);
  EXPECT_EQ(std::ranges::find_first_of(more, ordered), more.end());
  ordered.insert(ordered.end(), more.begin(), more.end());
  expect_restored(ids, excluded, ordered);
}

TEST_F(Makeup, IsEmptyIfNoFeederOfTheEntryIsExcluded) {
  const std::vector<FeederId> excluded = {479};
  EXPECT_THAT(get_makeup_feeders(model, computed, Contingencies{0}, excluded), testing::IsEmpty());
}

TEST_F(Makeup, ManualShedFollowsThePrioritiesAndSkipsExcludedFeeders) {
  std::ranges::reverse(settings.zone_priorities);
  const TableDetails details = compute().details;
  const std::vector<FeederId> first = select_manual_shed(model, details, 200);
  const std::vector<FeederId> second = select_manual_shed(model, details, 200, first);
  EXPECT_EQ(model.get_feeder_zone(first.front()), 3);
  EXPECT_GE(get_total_mw(details, first), 200);
  EXPECT_LT(get_total_mw(details, std::span(first).first(first.size() - 1)), 200);
  EXPECT_EQ(std::ranges::find_first_of(second, first), second.end());
  EXPECT_THAT(select_manual_shed(model, details, 0), testing::IsEmpty());
}

}  // namespace
}  // namespace ras
