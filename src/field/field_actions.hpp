#pragma once

#include "field/table_decoding.hpp"
#include "field/trip_wait.hpp"
#include "scheme/protocol/routing.hpp"

namespace ras {

struct AlarmChange {
  FieldAlarm alarm = FieldAlarm::degraded;
  bool is_active = false;
};

/// The files in a field node's data directory. A detector has only a journal.
enum class StoredFile : std::uint8_t { journal, default_table };

/// Replace the file atomically, then call FieldNode::handle_write_result.
struct FileWrite {
  StoredFile file = StoredFile::journal;
  Bytes content;
};

/// What a detector or substation asks its shell to do, most urgent first.
struct FieldActions {
  std::vector<BreakerCommand> commands;
  std::vector<OutgoingMessage> messages;
  std::vector<FileWrite> writes;
  /// Call decode_table on each, then FieldNode::handle_decoded_table.
  std::vector<TableDecoding> decodings;
  std::vector<AlarmChange> alarms;
  /// The losses that a detector has reported, for its log.
  std::vector<EventId> losses;
  std::vector<TripWait> waits;
  /// Set once, when the node first holds an active table.
  bool has_become_armed = false;
  /// FieldNode::get_event_sources has changed.
  bool has_new_event_sources = false;

  void clear() {
    commands.clear();
    messages.clear();
    writes.clear();
    decodings.clear();
    alarms.clear();
    losses.clear();
    waits.clear();
    has_become_armed = false;
    has_new_event_sources = false;
  }
};

}  // namespace ras
