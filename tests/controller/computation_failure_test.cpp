#include "base/errors.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

class ComputationFailure : public ControllerCluster {
 protected:
  /// Makes the leader's next computation of the kind throw, and any other that is outstanding.
  void fail_next_computation(ComputationKind kind) {
    Node& leader = nodes[get_leader()];
    run_until([&] {
      return std::ranges::count(leader.starved_computations, kind, &Computation::kind) > 0;
    });
    for (Computation& computation : std::exchange(leader.starved_computations, {})) {
      computation.run = [](std::size_t /*thread_count*/) -> ComputationResult {
        throw InputError("the network equations are singular");
      };
      catch_computation_errors(computation);
      leader.controller->handle_computation_result(computation.run(1),
                                                   get_now() - leader.controller->get_time({}));
    }
    run_for(300ms);
    leader.is_starved = false;
    for (const Computation& computation : std::exchange(leader.starved_computations, {})) {
      leader.controller->handle_computation_result(computation.run(1),
                                                   get_now() - leader.controller->get_time({}));
    }
  }
};

TEST_F(ComputationFailure, TableIsAlarmedAndTheNextOneIsCommitted) {
  run_until_armed();
  nodes[get_leader()].is_starved = true;
  fail_next_computation(ComputationKind::table);
  EXPECT_TRUE(has_alarm(get_leader(), alarm_names::computation_failed));
  const TimePoint failed_at = get_now();
  run_for(3s);
  EXPECT_GT(get_history().find_newest_table()->image.id.snapshot_time, failed_at);
}

TEST_F(ComputationFailure, LocalDefaultIsComputedAgain) {
  run_until_armed();
  nodes[get_leader()].is_starved = true;
  Settings settings = make_default_settings(model);
  settings.gain_scale = 1.1;
  execute(get_leader(), ChangeSettings{0, settings});
  fail_next_computation(ComputationKind::local_default);
  EXPECT_TRUE(has_alarm(get_leader(), alarm_names::computation_failed));
  run_until([&] { return get_history().default_table->settings_revision == 1; });
}

TEST_F(ComputationFailure, StepOfTheMainThreadIsAlarmedAndCommitsGoOn) {
  catches_step_errors = true;
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
  run_until_armed();
  on_signing = [] { throw std::out_of_range("map::at"); };
  run_for(3s);
  EXPECT_TRUE(has_alarm(get_leader(), alarm_names::computation_failed));
  EXPECT_EQ(execute(get_follower(), ChangeSettings{0, make_default_settings(model)}).status,
            CommandStatus::committed);
}

}  // namespace
}  // namespace ras
