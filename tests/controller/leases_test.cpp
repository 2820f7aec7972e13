#include "scheme/protocol/lease.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using namespace testing;

/// The detectors hold the newest table, and acknowledge every lease that they hear.
class Leases : public ControllerCluster {
 protected:
  void SetUp() override {
    run_until_armed();
    run_detectors_for(timing::table_life + 2s);
    // Shortly after an activation.
    while (get_now().time_since_epoch() % timing::table_period / 50ms != 2) {
      run_detectors_for(50ms);
    }
  }

  /// Checks that no version activates within a promise that a detector can still hold.
  void run_detectors_for(Duration duration) {
    for (const TimePoint end = get_now() + duration; get_now() < end; run_for(50ms)) {
      for (Node& node : nodes) {
        for (const Lease& sent : node.record.get_messages<Lease>()) {
          lease = sent.id > lease.id ? sent : lease;
        }
        node.record.messages.clear();
        if (node.controller &&
            node.controller->get_state().get_history().get_newest_version() > newest.version) {
          const TablePointer table = node.controller->get_state().get_history().find_newest_table();
          previous = std::exchange(newest, table->image.id);
          activation_time = table->image.header.activation_time;
          committed_at = get_now();
          for (const auto& [index, held] : held_leases) {
            EXPECT_TRUE(held.versions.empty() || held.versions.back().version == newest.version ||
                        !held.is_granted_to(index) || held.valid_until <= activation_time)
                << "detector " << index << ", version " << newest.version;
          }
        }
      }
      for (std::uint32_t index = 0; index < 2 * model.detector_sites.size(); ++index) {
        Lease& held = held_leases[index];
        held = deaf_detectors.contains(index) ? held : lease;
        if (!silent_detectors.contains(index)) {
          Heartbeat heartbeat{get_now(), {}, newest, committed_at + rollout_time};
          if (lagging_detectors.contains(index)) {
            heartbeat = {get_now(), {}, previous, committed_at};
          }
          heartbeat.acknowledged_lease = held.id;
          send_to_controllers({Role::detector, index}, heartbeat);
        }
      }
    }
  }

  /// Returns the time from a load step until the activation of the first table that has seen it.
  Duration measure_time_to_correct_table() {
    const TimePoint changed_at = get_now();
    grid.step_load(5);
    while (newest.snapshot_time < changed_at + 250ms && get_now() < changed_at + 10s) {
      run_detectors_for(50ms);
    }
    return activation_time - changed_at;
  }

  std::set<std::uint32_t> deaf_detectors;
  std::set<std::uint32_t> silent_detectors;
  /// Each gets a table only when its successor is committed.
  std::set<std::uint32_t> lagging_detectors;
  std::map<std::uint32_t, Lease> held_leases;
  Lease lease;
  TableId newest;
  TableId previous;
  TimePoint activation_time{};
  TimePoint committed_at{};
  /// From the commit until the time of receipt that the detectors state.
  Duration rollout_time = timing::push_pacing + timing::arrival_bound;
};

TEST_F(Leases, PreviousVersionIsRetiredAtTheActivation) {
  ASSERT_THAT(lease.versions, SizeIs(2));
  EXPECT_EQ(lease.versions.front().retired_at, activation_time);
  EXPECT_EQ(lease.valid_until, activation_time + timing::table_period);
}

TEST_F(Leases, DetectorThatLagsByOneTableKeepsOnlyThatVersionListed) {
  lagging_detectors = {3};
  run_detectors_for(2 * timing::table_life);
  ASSERT_THAT(lease.versions, SizeIs(3));
  // The other detectors can lack the second version, so the first lasts until the third is active.
  EXPECT_EQ(lease.versions[0].retired_at, activation_time);
  EXPECT_GT(lease.versions[1].retired_at, activation_time + timing::table_period);
}

TEST_F(Leases, SilentSiteKeepsEveryLiveVersionListedAndIsExcluded) {
  silent_detectors = {0, 1};
  run_detectors_for(2 * timing::table_life);
  EXPECT_THAT(lease.versions, SizeIs(Ge(5)));
  for (const LeasedVersion& version : lease.versions) {
    EXPECT_EQ(version.retired_at,
              version.activation_time - timing::snapshot_lead + timing::table_life);
  }
  EXPECT_FALSE(lease.is_granted_to(1));
  EXPECT_TRUE(lease.is_granted_to(2));
}

TEST_F(Leases, ChangeOfTheLoadActivatesATableWithinASecond) {
  EXPECT_LE(measure_time_to_correct_table(), 1s);
  EXPECT_GT(activation_time, committed_at + timing::push_pacing + timing::arrival_bound);
}

TEST_F(Leases, UrgentTableOnAFastNetworkActivatesBeforeTheFullLead) {
  measure_time_to_correct_table();
  EXPECT_LE(activation_time, committed_at + get_activation_lead() - 150ms);
}

TEST_F(Leases, UrgentTableOnThinLinksKeepsTheFullLead) {
  rollout_time = 600ms;
  run_detectors_for(2 * timing::table_period);
  measure_time_to_correct_table();
  EXPECT_GE(activation_time, committed_at + get_activation_lead() - 100ms);
}

TEST_F(Leases, LongSilentSiteDelaysNoUrgentTable) {
  silent_detectors = deaf_detectors = {2 * model.contingencies.back().detector_site,
                                       2 * model.contingencies.back().detector_site + 1};
  run_detectors_for(8s);
  EXPECT_LE(measure_time_to_correct_table(), 1s);
}

TEST_F(Leases, DetectorThatMissesTheRevocationKeepsTheSchedule) {
  deaf_detectors = {3};
  const TimePoint promised_time = lease.valid_until;
  measure_time_to_correct_table();
  EXPECT_EQ(activation_time, promised_time);
}

TEST_F(Leases, NewLeaderHonoursItsPredecessorsPromise) {
  run_detectors_for(1s);
  const TimePoint promised_time = lease.valid_until;
  deaf_detectors = silent_detectors = {3};
  nodes[get_leader()].controller.reset();
  measure_time_to_correct_table();
  EXPECT_EQ(activation_time, promised_time);
}

TEST_F(Leases, PromiseIsExtendedWhileATableIsLate) {
  run_detectors_for(400ms);
  Node& leader = nodes[get_leader()];
  leader.is_starved = true;
  for (int count = 0; count < 44; ++count) {
    run_detectors_for(50ms);
    EXPECT_GT(lease.valid_until, get_now() + timing::arrival_bound);
  }
  EXPECT_GT(get_now(), activation_time + timing::table_period + 500ms);
}

TEST_F(Leases, LeaderWithoutAQuorumExtendsNoPromise) {
  run_detectors_for(1700ms);
  nodes[get_leader()].is_starved = true;
  run_detectors_for(2s);
  const TimePoint cut_at = get_now();
  cut_links = {{0, 1}, {0, 2}, {1, 2}};
  run_detectors_for(2s);
  EXPECT_GT(lease.valid_until, cut_at);
  EXPECT_LE(lease.valid_until, cut_at + get_activation_lead());
}

}  // namespace
}  // namespace ras
