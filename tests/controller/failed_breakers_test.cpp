// A breaker that has failed to open is the last resort until it is cleared.

#include "arming/reporting/explain.hpp"
#include "tests/controller/shed_fixture.hpp"

namespace ras {
namespace {

using namespace testing;

class FailedBreakers : public ShedFixture {
 protected:
  /// Loses the largest supply with two of its targets jammed, and returns the grid to normal.
  void fail_two_breakers() {
    contingency = find_large_contingency();
    failed = list_targets(contingency);
    failed.resize(2);
    jammed_feeders = {failed.begin(), failed.end()};
    shed_for(contingency);
    execute_orders_for(4s);
    return_to_normal();
  }

  void return_to_normal() {
    grid.restore_element(contingency);
    for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
      grid.set_feeder_closed(feeder, true);
    }
    targets.clear();
    ordered_feeders.clear();
    execute_orders_for(20s);
  }

  /// Protects every feeder but these and the failed ones.
  void protect_all_but(const std::vector<FeederId>& spare_feeders) {
    change_settings([&](Settings& settings) {
      settings.protected_feeders.clear();
      for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
        if (std::ranges::count(failed, feeder) + std::ranges::count(spare_feeders, feeder) == 0) {
          settings.protected_feeders.push_back(feeder);
        }
      }
    });
    run_for(5s);
  }

  std::vector<FeederId> list_failures() {
    std::vector<FeederId> feeders;
    for (const auto& [actuator, failed_at] : get_view(get_leader())->field->breaker_failures) {
      feeders.push_back(actuator.get_feeder());
    }
    return feeders;
  }

  Assurance get_assurance() const {
    return explain_entry(model, decode_stored_table(*get_history().find_active_table(get_now())),
                         {&contingency, 1})
        .assurance;
  }

  ContingencyId contingency = 0;
  std::vector<FeederId> failed;
};

TEST_F(FailedBreakers, AreNotArmedAgainAfterEveryControllerRestarts) {
  snapshot_threshold_entries = 5;
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
  run_until_armed();
  fail_two_breakers();
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
  run_for(15s);
  EXPECT_EQ(list_failures(), failed);
  EXPECT_TRUE(has_alarm(get_follower(), alarm_names::breaker_defective));
  EXPECT_FALSE(has_alarm(get_follower(), alarm_names::table_disagreement));
  EXPECT_EQ(get_assurance(), Assurance::verified);
  shed_mw = entry_mw = 0;
  shed_for(contingency);
  EXPECT_THAT(targets, AllOf(Not(IsEmpty()), Each(Not(AnyOfArray(failed)))));
  EXPECT_NEAR(shed_mw, entry_mw, 0.02 * entry_mw);
}

TEST_F(FailedBreakers, AreRecordedIfTheLeaderStopsAtTheFailure) {
  contingency = find_large_contingency();
  failed = {list_targets(contingency).front()};
  jammed_feeders = {failed.front()};
  shed_for(contingency);
  run_for(300ms);
  nodes[get_leader()].controller.reset();
  run_for(6s);
  EXPECT_EQ(list_failures(), failed);
}

TEST_F(FailedBreakers, AreLastInTheLocalDefaultAndInNoShare) {
  fail_two_breakers();
  const auto find_substation = [&](const StoredTable& table) {
    const LocalDefault local_default =
        decode_stored_table(table).local_default.value_or(LocalDefault{});
    return *std::ranges::find(local_default.zones.at(model.get_feeder_zone(failed[0])).substations,
                              model.get_feeder_substation(failed[0]),
                              &DefaultSubstation::substation);
  };
  const DefaultSubstation before = find_substation(*provisioned_default);
  const DefaultSubstation after = find_substation(*get_history().default_table);
  const LocalDefault held =
      decode_stored_table(*get_history().default_table).local_default.value_or(LocalDefault{});
  EXPECT_THAT(held.zones, Each(Field(&DefaultZone::inhibited_feeders, IsEmpty())));
  EXPECT_LT(after.share_kw, before.share_kw);
  EXPECT_THAT(after.feeders, UnorderedElementsAreArray(before.feeders));
  EXPECT_TRUE(std::ranges::is_partitioned(after.feeders, [&](const DefaultFeeder& listed) {
    return !jammed_feeders.contains(listed.feeder);
  }));

  ASSERT_EQ(execute(get_follower(), ClearBreakerFailures{list_actuators(failed, {})}).status,
            CommandStatus::committed);
  run_for(2s);
  EXPECT_EQ(find_substation(*get_history().default_table), before);
}

