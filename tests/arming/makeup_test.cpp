#include "arming/optimization/makeup.hpp"

#include "arming/analysis/entry_physics.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

class Makeup : public ArmingTest {
 protected:
  /// One in every stride feeders of the entry has stayed closed. Leaves all that is then open in
  /// shed.
  MakeupSelection replace_feeders(const Contingencies& ids, std::size_t stride = 4) {
    const std::vector<FeederId> entry = list_entry(computed, ids);
    OperatingPoint point = make_operating_point(model, snapshot);
    for (const ContingencyId id : ids) {
      point.topology.set_in_service(model.contingencies[id], false);
    }
    GridSnapshot state = snapshot;
    shed.clear();
    for (std::size_t index = 0; index < entry.size(); ++index) {
      state.feeders[entry[index]].is_sheddable = false;
      if (index % stride != 0) {
        shed.push_back(entry[index]);
        point.feeder_mw[entry[index]] = 0;
      }
    }
    const double missing_mw = get_entry_mw(computed, ids) - get_total_mw(computed.details, shed);
    const double tolerance_mw = max_shed_error * get_entry_mw(computed, ids);
    MakeupSelection selection = select_makeup(
        model, point, list_shed_candidates(model, computed.details, settings, state),
        {EntryPhysics(model, computed.details, ids).solve_after_shed(entry).branch_flow_mw,
         missing_mw, tolerance_mw, missing_mw + tolerance_mw, ids.front() != line, 0.05});
    shed.insert(shed.end(), selection.feeders.begin(), selection.feeders.end());
    return selection;
  }

  ComputedTable computed = compute();
  ContingencyId line = find_largest_line(computed);
  std::vector<FeederId> shed;
};

TEST_F(Makeup, RestoresTheLoadAndTheRelief) {
  for (const Contingencies& ids : {Contingencies{0}, {line}, {0, 1, line}}) {
    EXPECT_TRUE(replace_feeders(ids).is_sufficient);
    EXPECT_EQ(std::ranges::find_first_of(shed, computed.details.unavailable_feeders), shed.end());
    EXPECT_NEAR(get_total_mw(computed.details, shed) / get_entry_mw(computed, ids), 1, 0.05);
    const FlowSolution solution = EntryPhysics(model, computed.details, ids).solve_after_shed(shed);
    EXPECT_LE(compute_max_loading_percent(model, solution.branch_flow_mw), 100);
  }
}

TEST_F(Makeup, RelievesABranchFromItsOwnZoneWhateverThePriorities) {
  const ZoneId zone = model.get_feeder_zone(list_entry(computed, {line}).front());
  settings.zone_priorities[zone] = 99;
  computed = compute();
  const std::vector<FeederId> makeup = replace_feeders({line}).feeders;
  ASSERT_FALSE(makeup.empty());
  for (const FeederId feeder : makeup) {
    EXPECT_EQ(model.get_feeder_zone(feeder), zone);
  }
}

TEST_F(Makeup, IsInsufficientWithoutAFeederThatRelievesTheBranch) {
  const ZoneId zone = model.get_feeder_zone(list_entry(computed, {line}).front());
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    snapshot.feeders[feeder].is_sheddable = model.get_feeder_zone(feeder) != zone;
  }
  EXPECT_FALSE(replace_feeders({line}, 1).is_sufficient);
}

TEST_F(Makeup, ShedsNoFeederThatGivesALineNoRelief) {
  const ZoneId zone = model.get_feeder_zone(list_entry(computed, {line}).front());
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    snapshot.feeders[feeder].is_sheddable = model.get_feeder_zone(feeder) != zone;
  }
  const std::vector<FeederId> makeup = replace_feeders({line}, 1).feeders;
  const auto compute_loading = [&](std::span<const FeederId> feeders) {
    return compute_max_loading_percent(model,
                                       EntryPhysics(model, computed.details, Contingencies{line})
                                           .solve_after_shed(feeders)
                                           .branch_flow_mw);
  };
  EXPECT_TRUE(makeup.empty() || compute_loading(makeup) < compute_loading({}) - 1);
}

TEST_F(Makeup, ManualShedFollowsThePriorities) {
  std::ranges::reverse(settings.zone_priorities);
  const TableDetails details = compute().details;
  const std::vector<FeederId> feeders =
      select_by_priority(make_operating_point(model, snapshot).feeder_mw,
                         list_shed_candidates(model, details, settings, snapshot), 200);
  EXPECT_EQ(model.get_feeder_zone(feeders.front()), 3);
  EXPECT_GE(get_total_mw(details, feeders), 200);
  EXPECT_LT(get_total_mw(details, std::span(feeders).first(feeders.size() - 1)), 200);
}

}  // namespace
}  // namespace ras
