// Crashes the real stores at random disk operations, with and without a power loss that tears
// their unsynced writes. RAS_POWER_LOSS_SCALE multiplies the number of seeds.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <fstream>
#include <random>
#include <set>

#include "base/files.hpp"
#include "sim/runner/process.hpp"
#include "sim/shim/fault_control.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras::sim {
namespace {

constexpr int runs_per_seed = 12;

struct Store {
  std::string name;
  int writes_per_run = 0;
  std::size_t max_write_size = 0;
  /// A little more than the disk operations of a run, so that some runs end without a crash.
  std::uint64_t max_operation_count = 0;
};

/// One store's directory through a sequence of crashes.
class CrashHistory {
 public:
  CrashHistory(Store store, std::uint64_t seed)
      : store_(std::move(store)),
        random_(seed),
        faults_(root_.get_path() / "faults", root_.get_path() / "disk") {}

  /// Loads the store and writes to it, until the crash or the last write.
  void write_until_crash(std::uint64_t operation_count) {
    faults_.schedule_crash(static_cast<std::int64_t>(operation_count));
    run_workload(store_.writes_per_run);
  }

  void load_store() {
    faults_.schedule_crash(0);
    run_workload(0);
  }

  void apply_power_loss() { faults_.apply_power_loss(random_()); }

  void run_random_step() {
    if (random_() % 4 == 0) {
      load_store();
    } else {
      write_until_crash(1 + random_() % store_.max_operation_count);
    }
    if (random_() % 2 == 0) {
      apply_power_loss();
    }
  }

 private:
  void run_workload(int write_count) {
    const std::filesystem::path& root = root_.get_path();
    const FileDescriptor output(check_system_call(
        open((root / "output").c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0600), "open output"));
    ProcessCommand command{{find_installed_file("../bin/power-loss-workload"), store_.name,
                            root / "disk/data", std::to_string(random_()),
                            std::to_string(write_count), std::to_string(store_.max_write_size)}};
    command.environment = faults_.get_environment();
    command.error_file = root / "errors";
    int status = 0;
    check_system_call(waitpid(spawn_process(command, output.get()), &status, 0), "waitpid");
    EXPECT_TRUE(status == 0 || (WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL))
        << describe_wait_status(status) << ": " << read_file(command.error_file);
    check_output();
  }

  /// A load must return the last durable state, or that of a write that was in progress since.
  void check_output() {
    std::ifstream output(root_.get_path() / "output");
    for (std::string stage, state; output >> stage >> state;) {
      if (stage == "loaded" && !allowed_states_.empty()) {
        EXPECT_THAT(allowed_states_, testing::Contains(state));
      }
      if (stage != "writing") {
        allowed_states_.clear();
      }
      allowed_states_.insert(state);
    }
  }

  const Store store_;
  std::mt19937_64 random_;
  TemporaryDirectory root_;
  FaultControl faults_;
  std::set<std::string> allowed_states_;
};

void check_crash_histories(const Store& store, std::uint64_t seed_count) {
  if (const char* const scale = std::getenv("RAS_POWER_LOSS_SCALE")) {
    seed_count *= std::stoull(scale);
  }
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    CrashHistory history(store, seed);
    for (int run = 0; run < runs_per_seed; ++run) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", run " << run);
      history.run_random_step();
    }
  }
}

/// A process that is killed leaves unsynced writes, which its successor reads and acts on.
void check_power_loss_after_restart(const Store& store) {
  for (std::uint64_t count = 1; count <= store.max_operation_count; ++count) {
    for (std::uint64_t seed = 1; seed <= 3; ++seed) {
      SCOPED_TRACE(testing::Message() << "crash at operation " << count << ", seed " << seed);
      CrashHistory history(store, seed);
      history.write_until_crash(count);
      history.load_store();
      history.apply_power_loss();
      history.load_store();
    }
  }
}

TEST(PowerLossTest, LoadedRaftStateIsDurable) {
  check_power_loss_after_restart({"raft", 2, 2000, 50});
}

TEST(PowerLossTest, LoadedJournalIsDurable) {
  check_power_loss_after_restart({"journal", 2, 2000, 16});
}

TEST(PowerLossTest, RaftStoreKeepsItsStateThroughRandomCrashes) {
  check_crash_histories({"raft", 3, 60'000, 120}, 40);
}

// SQLite checkpoints after 4 MB, and then overwrites the write-ahead log from its start.
TEST(PowerLossTest, RaftStoreKeepsItsStateAcrossCheckpoints) {
  check_crash_histories({"raft", 12, 3'000'000, 10'000}, 1);
}

TEST(PowerLossTest, JournalKeepsItsStateThroughRandomCrashes) {
  check_crash_histories({"journal", 3, 5000, 24}, 40);
}

}  // namespace
}  // namespace ras::sim
