#include "storage/raft_store.hpp"

#include <sodium.h>

#include <algorithm>
#include <array>

#include "common/errors.hpp"
#include "common/files.hpp"
#include "storage/database.hpp"

namespace ras {
namespace {

constexpr std::uint64_t format_version = 1;

// Exclusive locking keeps the write-ahead log's index in memory instead of a mapped file, where
// a full disk would raise SIGBUS. It also keeps a second controller out of the directory.
constexpr const char* connection_settings = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA synchronous = FULL;
  PRAGMA secure_delete = OFF;
  PRAGMA journal_size_limit = 16777216;)";

constexpr const char* schema = R"(
  CREATE TABLE records (kind INTEGER, log_index INTEGER, term INTEGER, data BLOB, checksum BLOB,
                        PRIMARY KEY (kind, log_index));
  PRAGMA user_version = 1;)";

/// The hard state has log_index 0, and its data is the vote: no byte or one.
enum class RecordKind : std::uint8_t { hard_state, snapshot, entry };

using Checksum = std::array<std::uint8_t, crypto_generichash_BYTES_MIN>;

/// SQLite checksums its write-ahead log, but not the pages of the database.
Checksum compute_checksum(std::uint64_t kind, raft::LogPosition position, ByteView data) {
  const std::string header = fmt::format("{} {} {} ", kind, position.term, position.index);
  crypto_generichash_state state;
  Checksum checksum;
  crypto_generichash_init(&state, nullptr, 0, checksum.size());
  crypto_generichash_update(&state, reinterpret_cast<const std::uint8_t*>(header.data()),
                            header.size());
  crypto_generichash_update(&state, data.data(), data.size());
  crypto_generichash_final(&state, checksum.data(), checksum.size());
  return checksum;
}

void insert_record(Database& database, RecordKind kind, raft::LogPosition position, ByteView data) {
  const auto kind_value = static_cast<std::uint64_t>(kind);
  const Checksum checksum = compute_checksum(kind_value, position, data);
  Statement(database, "INSERT OR REPLACE INTO records VALUES (?, ?, ?, ?, ?)")
      .bind_integer(kind_value)
      .bind_integer(position.index)
      .bind_integer(position.term)
      .bind_blob(data)
      .bind_blob(checksum)
      .fetch_row();
}

void delete_records(Database& database, RecordKind kind, raft::LogIndex first,
                    raft::LogIndex last = INT64_MAX) {
  Statement(database, "DELETE FROM records WHERE kind = ? AND log_index BETWEEN ? AND ?")
      .bind_integer(static_cast<std::uint64_t>(kind))
      .bind_integer(first)
      .bind_integer(last)
      .fetch_row();
}

/// 0 for a database that has never been written.
std::uint64_t read_format_version(Database& database) {
  Statement statement(database, "PRAGMA user_version");
  statement.fetch_row();
  return statement.get_integer(0);
}

raft::StoredState read_records(Database& database) {
  raft::StoredState state;
  raft::LogIndex last_index = 0;
  Statement rows(database,
                 "SELECT kind, log_index, term, data, checksum FROM records ORDER BY 1, 2");
  while (rows.fetch_row()) {
    const std::uint64_t kind = rows.get_integer(0);
    const raft::LogPosition position{rows.get_integer(2), rows.get_integer(1)};
    const ByteView data = rows.get_blob(3);
    if (!std::ranges::equal(rows.get_blob(4), compute_checksum(kind, position, data))) {
      throw CorruptDatabaseError(
          fmt::format("wrong checksum in record {} of kind {}", position.index, kind));
    }
    if (static_cast<RecordKind>(kind) == RecordKind::hard_state) {
      state.hard_state = {position.term,
                          data.empty() ? std::nullopt : std::optional<raft::PeerId>(data[0])};
    } else if (static_cast<RecordKind>(kind) == RecordKind::snapshot) {
      state.snapshot = {position, raft::share_bytes({data.begin(), data.end()})};
    } else if (position.index == last_index + 1) {
      state.entries.push_back({position, raft::share_bytes({data.begin(), data.end()})});
    } else {
      throw CorruptDatabaseError(
          fmt::format("entry {} follows index {}", position.index, last_index));
    }
    last_index = position.index;
  }
  return state;
}

