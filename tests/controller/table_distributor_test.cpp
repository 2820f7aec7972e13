#include "controller/tables/table_distributor.hpp"

#include <gtest/gtest.h>

#include "controller/types/ticks.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

/// A leader whose tables have 300 fragments, so that a push takes 700 ms.
class TableDistributorTest : public testing::Test {
 protected:
  TableDistributorTest() {
    consensus.is_ready_leader = consensus.is_caught_up = true;
    distributor.advance(now);
  }

  TableImage commit_table(Version version, std::optional<TableDelta> delta) {
    TableImage image{.id = {now, version, version},
                     .header = {.activation_time = now + 1s, .format_level = FormatLevel::level_2},
                     .common = Bytes(245'000),
                     .delta = std::move(delta)};
    state.apply_command(CommitTable{.table = {.image = image}, .episode_timing = EpisodeTiming{}});
    return image;
  }

  void run_for(Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += ticks::fast) {
      distributor.advance(now);
    }
  }

  std::size_t count_sent_fragments(const TableId& table) const {
    return std::ranges::count(outbox.messages, table, [](const OutgoingMessage& outgoing) {
      return std::get<TableFragment>(outgoing.message).manifest.table;
    });
  }

  TimePoint now{1000s};
  const std::uint32_t index = 0;
  raft::Status consensus;
  ReplicatedState state{*get_test_model(), {}, get_test_default_table()};
  TelemetryStore telemetry{state.get_model()};
  StateEstimator estimator{telemetry, state};
  NodeClock clock{Role::controller, 1, {{}, now}};
  Outbox outbox;
  const ContextOf<uses::State, uses::Estimator, uses::Consensus, uses::Clock, uses::Output> context{
      {state}, {estimator}, {index, consensus}, {clock}, {outbox}};
  EventRegistry registry{context};
  FieldHealth health;
  Endorser endorser{context, 1, {}};
  TableDistributor distributor{context, registry, health, endorser, [](auto) {}, std::nullopt};
};

TEST_F(TableDistributorTest, DeltaDoesNotCutShortThePushOfItsBase) {
  const TableImage base = commit_table(1, std::nullopt);
  run_for(300ms);
  const TableImage image = commit_table(2, TableDelta{1, {Bytes(10'000)}, {{}}});
  run_for(500ms);
  EXPECT_EQ(count_sent_fragments(base.id), count_pushed_fragments(base));
  EXPECT_EQ(count_sent_fragments(image.id), count_pushed_fragments(image));
}

TEST_F(TableDistributorTest, WholeTableReplacesThePushOfItsPredecessor) {
  const TableImage first = commit_table(1, std::nullopt);
  run_for(300ms);
  const TableImage second = commit_table(2, std::nullopt);
  run_for(700ms);
  EXPECT_LT(count_sent_fragments(first.id), count_pushed_fragments(first));
  EXPECT_EQ(count_sent_fragments(second.id), count_pushed_fragments(second));
}

}  // namespace
}  // namespace ras
