#pragma once

#include "field/table_decoding.hpp"
#include "protocol/routing.hpp"

namespace ras {

struct AlarmChange {
  FieldAlarm alarm = FieldAlarm::degraded;
  bool is_active = false;
};

/// The files in a substation's data directory.
enum class StoredFile : std::uint8_t { journal, default_table };

/// Replace the file atomically, then call FieldNode::handle_write_result.
struct FileWrite {
  StoredFile file = StoredFile::journal;
  Bytes content;
};

/// What a detector or substation asks its shell to do, most urgent first.
struct FieldActions {
  std::vector<BreakerCommand> commands;
  /// Commands that have expired. Publish them, so that each withdraws its feeder's live command.
  std::vector<BreakerCommand> withdrawals;
  std::vector<OutgoingMessage> messages;
  std::vector<FileWrite> writes;
  /// Call decode_table on each, then FieldNode::handle_decoded_table.
  std::vector<TableDecoding> decodings;
  std::vector<AlarmChange> alarms;
  /// Set once, when the node first holds an active table.
  bool has_become_armed = false;

  void clear() {
    commands.clear();
    withdrawals.clear();
    messages.clear();
    writes.clear();
    decodings.clear();
    alarms.clear();
    has_become_armed = false;
  }
};

}  // namespace ras
