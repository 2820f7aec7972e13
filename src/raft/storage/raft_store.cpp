#include "raft/storage/raft_store.hpp"

#include <sodium.h>

#include <algorithm>
#include <array>

#include "base/errors.hpp"
#include "base/files.hpp"
#include "raft/storage/database.hpp"

namespace ras {
namespace {

// Exclusive locking keeps the write-ahead log's index in memory instead of a mapped file, where
// a full disk would raise SIGBUS. It also keeps a second controller out of the directory.
constexpr const char* connection_settings = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA synchronous = FULL;
  PRAGMA secure_delete = OFF;
  PRAGMA journal_size_limit = 16777216;)";

/// Element n converts format version n to the next.
constexpr std::array migrations = {
    R"(CREATE TABLE records (kind INTEGER, log_index INTEGER, term INTEGER, data BLOB,
                             checksum BLOB, PRIMARY KEY (kind, log_index));
       PRAGMA user_version = 1;)",
    R"(ALTER TABLE records ADD COLUMN exclusion INTEGER DEFAULT 0;
       PRAGMA user_version = 2;)"};
constexpr std::uint64_t format_version = migrations.size();

std::uint64_t encode_exclusion(raft::Exclusion exclusion) {
  return static_cast<std::uint64_t>(exclusion.phase) << 8U | exclusion.peer;
}

raft::Exclusion decode_exclusion(std::uint64_t value) {
  return {static_cast<raft::Exclusion::Phase>(value >> 8U), static_cast<std::uint8_t>(value)};
}

/// The hard state has log_index 0, and its data is the vote: no byte or one.
enum class RecordKind : std::uint8_t { hard_state, snapshot, entry };

using Checksum = std::array<std::uint8_t, crypto_generichash_BYTES_MIN>;

/// SQLite checksums its write-ahead log, but not the pages of the database.
Checksum compute_checksum(std::uint64_t kind, raft::LogPosition position, ByteView data) {
  std::string header = fmt::format("{} {} {} ", kind, position.term, position.index);
  if (position.exclusion != raft::Exclusion{}) {
    header.insert(0, fmt::format("{}:", encode_exclusion(position.exclusion)));
  }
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
  Statement(database, "INSERT OR REPLACE INTO records VALUES (?, ?, ?, ?, ?, ?)")
      .bind_integer(kind_value)
      .bind_integer(position.index)
      .bind_integer(position.term)
      .bind_blob(data)
      .bind_blob(checksum)
      .bind_integer(encode_exclusion(position.exclusion))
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
std::uint64_t read_header_field(Database& database, const std::string& name) {
  Statement statement(database, ("PRAGMA " + name).c_str());
  statement.fetch_row();
  return statement.get_integer(0);
}

raft::StoredState read_records(Database& database, std::uint64_t version) {
  raft::StoredState state;
  raft::LogIndex last_index = 0;
  Statement rows(database, "SELECT * FROM records ORDER BY 1, 2");
  while (rows.fetch_row()) {
    const std::uint64_t kind = rows.get_integer(0);
    const raft::LogPosition position{rows.get_integer(2), rows.get_integer(1),
                                     decode_exclusion(version > 1 ? rows.get_integer(5) : 0)};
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

  /// Moves the database and its write-ahead log, unchanged, to a name that is not in use.
  std::string set_database_aside() {
    if (database) {
      database->disable_checkpoint_on_close();
      database.reset();
    }
    std::string target = path.string() + ".damaged";
    for (int number = 2;
         std::filesystem::exists(target) || std::filesystem::exists(target + "-wal"); ++number) {
      target = fmt::format("{}.damaged.{}", path.string(), number);
    }
    if (const std::string log_path = path.string() + "-wal"; std::filesystem::exists(log_path)) {
      std::filesystem::rename(log_path, target + "-wal");
    }
    std::filesystem::rename(path, target);
    return target;
  }

  std::filesystem::path path;
  std::uint32_t deployment_id = 0;
  std::optional<Database> database;
  std::string damage_description;
};

RaftStore::RaftStore(const std::filesystem::path& directory, std::uint32_t deployment_id)
    : state_(std::make_unique<State>(State{directory / "raft.sqlite", deployment_id})) {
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
  try {
    state_->sync_write_ahead_log();
    state_->open_database();
    const std::uint64_t version = read_header_field(*state_->database, "user_version");
    if (version > format_version) {
      throw InputError("{}: format version is {}, but this program reads version {}", path, version,
                       format_version);
    }
    const std::uint64_t deployment_id = read_header_field(*state_->database, "application_id");
    if (version > 1 && deployment_id != state_->deployment_id) {
      throw InputError("{}: the log is from deployment_id {}, but this controller has {}", path,
                       deployment_id, state_->deployment_id);
    }
    return version == 0 ? raft::StoredState{} : read_records(*state_->database, version);
  } catch (const CorruptDatabaseError& error) {
    state_->damage_description =
        fmt::format("{}: {}; moved to {}", path, error.what(), state_->set_database_aside());
    return {};
  } catch (const InputError&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", path, error.what()));
  }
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
    for (auto version = read_header_field(database, "user_version"); version < format_version;
         ++version) {
      database.execute(migrations.at(version));
      database.execute(fmt::format("PRAGMA application_id = {}", state_->deployment_id).c_str());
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
