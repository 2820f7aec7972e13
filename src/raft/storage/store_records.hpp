#pragma once

// The content of a RaftStore's database.

#include "raft/storage/database.hpp"
#include "raft/types.hpp"

namespace ras {

/// Throws CorruptDatabaseError for any damage, and InputError for an unknown format version or
/// another deployment_id.
raft::StoredState read_stored_state(Database& database, std::uint32_t deployment_id);

/// One transaction, which also migrates an earlier format.
void commit_write(Database& database, const raft::WriteRequest& request,
                  std::uint32_t deployment_id);

}  // namespace ras
