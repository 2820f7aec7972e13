#include <gtest/gtest.h>
#include <poll.h>
#include <sqlite3.h>

#include "common/files.hpp"
#include "sim/shim/fault_control.hpp"
#include "transport/udp_socket.hpp"

namespace ras::sim {
namespace {

namespace fs = std::filesystem;

/// A death test in the "threadsafe" style executes this program again and runs the test from its
/// start. The environment gives that process the shim, and tells it to skip the runner's part.
class ShimTest : public testing::Test {
 protected:
  ShimTest() {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    if (const char* const inherited = std::getenv(data_directory_variable)) {
      data_ = inherited;
      return;
    }
    std::string pattern = fs::temp_directory_path() / "ras-shim-XXXXXX";
    root_ = mkdtemp(pattern.data());
    data_ = root_ / "data";
    control_.emplace(root_ / "faults", data_);
    for (const std::string& entry : control_->get_environment()) {
      variables_.push_back(entry.substr(0, entry.find('=')));
      setenv(variables_.back().c_str(), entry.substr(entry.find('=') + 1).c_str(), 1);
    }
  }

  ~ShimTest() override {
    for (const std::string& variable : variables_) {
      unsetenv(variable.c_str());
    }
    fs::remove_all(root_);
  }

  /// Runs prepare here, then node under the shim, which exits with no clean-up.
  void run_node(const std::function<void()>& prepare, const std::function<bool()>& node) {
    if (control_) {
      prepare();
    }
    EXPECT_EXIT(std::_Exit(node() ? 0 : 1), testing::ExitedWithCode(0), "");
  }

  void write_text(const std::string& name, std::string_view text) const {
    write_file_durably(data_ / name, as_byte_view(text));
  }

  int open_file(const std::string& name, int flags) const {
    return check_system_call(open((data_ / name).c_str(), flags, 0600), "open " + name);
  }

  sqlite3* open_database() const {
    sqlite3* database = nullptr;
    sqlite3_open((data_ / "store.db").c_str(), &database);
    return database;
  }

  fs::path root_;
  fs::path data_;
  std::optional<FaultControl> control_;
  std::vector<std::string> variables_;
};

TEST_F(ShimTest, PowerLossKeepsSyncedContentOnly) {
  run_node([&] { write_text("truncated", "original"); },
           [&] {
             const int file = open_file("log", O_WRONLY | O_CREAT);
             write_text("durable", "kept");
             return write(file, "synced", 6) == 6 && fsync(file) == 0 &&
                    write(file, " appended", 9) == 9 && pwrite(file, "XX", 2, 1) == 2 &&
                    write(open_file("truncated", O_WRONLY | O_TRUNC), "new", 3) == 3;
           });
  EXPECT_EQ(read_file(data_ / "log"), "sXXced appended");
  control_->discard_unsynced_writes();
  EXPECT_EQ(read_file(data_ / "log"), "synced");
  EXPECT_EQ(read_file(data_ / "durable"), "kept");
  EXPECT_EQ(read_file(data_ / "truncated"), "original");
}

TEST_F(ShimTest, PowerLossUndoesNamesWhoseDirectoryWasNotSynced) {
  run_node(
      [&] {
        write_text("replaced", "old");
        write_text("removed", "old");
      },
      [&] {
        const int file = open_file("temporary", O_WRONLY | O_CREAT);
        const bool is_written = write(file, "new", 3) == 3 && fsync(file) == 0;
        fs::rename(data_ / "temporary", data_ / "replaced");
        return is_written && fs::remove(data_ / "removed") &&
               open_file("created", O_WRONLY | O_CREAT) >= 0;
      });
  control_->discard_unsynced_writes();
  EXPECT_EQ(read_file(data_ / "replaced"), "old");
  EXPECT_EQ(read_file(data_ / "removed"), "old");
  EXPECT_EQ(std::distance(fs::directory_iterator(data_), {}), 2);
}

TEST_F(ShimTest, PowerLossKeepsOnlySynchronousSqliteCommits) {
  run_node([] {},
           [&] {
             return sqlite3_exec(open_database(), R"(
               PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL;
               PRAGMA synchronous = FULL; CREATE TABLE t (n); INSERT INTO t VALUES (1);
               PRAGMA synchronous = OFF; INSERT INTO t VALUES (2);)",
                                 nullptr, nullptr, nullptr) == SQLITE_OK;
           });
  control_->discard_unsynced_writes();
  std::string rows;
  sqlite3* const database = open_database();
  const auto append_row = [](void* text, int, char** values, char**) {
    *static_cast<std::string*>(text) += values[0];
    return 0;
  };
  sqlite3_exec(database, "SELECT n FROM t", append_row, &rows, nullptr);
  sqlite3_close(database);
  EXPECT_EQ(rows, "1");
}

TEST_F(ShimTest, AFullDiskFailsWritesInTheDataDirectoryOnly) {
  run_node([&] { control_->set_disk_full(true); },
           [&] {
             return write(open_file("../outside", O_WRONLY | O_CREAT), "x", 1) == 1 &&
                    write(open_file("inside", O_WRONLY | O_CREAT), "x", 1) < 0 && errno == ENOSPC;
           });
}

TEST_F(ShimTest, ASlowDiskDelaysEachSync) {
  run_node([&] { control_->set_sync_delay(100ms); },
           [&] {
             const Duration start = read_monotonic_clock();
             write_text("file", "the file and its directory are each synced");
             return read_monotonic_clock() - start >= 200ms;
           });
}

TEST_F(ShimTest, SkewShiftsTheWallClockAndReceiveTimestampsWhileRunning) {
  run_node([] {},
           [&] {
             const TimePoint true_time = read_wall_clock();
             map_fault_state(std::getenv(fault_directory_variable))->clock_offset_us = -24h / 1us;
             const UdpSocket socket({make_address(127, 0, 0, 1), 0}, {.has_timestamps = true});
             socket.send(socket.get_local_endpoint(), Bytes{1});
             pollfd readable{socket.get_descriptor(), POLLIN};
             poll(&readable, 1, -1);
             ReceiveBatch batch;
             const auto is_shifted = [&](TimePoint time) {
               return time >= true_time - 24h && time < true_time - 23h;
             };
             return is_shifted(socket.receive(batch).front().received_at) &&
                    is_shifted(read_wall_clock());
           });
}

}  // namespace
}  // namespace ras::sim
