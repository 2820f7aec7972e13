#pragma once

#include <filesystem>
#include <memory>

#include "raft/types.hpp"

namespace ras {

/// A controller's hard state, log and snapshot, in one SQLite database. Not thread-safe.
class RaftStore {
 public:
  static constexpr const char* file_name = "raft.sqlite";

  /// Touches no file: the database is opened, or created, by the first read or write.
  explicit RaftStore(const std::filesystem::path& directory, std::uint32_t deployment_id = 0);
  RaftStore(RaftStore&&) noexcept;
  RaftStore& operator=(RaftStore&&) noexcept;
  ~RaftStore();

  /// Call once, before any write. It locks the directory. The result is durable. A damaged database
  /// is renamed and reads as an empty or old disk, which recovery refills from the peers. Throws
  /// InputError for an unknown format version or another deployment's log, and std::runtime_error
  /// for any other error.
  raft::StoredState load_state();
  /// Why load_state discarded the database; empty if it did not.
  const std::string& get_damage_description() const;

  /// Atomic, and durable on return. Throws std::runtime_error, for example on a full disk; a later
  /// call may succeed. If a call finds the files deleted, replaced or corrupt, the next one moves
  /// what is there aside, and stores the whole state again.
  void write_durably(const raft::WriteRequest& request);

  /// In place of load_state: renames the files, which leaves only the host state in the store.
  /// Returns the database's new path.
  std::string set_log_aside(const char* suffix);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ras
