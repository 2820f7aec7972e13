#include "arming/local_default/load_range.hpp"
#include "controller/state/feeder_set.hpp"
#include "field/substation/default_engine.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using namespace testing;

/// No computation of a local default ends before finish_default_computations is called.
class InterimDefault : public ControllerCluster {
 protected:
  void SetUp() override {
    run_until_armed();
    for (Node& node : nodes) {
      node.is_starved = true;
    }
  }

  void finish_computations(const std::function<bool(ComputationKind)>& is_selected) {
    for (Node& node : nodes) {
      for (Computation& computation : std::exchange(node.starved_computations, {})) {
        if (!is_selected(computation.kind)) {
          node.starved_computations.push_back(std::move(computation));
        } else if (node.controller) {
          node.controller->handle_computation_result(computation.run(1),
                                                     get_now() - node.controller->get_time({}));
        }
      }
    }
  }

  void finish_default_computations() {
    finish_computations(
        [](ComputationKind kind) { return kind == ComputationKind::local_default; });
  }

  void run_other_computations(Duration duration) {
    for (const TimePoint end = get_now() + duration; get_now() < end;) {
      finish_computations(
          [](ComputationKind kind) { return kind != ComputationKind::local_default; });
      run_for(50ms);
    }
  }

  void commit_settings() {
    const ChangeSettings change{get_history().settings.back()->revision, settings};
    ASSERT_EQ(execute(get_leader(), change).status, CommandStatus::committed);
  }

  /// The local default that a substation fetches for the newest version.
  TablePointer get_named_default() const {
    return get_history().find_table(get_history().find_newest_table()->image.header.default_table);
  }

  /// What a loss of contingency 0 opens at nominal load, if every substation is degraded.
  std::vector<FeederId> get_default_targets() const {
    const LocalDefault local_default = remove_stack_gaps(
        decode_stored_table(*get_named_default()).local_default.value_or(LocalDefault{}),
        get_history().find_newest_table()->image.header.default_gaps);
    return load_level.get_entry(local_default, std::array{ContingencyId{0}});
  }

  bool is_protected_from_stages(FeederId feeder) const {
    const std::array configs{FeederConfig{feeder}};
    const BreakerBank breakers(configs);
    DefaultEngine engine(model.get_feeder_substation(feeder), model.get_feeder_zone(feeder),
                         breakers);
    EXPECT_TRUE(engine.adopt(get_named_default()->image));
    return engine.is_protected(feeder);
  }

  Settings settings = make_default_settings(model);
  const StudiedLoad load_level = solve_load_range(model, settings, 5)[3];
};

TEST_F(InterimDefault, InhibitAppliesWhileAnObsoleteComputationRuns) {
  const FeederId feeder = get_default_targets().at(0);
  settings.gain_scale = 1.1;
  commit_settings();
  run_other_computations(4s);
  EXPECT_EQ(get_named_default()->image.id, provisioned_default->image.id);

  settings.inhibited_feeders = {feeder};
  commit_settings();
  run_other_computations(4s);
  EXPECT_THAT(get_default_targets(), AllOf(Not(IsEmpty()), Not(Contains(feeder))));
  EXPECT_FALSE(is_protected_from_stages(feeder));
  EXPECT_EQ(get_named_default()->settings_revision, 0);

  const TableId interim_id = get_named_default()->image.id;
  run_other_computations(8s);
  EXPECT_EQ(get_history().default_table->image.id, interim_id);
}

TEST_F(InterimDefault, StagesSpareANewlyProtectedFeeder) {
  const FeederId feeder = get_default_targets().at(0);
  settings.inhibited_feeders = {feeder};
  commit_settings();
  run_other_computations(4s);
  settings.protected_feeders = unite_feeders(settings.protected_feeders, std::array{feeder});
  commit_settings();
  run_other_computations(4s);
  EXPECT_TRUE(is_protected_from_stages(feeder));
}

TEST_F(InterimDefault, OtherSubstationsReplaceAnInhibitedShare) {
  const std::vector<FeederId> original_targets = get_default_targets();
  const SubstationId substation = model.get_feeder_substation(original_targets.at(0));
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if (model.get_feeder_substation(feeder) == substation) {
      settings.inhibited_feeders.push_back(feeder);
    }
  }
  commit_settings();
  run_other_computations(4s);
  const std::vector<FeederId> interim_targets = get_default_targets();
  EXPECT_THAT(intersect_feeders(interim_targets, settings.inhibited_feeders), IsEmpty());
  const double inhibited_mw =
      load_level.compute_load_mw(intersect_feeders(original_targets, settings.inhibited_feeders));
  EXPECT_NEAR(load_level.compute_load_mw(interim_targets),
              load_level.compute_load_mw(original_targets), inhibited_mw / 2);
}

TEST_F(InterimDefault, IsOfferedToTheFieldWhileVersionsAreOverdue) {
  const auto count_offers = [&](const TableId& held_default) {
    for (Node& node : nodes) {
      node.record.messages.clear();
    }
    send_to_controllers({Role::substation, 3},
                        Heartbeat{.sent_at = get_now(), .default_table = held_default});
    run_for(100ms);
    std::ptrdiff_t offer_count = 0;
    for (const Node& node : nodes) {
      for (const TableFragment& fragment : node.record.get_messages<TableFragment>()) {
        offer_count += fragment.manifest.table == get_history().default_table->image.id ? 1 : 0;
      }
    }
    return offer_count;
  };
  settings.inhibited_feeders = {get_default_targets().at(0)};
  commit_settings();
  run_other_computations(4s);
  EXPECT_EQ(count_offers(provisioned_default->image.id), 0);
  // The stall makes the leadership move, and no successor finishes a table either.
  run_for(6s);
  run_until([&] { return count_offers(provisioned_default->image.id) == 1; }, 2s);
  EXPECT_EQ(count_offers(get_history().default_table->image.id), 0);
  // An offer to the few that are heard would split the field between two defaults.
  for (SubstationId substation = 0; substation < model.substations.size(); ++substation) {
    silent_substations.insert(substation);
  }
  silent_substations.erase(3);
  for (int step = 0; step < 4; ++step) {
    run_for(2s);
    EXPECT_EQ(count_offers(provisioned_default->image.id), 0);
  }
}

TEST_F(InterimDefault, CompleteDefaultReplacesItWithoutASecondComputation) {
  settings.inhibited_feeders = {get_default_targets().at(0)};
  commit_settings();
  run_other_computations(4s);
  ASSERT_NE(get_named_default()->image.id, provisioned_default->image.id);
  finish_default_computations();
  run_other_computations(4s);
  EXPECT_EQ(get_named_default()->settings_revision, 1);
  EXPECT_EQ(get_named_default()->image.id.digest_prefix,
            get_digest_prefix(get_named_default()->digest));
}

}  // namespace
}  // namespace ras
