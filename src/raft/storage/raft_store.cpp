#include "raft/storage/raft_store.hpp"

#include <fcntl.h>
#include <sodium.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/errors.hpp"
#include "base/files.hpp"
#include "raft/storage/file_checks.hpp"
#include "raft/storage/store_records.hpp"

namespace ras {
namespace {

namespace fs = std::filesystem;

// Exclusive locking keeps the write-ahead log's index in memory instead of a mapped file, where
// a full disk would raise SIGBUS.
constexpr const char* connection_settings = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA synchronous = FULL;
  PRAGMA secure_delete = OFF;
  PRAGMA journal_size_limit = 16777216;)";

/// Absent for a file that does not exist.
using FileId = std::optional<std::pair<dev_t, ino_t>>;

FileId read_file_id(const fs::path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 ? FileId({status.st_dev, status.st_ino}) : std::nullopt;
}

raft::WriteRequest make_complete_write(raft::StoredState state) {
  const raft::LogIndex first_index = state.snapshot ? state.snapshot->position.index + 1 : 1;
  return {std::move(state.hard_state), std::move(state.snapshot), first_index,
          std::move(state.entries), state.commit_index};
}

}  // namespace

struct RaftStore::State {
  void lock_directory() {
    const fs::path directory = path.parent_path();
    if (directory_id && directory_id == read_file_id(directory)) {
      return;
    }
    directory_lock = FileDescriptor(
        check_system_call(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC),
                          "open " + directory.string()));
    if (::flock(directory_lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
      throw std::runtime_error("another controller uses this data directory");
    }
    directory_id = read_file_id(directory);
  }

  void open_database() {
    database.emplace(path);
    database_id = read_file_id(path);
    database->execute(connection_settings);
  }

  /// Closes the database without changing a file.
  void abandon_database() {
    if (database) {
      database->disable_checkpoint_on_close();
      database.reset();
    }
    needs_rewrite = true;
  }

  /// Moves the database and its write-ahead log, unchanged, to a name that is not in use.
  std::string set_database_aside(std::string_view suffix) {
    abandon_database();
    std::string target = fmt::format("{}.{}", path.string(), suffix);
    for (int number = 2; fs::exists(target) || fs::exists(target + "-wal"); ++number) {
      target = fmt::format("{}.{}.{}", path.string(), suffix, number);
    }
    if (fs::exists(log_path)) {
      fs::rename(log_path, target + "-wal");
    }
    if (fs::exists(path)) {
      fs::rename(path, target);
    }
    database_id.reset();
    log_id.reset();
    return target;
  }

  /// SQLite would go on writing through its descriptors to files that no restart finds.
  void check_file_ids() const {
    if ((database_id && database_id != read_file_id(path)) ||
        (log_id && log_id != read_file_id(log_path))) {
      throw CorruptDatabaseError("the database or its write-ahead log was deleted or replaced");
    }
  }

  void read_content() {
    // SQLite recovers a transaction that a killed process wrote but did not sync, and does not
    // sync it either.
    if (fs::exists(log_path)) {
      sync_path(log_path);
      sync_path(path.parent_path());
    }
    if (has_invalid_header_version(path)) {
      throw CorruptDatabaseError("the header has an unknown write version or schema format");
    }
    const bool is_log_damaged = has_damaged_transaction(log_path);
    open_database();
    content = read_stored_state(*database, deployment_id);
    log_id = read_file_id(log_path);
    if (is_log_damaged) {
      throw CorruptDatabaseError("wrong checksum in a committed part of the write-ahead log");
    }
  }

  void write_content(const raft::WriteRequest& request) {
    // A retry finds needs_rewrite set.
    if ((request.keeps_copy || request.invalid_entry_index) && !needs_rewrite) {
      set_database_aside(request.invalid_entry_index ? "damaged" : "conflicting");
    }
    if (!database) {
      create_directories_durably(path.parent_path());
      lock_directory();
      if (is_damaged) {
        set_database_aside("damaged");
        is_damaged = false;
      }
      check_file_ids();
      open_database();
    }
    if (needs_rewrite) {
      raft::StoredState updated = content;
      raft::apply_write(updated, request);
      commit_write(*database, make_complete_write(std::move(updated)), deployment_id);
    } else {
      commit_write(*database, request, deployment_id);
    }
    check_file_ids();
    log_id = read_file_id(log_path);
    needs_rewrite = false;
    raft::apply_write(content, request);
  }

  fs::path path;
  std::uint32_t deployment_id = 0;
  fs::path log_path = path.string() + "-wal";
  FileDescriptor directory_lock{-1};
  FileId directory_id;
  FileId database_id;
  FileId log_id;
  std::optional<Database> database;
  /// What the files must hold. It shares its payloads with the log in memory.
  raft::StoredState content;
  /// The next write must move the files aside first.
  bool is_damaged = false;
  /// The next write must store all of content.
  bool needs_rewrite = false;
  std::string damage_description;
};

RaftStore::RaftStore(const std::filesystem::path& directory, std::uint32_t deployment_id)
    : state_(std::make_unique<State>(State{directory / file_name, deployment_id})) {
  RAS_CHECK(sodium_init() >= 0, "libsodium cannot be initialized");
}
RaftStore::RaftStore(RaftStore&&) noexcept = default;
RaftStore& RaftStore::operator=(RaftStore&&) noexcept = default;
RaftStore::~RaftStore() = default;

raft::StoredState RaftStore::load_state() {
  const std::string path = state_->path.string();
  try {
    if (fs::exists(state_->path.parent_path())) {
      state_->lock_directory();
    }
    if (fs::exists(path) && !fs::is_empty(path)) {
      state_->read_content();
    } else if (fs::exists(state_->log_path) && !fs::is_empty(state_->log_path)) {
      // SQLite would delete it.
      throw CorruptDatabaseError("the write-ahead log has no database");
    }
    return state_->content;
  } catch (const CorruptDatabaseError& error) {
    state_->damage_description = fmt::format("{}: {}; moved to {}", path, error.what(),
                                             state_->set_database_aside("damaged"));
  } catch (const InputError& error) {
    throw InputError("{}: {}", path, error.what());
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", path, error.what()));
  }
  // The transactions before a damaged one are an earlier state, which is better than none.
  if (state_->content.hard_state.term != 0) {
    try {
      write_durably(make_complete_write(state_->content));
    } catch (const std::runtime_error& error) {
      state_->damage_description += fmt::format("; {}", error.what());
      state_->content = {};
      state_->is_damaged = true;
    }
  }
  return state_->content;
}

const std::string& RaftStore::get_damage_description() const {
  return state_->damage_description;
}

void RaftStore::write_durably(const raft::WriteRequest& request) {
  try {
    state_->write_content(request);
  } catch (const CorruptDatabaseError& error) {
    state_->abandon_database();
    state_->is_damaged = true;
    throw std::runtime_error(
        fmt::format("{}: {}; the next write replaces it", state_->path.string(), error.what()));
  } catch (const std::runtime_error& error) {
    // Closing rolls the transaction back, and the retry starts from what the disk really holds.
    state_->database.reset();
    state_->log_id.reset();
    throw std::runtime_error(fmt::format("{}: {}", state_->path.string(), error.what()));
  }
}

std::string RaftStore::set_log_aside(const char* suffix) {
  const Bytes host_state = load_state().hard_state.host_state;
  state_->content = {};
  std::string path = state_->set_database_aside(suffix);
  if (!host_state.empty()) {
    write_durably({{.host_state = host_state}});
  }
  return path;
}

}  // namespace ras
