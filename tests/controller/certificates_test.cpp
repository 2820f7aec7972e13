#include <gmock/gmock.h>

#include "controller/types/ticks.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

class MajorityCertificates : public ControllerCluster {
 protected:
  MajorityCertificates() { run_until_armed(); }

  const ControllerRecord& get_leader_record() const { return nodes[get_leader()].record; }
  void lose_endorsements(bool is_lost) {
    is_peer_message_lost = [is_lost](const Message& message) {
      return is_lost && std::holds_alternative<Endorsement>(message);
    };
  }
};

TEST_F(MajorityCertificates, TableIsPushedInTheTickOfItsCommitWithItsCertificate) {
  const Version version = get_history().find_newest_table()->image.id.version + 1;
  run_until([&] { return get_history().find_newest_table()->image.id.version == version; });
  run_for(ticks::fast);
  EXPECT_EQ(get_leader_record().get_messages<TableFragment>().back().manifest.table.version,
            version);
  run_for(timing::push_pacing);
  const TableFragment last = get_leader_record().get_messages<TableFragment>().back();
  EXPECT_TRUE(last.is_certificate());
  ASSERT_EQ(last.cosignatures.size(), 1);
  EXPECT_NE(last.cosignatures[0].controller, get_leader());
}

TEST_F(MajorityCertificates, TableWaitsForLostEndorsementsUntilTheyAreRepeated) {
  lose_endorsements(true);
  const Version version = get_history().find_newest_table()->image.id.version + 2;
  run_until([&] { return get_history().find_newest_table()->image.id.version == version; });
  run_for(300ms);
  const auto get_pushed_version = [&] {
    return get_leader_record().get_messages<TableFragment>().back().manifest.table.version;
  };
  EXPECT_LT(get_pushed_version(), version);
  lose_endorsements(false);
  run_for(ticks::slow + 2 * peer_delay + 2 * ticks::fast);
  EXPECT_EQ(get_pushed_version(), version);
}

TEST_F(MajorityCertificates, OrderLeavesInTheTickOfItsCommitWithItsCertificate) {
  execute(get_leader(), ShedManually{100});
  run_for(ticks::fast);
  const auto orders = get_leader_record().get_messages<BreakerOrder>();
  ASSERT_FALSE(orders.empty());
  for (const BreakerOrder& order : orders) {
    ASSERT_TRUE(order.certificate);
    EXPECT_EQ(order.certificate->signatures.size(), 2);
  }
}

TEST_F(MajorityCertificates, OrderWaitsForLostEndorsementsUntilTheyAreRepeated) {
  lose_endorsements(true);
  const CommandResult result = execute(get_leader(), ShedManually{100});
  run_for(1s);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::trip), testing::IsEmpty());
  lose_endorsements(false);
  run_for(ticks::slow + 2 * peer_delay + 2 * ticks::fast);
  EXPECT_THAT(get_ordered_feeders(BreakerAction::trip),
              testing::UnorderedElementsAreArray(result.feeders));
}

}  // namespace
}  // namespace ras