TEST_F(FailedBreakers, EntryThatNeedsOneArmsItAndIsAlarmed) {
  fail_two_breakers();
  protect_all_but({});
  EXPECT_EQ(list_targets(contingency), failed);
  EXPECT_EQ(get_assurance(), Assurance::alarmed);
  const auto alarms = get_view(get_follower())->alarms;
  const auto alarm = std::ranges::find(*alarms, alarm_names::breaker_defective, &Alarm::name);
  ASSERT_NE(alarm, alarms->end());
  EXPECT_THAT(alarm->elements, Contains(ElementId{ElementKind::contingency, contingency}));
}

TEST_F(FailedBreakers, ReplaceNoTargetWhileOtherFeedersRemain) {
  fail_two_breakers();
  jammed_feeders = {list_targets(contingency).front()};
  shed_for(contingency);
  execute_orders_for(3s);
  EXPECT_THAT(ordered_feeders, AllOf(Not(IsEmpty()), Each(Not(AnyOfArray(failed)))));
}

TEST_F(FailedBreakers, ReplaceTargetsAsTheLastResortAndAreClearedByOpening) {
  fail_two_breakers();
  const std::vector<FeederId> entry = list_targets(contingency);
  protect_all_but(unite_feeders(entry, std::vector{entry.back() + 1, entry.back() + 2}));
  jammed_feeders = {entry.begin(), entry.begin() + 8};
  shed_for(contingency);
  ASSERT_THAT(targets, Each(Not(AnyOfArray(failed))));
  execute_orders_for(4s);
  EXPECT_THAT(ordered_feeders, IsSupersetOf(failed));
  EXPECT_THAT(list_failures(), ElementsAreArray(jammed_feeders));
}

TEST_F(FailedBreakers, AreArmedAgainAfterALocalTestOrAnOperatorsClearance) {
  fail_two_breakers();
  grid.set_feeder_closed(failed[0], false);
  run_for(1s);
  grid.set_feeder_closed(failed[0], true);
  run_for(1s);
  EXPECT_THAT(list_failures(), ElementsAre(failed[1]));
  EXPECT_EQ(execute(get_follower(), ClearBreakerFailures{list_actuators(failed, {})}).status,
            CommandStatus::refused);
  EXPECT_EQ(execute(get_follower(), ClearBreakerFailures{{failed[1]}}).status,
            CommandStatus::committed);
  // A new leader finds the same failure in the history, and must not record it again.
  start_controller(get_leader());
  run_for(12s);
  EXPECT_THAT(list_failures(), IsEmpty());
  EXPECT_FALSE(has_alarm(get_leader(), alarm_names::breaker_defective));
  EXPECT_THAT(list_targets(contingency), IsSupersetOf(failed));
}

TEST_F(FailedBreakers, IncludeOneWhoseContactIsFalse) {
  contingency = find_large_contingency();
  const FeederId feeder = list_targets(contingency).front();
  const EventRecord loss = trip_contingency(contingency);
  open_targets(loss, {feeder});
  edit_sample = [&](PointSample& sample) {
    sample.is_closed &= sample.point != PointId{PointKind::feeder, feeder};
  };
  confirm_trip(loss, feeder);
  execute_orders_for(6s);
  EXPECT_THAT(list_failures(), ElementsAre(feeder));
}

}  // namespace
}  // namespace ras
