#include "raft/storage/raft_store.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <future>
#include <random>

#include "base/errors.hpp"
#include "base/files.hpp"
#include "raft/storage/database.hpp"
#include "raft/storage/store_writer.hpp"

namespace ras {
namespace {

namespace fs = std::filesystem;

/// A comparable form of a stored state.
auto flatten_state(const raft::StoredState& state) {
  std::vector<std::tuple<raft::Term, raft::LogIndex, Bytes>> records;
  if (state.snapshot) {
    records.emplace_back(state.snapshot->position.term, state.snapshot->position.index,
                         *state.snapshot->data);
  }
  for (const raft::Entry& entry : state.entries) {
    records.emplace_back(entry.position.term, entry.position.index, *entry.payload);
  }
  return std::tuple(state.hard_state.term, state.hard_state.voted_for, state.entries.size(),
                    records);
}

raft::WriteRequest make_append(raft::LogIndex index, std::size_t size) {
  return {{1, 2}, std::nullopt, index, {{{1, index}, raft::share_bytes(Bytes(size, 0xAB))}}};
}

class RaftStoreTest : public testing::Test {
 protected:
  ~RaftStoreTest() override { fs::remove_all(root_); }

  /// What a restart would find if the process died now.
  fs::path copy_directory() const {
    fs::remove_all(root_ / "copy");
    fs::copy(directory_, root_ / "copy");
    return root_ / "copy";
  }

