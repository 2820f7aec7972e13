#pragma once

#include "controller/alarms/field_monitor.hpp"

namespace ras {

/// Derives from the detectors' heartbeats until when each committed version can be named. Every
/// controller runs it, so that a new leader knows what has been retired.
class RetirementTracker {
 public:
  using Context = ContextOf<uses::State, uses::Consensus>;

  RetirementTracker(const Context& context, const FieldMonitor& field_monitor)
      : context_(context), field_monitor_(field_monitor) {}

  void advance(TimePoint now);
  /// Sets Lease::versions, Lease::settled_table and Lease::settled_at. Returns false if a detector
  /// can name a version that the list lacks.
  bool list_versions(TimePoint now, Lease& lease) const;
  /// The committed versions that are within their life at the time, newest first.
  std::vector<const TableImage*> list_live_tables(TimePoint time) const;

 private:
  /// From when no detector names a version before id, once that table is active.
  std::optional<TimePoint> find_unanimous_time(const TableId& id, TimePoint now) const;

  Context context_;
  const FieldMonitor& field_monitor_;
  /// The results of find_unanimous_time. They stay true, whatever is heard later.
  std::map<TableId, TimePoint> unanimous_since_;
  /// The latest table that a detector has held and the log lacks, as after a restore from a backup.
  TableId unknown_table_;
};

}  // namespace ras