void write_records(Database& database, const raft::WriteRequest& request) {
  Bytes vote;
  if (request.hard_state.voted_for) {
    vote.push_back(static_cast<std::uint8_t>(*request.hard_state.voted_for));
  }
  insert_record(database, RecordKind::hard_state, {request.hard_state.term, 0}, vote);
  delete_records(database, RecordKind::entry, request.first_index);
  if (request.snapshot) {
    delete_records(database, RecordKind::snapshot, 0);
    delete_records(database, RecordKind::entry, 0, request.snapshot->position.index);
    insert_record(database, RecordKind::snapshot, request.snapshot->position,
                  *request.snapshot->data);
  }
  for (const raft::Entry& entry : request.entries) {
    insert_record(database, RecordKind::entry, entry.position, *entry.payload);
  }
}

}  // namespace

struct RaftStore::State {
  void open_database() {
    create_directories_durably(path.parent_path());
    database.emplace(path);
    database->execute(connection_settings);
  }

  /// SQLite recovers a transaction that a killed process wrote but did not sync, and does not
  /// sync it either.
  void sync_write_ahead_log() const {
    if (const std::string log_path = path.string() + "-wal"; std::filesystem::exists(log_path)) {
      sync_path(log_path);
      sync_path(path.parent_path());
    }
  }

  /// Keeps the most recent damaged file for diagnosis.
  void discard_database() {
    database.reset();
    std::filesystem::remove(path.string() + "-wal");
    std::filesystem::rename(path, path.string() + ".damaged");
  }

  std::filesystem::path path;
  std::optional<Database> database;
  std::string damage_description;
};

RaftStore::RaftStore(const std::filesystem::path& directory)
    : state_(std::make_unique<State>(State{directory / "raft.sqlite"})) {
  RAS_CHECK(sodium_init() >= 0, "libsodium cannot be initialized");
}
RaftStore::RaftStore(RaftStore&&) noexcept = default;
RaftStore& RaftStore::operator=(RaftStore&&) noexcept = default;
RaftStore::~RaftStore() = default;

raft::StoredState RaftStore::load_state() {
  const std::string path = state_->path.string();
  if (!std::filesystem::exists(path)) {
    return {};
  }
  std::uint64_t version = 0;
  try {
    state_->sync_write_ahead_log();
    state_->open_database();
    version = read_format_version(*state_->database);
    if (version <= format_version) {
      return version == 0 ? raft::StoredState{} : read_records(*state_->database);
    }
  } catch (const CorruptDatabaseError& error) {
    state_->damage_description = fmt::format("{}: {}", path, error.what());
    state_->discard_database();
    return {};
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", path, error.what()));
  }
  throw InputError("{}: format version is {}, but this program reads version {}", path, version,
                   format_version);
}

const std::string& RaftStore::get_damage_description() const {
  return state_->damage_description;
}

void RaftStore::write_durably(const raft::WriteRequest& request) {
  try {
    if (!state_->database) {
      state_->open_database();
    }
    Database& database = *state_->database;
    database.execute("PRAGMA journal_mode = WAL; BEGIN IMMEDIATE");
    if (read_format_version(database) == 0) {
      database.execute(schema);
    }
    write_records(database, request);
    database.execute("COMMIT");
  } catch (const std::runtime_error& error) {
    // Closing rolls the transaction back, and the retry starts from what the disk really holds.
    state_->database.reset();
    throw std::runtime_error(fmt::format("{}: {}", state_->path.string(), error.what()));
  }
}

}  // namespace ras