  const fs::path root_ = fs::path(testing::TempDir()) / fmt::format("raft_store_{}", getpid());
  const fs::path directory_ = root_ / "data";
  const fs::path database_path_ = directory_ / "raft.sqlite";
};

TEST_F(RaftStoreTest, AgreesWithTheReferenceOnRandomWrites) {
  std::mt19937 random(1);
  raft::StoredState expected;
  for (raft::Term term = 1; term <= 60; ++term) {
    RaftStore store(directory_);
    ASSERT_EQ(flatten_state(store.load_state()), flatten_state(expected));
    const raft::LogIndex base = expected.snapshot ? expected.snapshot->position.index : 0;
    raft::WriteRequest request{{term, term % 2 == 0 ? std::optional(3U) : std::nullopt}};
    request.first_index = base + 1 + random() % (expected.entries.size() + 1);
    if (random() % 4 == 0) {
      request.snapshot = {{term, base + 1 + random() % 5}, raft::share_bytes(Bytes(9000, 1))};
      request.first_index = std::max(request.first_index, request.snapshot->position.index + 1);
    }
    for (std::size_t count = random() % 6; count > 0; --count) {
      request.entries.push_back({{term, request.first_index + request.entries.size()},
                                 raft::share_bytes(Bytes(random() % 3 * 3000, 2))});
    }
    store.write_durably(request);
    raft::apply_write(expected, request);
  }
}

TEST_F(RaftStoreTest, TornWriteLeavesTheEarlierState) {
  RaftStore store(directory_);
  store.write_durably(make_append(1, 100));
  const std::uintmax_t first_size = fs::file_size(directory_ / "raft.sqlite-wal");
  store.write_durably(make_append(2, 50'000));
  const std::uintmax_t second_size = fs::file_size(directory_ / "raft.sqlite-wal");
  for (std::uintmax_t size = first_size; size < second_size; size += 4001) {
    const fs::path copy = copy_directory();
    fs::resize_file(copy / "raft.sqlite-wal", size);
    EXPECT_EQ(RaftStore(copy).load_state().entries.size(), 1) << size;
  }
  EXPECT_EQ(RaftStore(copy_directory()).load_state().entries.size(), 2);
}

TEST_F(RaftStoreTest, DamagedFileReadsAsAnEmptyDisk) {
  for (const bool is_header_damaged : {true, false}) {
    RaftStore(directory_).write_durably(make_append(1, 50'000));
    std::string content = read_file(database_path_);
    content[is_header_damaged ? 0 : content.rfind('\xAB')] ^= 1;
    std::ofstream(database_path_, std::ios::binary) << content;
    RaftStore store(directory_);
    EXPECT_TRUE(store.load_state().entries.empty());
    EXPECT_NE(store.get_damage_description(), "");
    const std::string name = is_header_damaged ? "raft.sqlite.damaged" : "raft.sqlite.damaged.2";
    EXPECT_EQ(read_file(directory_ / name), content);
  }
}

TEST_F(RaftStoreTest, KeepsTheWriteAheadLogOfADamagedFile) {
  RaftStore(directory_).write_durably(make_append(1, 50'000));
  RaftStore store(directory_);
  store.write_durably(make_append(2, 10));
  const fs::path copy = copy_directory();
  std::string content = read_file(copy / "raft.sqlite");
  content[content.rfind('\xAB')] ^= 1;
  std::ofstream(copy / "raft.sqlite", std::ios::binary) << content;
  const std::string write_ahead_log = read_file(copy / "raft.sqlite-wal");
  EXPECT_TRUE(RaftStore(copy).load_state().entries.empty());
  EXPECT_EQ(read_file(copy / "raft.sqlite.damaged"), content);
  EXPECT_EQ(read_file(copy / "raft.sqlite.damaged-wal"), write_ahead_log);
}

TEST_F(RaftStoreTest, FailedStatementStopsTheStartAndKeepsTheData) {
  RaftStore(directory_).write_durably(make_append(1, 1));
  Database(database_path_).execute("ALTER TABLE records RENAME TO renamed");
  EXPECT_THROW(RaftStore(directory_).load_state(), std::runtime_error);
  Database(database_path_).execute("ALTER TABLE renamed RENAME TO records");
  EXPECT_EQ(RaftStore(directory_).load_state().entries.size(), 1);
}

TEST_F(RaftStoreTest, AdoptsFormat1AndThenRefusesAnotherDeployment) {
  RaftStore(directory_).write_durably(make_append(1, 1));
  Database(database_path_)
      .execute("ALTER TABLE records DROP COLUMN exclusion; PRAGMA user_version = 1");
  EXPECT_EQ(RaftStore(directory_, 7).load_state().entries.size(), 1);
  const raft::Exclusion exclusion{raft::Exclusion::Phase::established, 4};
  raft::WriteRequest request = make_append(2, 1);
  request.entries[0].position.exclusion = exclusion;
  RaftStore(directory_, 7).write_durably(request);
  EXPECT_THROW(RaftStore(directory_, 8).load_state(), InputError);
  EXPECT_EQ(RaftStore(directory_, 7).load_state().entries.at(1).position.exclusion, exclusion);
}

TEST_F(RaftStoreTest, FormatLevelRaisesTheVersionThatAnEarlierReleaseChecks) {
  const auto read_version = [&] {
    Database database(database_path_);
    Statement statement(database, "PRAGMA user_version");
    statement.fetch_row();
    return statement.get_integer(0);
  };
  raft::WriteRequest request = make_append(1, 1);
  RaftStore(directory_).write_durably(request);
  EXPECT_EQ(read_version(), 2);
  request.hard_state.format_level = 1;
  RaftStore(directory_).write_durably(request);
  EXPECT_EQ(read_version(), 3);
  EXPECT_EQ(RaftStore(directory_).load_state().hard_state.format_level, 1);
}

TEST_F(RaftStoreTest, KeepsACopyOfALogWithAnInvalidEntry) {
  RaftStore(directory_).write_durably(make_append(1, 1));
  RaftStore(directory_).write_durably(make_append(2, 1));
  const std::string expected = read_file(database_path_);
  RaftStore store(directory_);
  store.load_state();
  store.write_durably({.hard_state = {1, 2}, .first_index = 2, .invalid_entry_index = 2});
  EXPECT_EQ(read_file(database_path_.string() + ".damaged"), expected);
  EXPECT_EQ(RaftStore(copy_directory()).load_state().entries.size(), 1);
}

TEST_F(RaftStoreTest, RefusesANewerFormat) {
  RaftStore(directory_).write_durably(make_append(1, 1));
  Database(database_path_).execute("PRAGMA user_version = 5");
  EXPECT_THROW(RaftStore(directory_).load_state(), InputError);
  EXPECT_TRUE(fs::exists(database_path_));
}

TEST_F(RaftStoreTest, LeavesTheLastReservedFormatUnchanged) {
  RaftStore(directory_).write_durably(make_append(1, 1));
  Database(database_path_).execute("ALTER TABLE records RENAME TO log; PRAGMA user_version = 31");
  const std::string expected = read_file(database_path_);
  EXPECT_THROW(RaftStore(directory_).load_state(), InputError);
  EXPECT_EQ(read_file(database_path_), expected);
}

TEST_F(RaftStoreTest, RefusesADirectoryThatIsInUse) {
  RaftStore store(directory_);
  store.write_durably(make_append(1, 1));
  EXPECT_THROW(RaftStore(directory_).load_state(), std::runtime_error);
}

TEST_F(RaftStoreTest, RefusesAnEmptyDirectoryThatIsInUse) {
  fs::create_directories(directory_);
  RaftStore store(directory_);
  store.load_state();
  EXPECT_THROW(RaftStore(directory_).load_state(), std::runtime_error);
}

TEST_F(RaftStoreTest, KeepsTheHistoryIdTheHostStateAndTheCommitIndex) {
  raft::WriteRequest request = make_append(1, 1);
  request.hard_state = {1, std::nullopt, 77, {4, 5}};
  request.commit_index = 1;
  RaftStore(directory_).write_durably(request);
  const raft::StoredState state = RaftStore(directory_).load_state();
  EXPECT_EQ(state.hard_state, request.hard_state);
  EXPECT_EQ(state.commit_index, 1);
}

TEST_F(RaftStoreTest, WriteToDeletedFilesFailsAndTheNextStoresEverythingAgain) {
  for (const fs::path& deleted : {directory_, database_path_, directory_ / "raft.sqlite-wal"}) {
    fs::remove_all(directory_);
    RaftStore store(directory_);
    store.write_durably(make_append(1, 100));
    fs::remove_all(deleted);
    EXPECT_THROW(store.write_durably(make_append(2, 100)), std::runtime_error) << deleted;
    store.write_durably(make_append(2, 100));
    EXPECT_EQ(RaftStore(copy_directory()).load_state().entries.size(), 2) << deleted;
  }
}

TEST_F(RaftStoreTest, FlippedBitInTheWriteAheadLogIsReportedAndTheFileIsKept) {
  RaftStore store(directory_);
  std::vector<std::size_t> sizes;
  for (raft::LogIndex index = 1; index <= 4; ++index) {
    store.write_durably(make_append(index, 5000));
    sizes.push_back(fs::file_size(directory_ / "raft.sqlite-wal"));
  }
  for (std::size_t offset = 0; offset < sizes[1]; offset += offset < 60 ? 4 : 1021) {
    const fs::path copy = copy_directory();
    std::string content = read_file(copy / "raft.sqlite-wal");
    content[offset] ^= 1;
    std::ofstream(copy / "raft.sqlite-wal", std::ios::binary) << content;
    RaftStore damaged(copy);
    EXPECT_EQ(damaged.load_state().entries.size(), offset < sizes[0] ? 0 : 1) << offset;
    ASSERT_NE(damaged.get_damage_description(), "") << offset;
    EXPECT_EQ(read_file(copy / "raft.sqlite.damaged-wal"), content) << offset;
  }
}

TEST_F(RaftStoreTest, DamageThatOnlyAWriteWouldMeetIsFoundByTheLoad) {
  // The write version, the count of free pages, and the first page of the free list.
  for (const std::size_t offset : {18, 37, 34}) {
    fs::remove_all(directory_);
    RaftStore(directory_).write_durably(make_append(1, 50'000));
    RaftStore(directory_).write_durably(make_append(1, 1));
    std::string content = read_file(database_path_);
    content[offset] ^= 4;
    std::ofstream(database_path_, std::ios::binary) << content;
    RaftStore store(directory_);
    store.load_state();
    EXPECT_NE(store.get_damage_description(), "") << offset;
    EXPECT_NO_THROW(store.write_durably(make_append(1, 50'000))) << offset;
  }
}

TEST_F(RaftStoreTest, DamagedVersionInTheHeaderIsMovedAsideWhole) {
  // SQLite's schema format number is at offsets 44 to 47, and user_version at 60 to 63.
  const std::vector<std::pair<std::size_t, char>> changes = {
      {47, 5}, {47, '\xFF'}, {60, '\x80'}, {61, 1}, {62, 1}, {63, 0}, {63, 1}, {63, 34}};
  for (const auto& [offset, value] : changes) {
    SCOPED_TRACE(fmt::format("offset {}, value {}", offset, int{value}));
    fs::remove_all(directory_);
    RaftStore(directory_).write_durably(make_append(1, 100));
    std::string content = read_file(database_path_);
    content[offset] = value;
    std::ofstream(database_path_, std::ios::binary) << content;
    RaftStore store(directory_);
    EXPECT_NO_THROW(store.load_state());
    EXPECT_NO_THROW(store.write_durably(make_append(1, 100)));
    EXPECT_NO_THROW(EXPECT_EQ(read_file(directory_ / "raft.sqlite.damaged"), content));
  }
}

TEST_F(RaftStoreTest, ConflictingLogIsMovedAsideWhole) {
  RaftStore(directory_).write_durably(make_append(1, 100));
  const std::string content = read_file(database_path_);
  EXPECT_EQ(read_file(RaftStore(directory_).set_log_aside("conflicting")), content);
  EXPECT_TRUE(RaftStore(directory_).load_state().entries.empty());
}

TEST_F(RaftStoreTest, HostStateOutlastsAConflictingLog) {
  raft::WriteRequest request = make_append(1, 1);
  request.hard_state.host_state = {4, 5};
  RaftStore(directory_).write_durably(request);
  RaftStore(directory_).set_log_aside("conflicting");
  EXPECT_EQ(RaftStore(directory_).load_state().hard_state, (raft::HardState{.host_state = {4, 5}}));
}

TEST_F(RaftStoreTest, KeepsACopyOfWhatASnapshotReplaces) {
  RaftStore store(directory_);
  store.write_durably(make_append(1, 100));
  raft::WriteRequest request = make_append(6, 1);
  request.snapshot = {{1, 5}, raft::share_bytes({1})};
  request.keeps_copy = true;
  store.write_durably(request);
  const fs::path copy = copy_directory();
  EXPECT_EQ(RaftStore(copy).load_state().entries.at(0).position.index, 6);
  fs::rename(copy / "raft.sqlite.conflicting", copy / "raft.sqlite");
  fs::rename(copy / "raft.sqlite.conflicting-wal", copy / "raft.sqlite-wal");
  EXPECT_EQ(RaftStore(copy).load_state().entries.at(0).position.index, 1);
}

TEST_F(RaftStoreTest, WriteSucceedsOnceSpaceReturns) {
  RaftStore store(directory_);
  store.write_durably(make_append(1, 100));
  rlimit original{};
  getrlimit(RLIMIT_FSIZE, &original);
  const rlimit limited{100'000, original.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &limited);
  EXPECT_THROW(store.write_durably(make_append(2, 200'000)), std::runtime_error);
  setrlimit(RLIMIT_FSIZE, &original);
  EXPECT_EQ(RaftStore(copy_directory()).load_state().entries.size(), 1);
  store.write_durably(make_append(2, 200'000));
  EXPECT_EQ(RaftStore(copy_directory()).load_state().entries.size(), 2);
}

TEST_F(RaftStoreTest, SnapshotsBoundTheFileSize) {
  RaftStore store(directory_);
  for (raft::LogIndex index = 1; index <= 200; ++index) {
    raft::WriteRequest request = make_append(index, 150'000);
    if (index % 10 == 0) {
      request.snapshot = {{1, index - 1}, raft::share_bytes(Bytes(150'000))};
    }
    store.write_durably(request);
  }
  EXPECT_LT(fs::file_size(database_path_) + fs::file_size(directory_ / "raft.sqlite-wal"),
            8'000'000);
}

TEST_F(RaftStoreTest, WriterReportsFailureAndSuccess) {
  fs::create_directories(database_path_);
  std::array<std::promise<std::optional<std::string>>, 2> results;
  std::size_t result_count = 0;
  StoreWriter writer(RaftStore(directory_), [&](std::optional<std::string> error) {
    results.at(result_count++).set_value(std::move(error));
  });
  writer.submit_write(make_append(1, 1));
  EXPECT_NE(results[0].get_future().get(), std::nullopt);
  fs::remove(database_path_);
  writer.submit_write(make_append(1, 1));
  EXPECT_EQ(results[1].get_future().get(), std::nullopt);
  EXPECT_EQ(RaftStore(copy_directory()).load_state().entries.size(), 1);
}

}  // namespace
}  // namespace ras
