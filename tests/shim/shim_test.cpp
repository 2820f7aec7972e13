#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sqlite3.h>

#include <set>

#include "base/files.hpp"
#include "net/transport/udp_socket.hpp"
#include "sim/shim/fault_control.hpp"

namespace ras::sim {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsSupersetOf;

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

  /// The distinct results of inspect, after node has run and lost power with torn writes, for
  /// each of 40 seeds.
  template <typename Inspect>
  std::set<std::string> collect_outcomes(const std::function<void()>& prepare,
                                         const std::function<bool()>& node, Inspect inspect) {
    std::set<std::string> outcomes;
    for (std::uint64_t seed = 0; seed < 40; ++seed) {
      run_node(
          [&] {
            fs::remove_all(data_);
            fs::create_directory(data_);
            prepare();
          },
          node);
      if (control_) {
        control_->apply_power_loss(seed);
        outcomes.insert(inspect());
      }
    }
    return outcomes;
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

TEST_F(ShimTest, PowerLossLosesEveryUnsyncedWrite) {
  run_node(
      [&] {
        for (const char* name : {"log", "truncated", "replaced", "removed"}) {
          write_text(name, "old");
        }
      },
      [&] {
        const int log = open_file("log", O_WRONLY | O_APPEND);
        const int temporary = open_file("temporary", O_WRONLY | O_CREAT);
        const bool is_written = write(log, " synced", 7) == 7 && fsync(log) == 0 &&
                                write(log, " lost", 5) == 5 &&
                                write(open_file("truncated", O_WRONLY | O_TRUNC), "lost", 4) == 4 &&
                                write(temporary, "lost", 4) == 4 && fsync(temporary) == 0;
        fs::rename(data_ / "temporary", data_ / "replaced");
        return is_written && fs::remove(data_ / "removed") &&
               fs::create_directory(data_ / "created");
      });
  if (control_) {
    control_->apply_power_loss(std::nullopt);
    EXPECT_EQ(read_file(data_ / "log"), "old synced");
    for (const char* name : {"truncated", "replaced", "removed"}) {
      EXPECT_EQ(read_file(data_ / name), "old") << name;
    }
    EXPECT_FALSE(fs::exists(data_ / "created"));
  }
}

TEST_F(ShimTest, TornPowerLossKeepsSyncedContentAndSomeOfTheRest) {
  const auto outcomes = collect_outcomes(
      [] {},
      [&] {
        const int file = open_file("log", O_WRONLY | O_CREAT);
        write_text("durable", "kept");
        return write(file, "synced", 6) == 6 && fsync(file) == 0 &&
               write(file, " appended", 9) == 9 && pwrite(file, "XX", 2, 1) == 2;
      },
      [&] { return read_file(data_ / "durable") + " " + read_file(data_ / "log").substr(0, 6); });
  EXPECT_THAT(outcomes, ElementsAre("kept sXXced", "kept synced"));
}

TEST_F(ShimTest, TornPowerLossCanUndoATruncation) {
  const auto outcomes =
      collect_outcomes([&] { write_text("file", "original"); },
                       [&] { return write(open_file("file", O_WRONLY | O_TRUNC), "new", 3) == 3; },
                       [&] { return read_file(data_ / "file"); });
  EXPECT_THAT(outcomes, IsSupersetOf({"", "new", "original"}));
}

TEST_F(ShimTest, TornPowerLossKeepsAllOrNoneOfTheUnsyncedNames) {
  const auto outcomes = collect_outcomes(
      [&] {
        write_text("replaced", "old");
        write_text("removed", "old");
      },
      [&] {
        const int file = open_file("temporary", O_WRONLY | O_CREAT);
        const bool is_written = write(file, "new", 3) == 3 && fsync(file) == 0;
        fs::rename(data_ / "temporary", data_ / "replaced");
        return is_written && fs::remove(data_ / "removed") &&
               fs::create_directory(data_ / "created");
      },
      [&] {
        std::string text = read_file(data_ / "replaced");
        for (const fs::path& path : std::set<fs::path>(fs::directory_iterator(data_), {})) {
          text += " " + path.filename().string();
        }
        return text;
      });
  EXPECT_THAT(outcomes, ElementsAre("new created replaced", "old removed replaced"));
}

TEST_F(ShimTest, TornPowerLossCanUndoOnlyAnAsynchronousSqliteCommit) {
  const auto read_rows = [&] {
    std::string rows;
    sqlite3* const database = open_database();
    const auto append_row = [](void* text, int, char** values, char**) {
      *static_cast<std::string*>(text) += values[0];
      return 0;
    };
    sqlite3_exec(database, "SELECT n FROM t", append_row, &rows, nullptr);
    sqlite3_close(database);
    return rows;
  };
  const auto outcomes =
      collect_outcomes([] {},
                       [&] {
                         return sqlite3_exec(open_database(), R"(
          PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL;
          PRAGMA synchronous = FULL; CREATE TABLE t (n); INSERT INTO t VALUES (1);
          PRAGMA synchronous = OFF; INSERT INTO t VALUES (2);)",
                                             nullptr, nullptr, nullptr) == SQLITE_OK;
                       },
                       read_rows);
  EXPECT_THAT(outcomes, ElementsAre("1", "12"));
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
