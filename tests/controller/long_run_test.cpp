#include "tests/support/long_run.hpp"

#include "tests/controller/controller_cluster.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras {
namespace {

TEST(LongRun, DiskUseAndTheLogToReplayStopGrowing) {
  constexpr std::size_t threshold_bytes = 1 << 20;
  const TemporaryDirectory directory;
  {
    LongRun run(*get_test_model(), directory.get_path(),
                {.snapshot_threshold_bytes = threshold_bytes}, {.event_count = 20});
    // The files reach their largest size in steps, over many snapshots.
    run.run_for(1h);
    const std::uintmax_t first_hour_bytes = run.max_disk_bytes;
    run.run_for(2h);
    EXPECT_LT(run.max_disk_bytes, first_hour_bytes + threshold_bytes);
    const std::uintmax_t early_bytes = run.max_disk_bytes - run.max_log_file_bytes;
    run.run_for(9h);
    EXPECT_LT(run.max_disk_bytes - run.max_log_file_bytes, early_bytes + early_bytes / 10);
    // SQLite checkpoints after 1,000 pages. The log peaks when the last write before is a snapshot.
    constexpr std::uintmax_t checkpoint_bytes = std::uintmax_t{1000} * (4096 + 24);
    EXPECT_LT(run.max_log_file_bytes, checkpoint_bytes + threshold_bytes * 11 / 10);
    EXPECT_LE(run.get_state().get_history().events.size(), 23);
  }
  const raft::StoredState stored = RaftStore(directory.get_path()).load_state();
  std::size_t replayed_bytes = 0;
  for (const raft::Entry& entry : stored.entries) {
    replayed_bytes += entry.payload->size();
  }
  EXPECT_LT(replayed_bytes, threshold_bytes);
  EXPECT_LT(stored.snapshot.value().data->size(), threshold_bytes);
}

}  // namespace
}  // namespace ras
