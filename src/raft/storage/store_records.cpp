#include "raft/storage/store_records.hpp"

#include <sodium.h>

#include <algorithm>
#include <array>

#include "base/codec.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
#include "scheme/protocol/format_level.hpp"

namespace ras {
namespace {

/// Element n converts format version n to the next.
constexpr std::array migrations = {
    R"(CREATE TABLE records (kind INTEGER, log_index INTEGER, term INTEGER, data BLOB,
                             checksum BLOB, PRIMARY KEY (kind, log_index));
       PRAGMA user_version = 1;)",
    R"(ALTER TABLE records ADD COLUMN exclusion INTEGER DEFAULT 0;
       PRAGMA user_version = 2;)"};
/// Each of the host's format levels adds 1 to the last schema's version, so that a release which
/// does not read that level refuses the store before it changes anything.
constexpr std::uint64_t schema_version = migrations.size();
constexpr std::uint64_t format_version = schema_version + to_number(newest_format_level);
/// Versions up to this one are reserved for later releases. A higher one is a damaged header.
constexpr std::uint64_t max_format_version = 31;
static_assert(format_version <= max_format_version);

std::uint64_t encode_exclusion(raft::Exclusion exclusion) {
  return static_cast<std::uint64_t>(exclusion.phase) << 8U | exclusion.peer;
}

raft::Exclusion decode_exclusion(std::uint64_t value) {
  return {static_cast<raft::Exclusion::Phase>(value >> 8U), static_cast<std::uint8_t>(value)};
}

/// The hard state has log_index 0. Its data is one byte for the vote, and a NodeStateRecord.
/// Earlier releases stored only the vote, or no byte.
enum class RecordKind : std::uint8_t { hard_state, snapshot, entry };
constexpr std::uint8_t no_vote = 0xFF;

struct NodeStateRecord {
  raft::HistoryId history_id = raft::unknown_history_id;
  Bytes host_state;
  raft::LogIndex commit_index = 0;

  RAS_FIELDS(history_id, host_state, commit_index)
};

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

/// Covers the pages that only a write would use.
void check_structure(Database& database, std::uint64_t version) {
  Statement check(database, "PRAGMA integrity_check(1)");
  if (check.fetch_row() && as_text(check.get_blob(0)) != "ok") {
    throw CorruptDatabaseError(std::string(as_text(check.get_blob(0))));
  }
  if (version == 0 && Statement(database, "SELECT 1 FROM sqlite_schema").fetch_row()) {
    throw CorruptDatabaseError("format version is 0, but the database has a table");
  }
  if (version == 1 &&
      Statement(database, "SELECT 1 FROM pragma_table_info('records') WHERE name = 'exclusion'")
          .fetch_row()) {
    throw CorruptDatabaseError("format version is 1, but the table has the column exclusion");
  }
}

void read_hard_state(raft::Term term, ByteView data, raft::StoredState& state) {
  state.hard_state.term = term;
  if (!data.empty() && data[0] != no_vote) {
    state.hard_state.voted_for = data[0];
  }
  auto record = data.size() > 1 ? decode<NodeStateRecord>(data.subspan(1)) : NodeStateRecord{};
  if (!record) {
    throw CorruptDatabaseError("the hard_state record is malformed");
  }
  state.hard_state.history_id = record->history_id;
  state.hard_state.host_state = std::move(record->host_state);
  state.commit_index = record->commit_index;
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
      read_hard_state(position.term, data, state);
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
  const raft::HardState& state = request.hard_state;
  Bytes data{static_cast<std::uint8_t>(state.voted_for.value_or(no_vote))};
  append_encoded(data, NodeStateRecord{state.history_id, state.host_state, request.commit_index});
  insert_record(database, RecordKind::hard_state, {state.term, 0}, data);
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

raft::StoredState read_stored_state(Database& database, std::uint32_t deployment_id) {
  const std::uint64_t version = read_header_field(database, "user_version");
  if (version > max_format_version) {
    throw CorruptDatabaseError(fmt::format("format version is {}, which no release uses", version));
  }
  if (version > format_version) {
    throw InputError(
        "format version is {}, but this program reads version {}; an upgrade to a later release "
        "has finished, and cannot be rolled back",
        version, format_version);
  }
  const std::uint64_t stored_id = read_header_field(database, "application_id");
  if (version > 1 && stored_id != deployment_id) {
    throw InputError("the log is from deployment_id {}, but this controller has {}", stored_id,
                     deployment_id);
  }
  check_structure(database, version);
  raft::StoredState state = version == 0 ? raft::StoredState{} : read_records(database, version);
  state.hard_state.format_level = std::max(version, schema_version) - schema_version;
  if (version == 1) {
    state.hard_state.history_id = raft::released_history_id;
  }
  return state;
}

void commit_write(Database& database, const raft::WriteRequest& request,
                  std::uint32_t deployment_id) {
  database.execute("PRAGMA journal_mode = WAL; BEGIN IMMEDIATE");
  auto version = read_header_field(database, "user_version");
  for (; version < schema_version; ++version) {
    database.execute(migrations.at(version));
    database.execute(fmt::format("PRAGMA application_id = {}", deployment_id).c_str());
  }
  if (const auto raised = schema_version + request.hard_state.format_level; raised > version) {
    database.execute(fmt::format("PRAGMA user_version = {}", raised).c_str());
  }
  write_records(database, request);
  database.execute("COMMIT");
}

}  // namespace ras
