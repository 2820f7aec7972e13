#pragma once

// Why a feeder trips at most once for an event, with no disk on the trip path.
//
// An open breaker cannot trip again, so only a reclose could allow a second operation. An event has
// expired long before any reclose. In case the node's time is wrong, the scheme also recloses only
// once the journal durably shows the event as finished.

#include "field/confirmation_queue.hpp"
#include "field/file_state.hpp"
#include "field/substation/default_history.hpp"
#include "field/substation/selection_log.hpp"
#include "scheme/protocol/table_fragments.hpp"

namespace ras {

/// What a substation needs after a restart. Tables are not in it: they are fetched again.
struct JournalContent {
  /// Those of the table.
  OperationCounts covered_counts;
  std::vector<ConfirmationQueue::Item> unacknowledged;
  /// The newest that the substation has held.
  TableId table;
  /// The summed loss of the local default, while no table can supply it; otherwise 0.
  std::int64_t default_loss_kw = 0;
  DefaultHistory default_history;
  std::vector<OpeningTracker::State> openings;
  OutputSwitch output_switch;
  /// The feeder of each is the unit's index.
  std::vector<OpeningTracker::State> unit_openings;
  /// Apart from unacknowledged, where release 0.3 would take each for a feeder's opening.
  std::vector<ConfirmationQueue::Item> unacknowledged_unit_openings;
  /// See ExemptionReporter::get_dropped.
  std::vector<HeldExemptions> dropped_exemptions;

  RAS_FIELDS(covered_counts, unacknowledged, removed_field, table, default_loss_kw, default_history,
             openings, output_switch, unit_openings, unacknowledged_unit_openings,
             dropped_exemptions)
};

Bytes encode_journal(const JournalContent& content);
/// Returns nullopt if the format version is unknown or the checksum is wrong.
std::optional<JournalContent> decode_journal(ByteView bytes);

/// Keeps the finished events, the unacknowledged trips and statements, and the causes of openings
/// across restarts.
class Journal {
 public:
  /// confirmations must outlive this.
  explicit Journal(ConfirmationQueue& confirmations) : confirmations_(confirmations) {}

  /// Queues the stored trips again. Returns false, and schedules a rewrite, if the file is damaged.
  bool load_file(ByteView stored, TimePoint now);
  void set_newest_table(const TableId& table, const TableHeader& header);
  Version get_newest_version() const { return newest_table_.version; }
  /// Whether the newest table counts the event, and the event had expired by
  /// that table's snapshot. Both are required, so that neither a wrong
  /// sequence nor a wrong time can disarm a contingency.
  bool is_finished(const EventRecord& event) const;
  /// Whether the events before the close order would still be finished after a restart.
  bool is_durable(const BreakerOrder& order) const;

  /// Those of the loaded file, in ascending order of feeder.
  std::span<const OpeningTracker::State> get_stored_openings() const { return stored_openings_; }
  std::span<const OpeningTracker::State> get_stored_unit_openings() const {
    return stored_unit_openings_;
  }

  std::int64_t get_default_loss_kw() const { return default_loss_kw_; }
  const DefaultHistory& get_default_history() const { return default_history_; }
  /// Schedules a write if loss_kw or the interval has changed. While a live table includes all
  /// losses, the measurements move both all the time, so only an interval that has moved far is
  /// stored.
  void set_default_loss(std::int64_t loss_kw, const DefaultHistory& history, bool has_table,
                        TimePoint now);

  const std::vector<HeldExemptions>& get_dropped_exemptions() const { return dropped_exemptions_; }
  /// Both schedule a write at once.
  void set_dropped_exemptions(std::vector<HeldExemptions> exemptions);
  void set_output_switch(const OutputSwitch& position, TimePoint now);
  const OutputSwitch& get_durable_switch() const { return durable_switch_; }

  /// A statement that is still unacknowledged at write_at is written then, whatever the node's
  /// slot.
  void mark_new_statement(TimePoint write_at);
  TimePoint get_deadline() const { return std::min(file_.get_deadline(), statement_due_at_); }

  Bytes encode_content(const BreakerBank& breakers, const UnitBank& units,
                       const SelectionLog& selections) const;
  /// Returns whether the caller must write encode_content now.
  bool start_write(TimePoint now);
  void finish_write(bool is_durable, TimePoint now);
  FileState& get_file_state() { return file_; }
  const FileState& get_file_state() const { return file_; }

 private:
  ConfirmationQueue& confirmations_;
  OperationCounts covered_counts_;
  TableId newest_table_;
  TableId written_table_;
  TableId durable_table_;
  OutputSwitch output_switch_;
  OutputSwitch written_switch_;
  OutputSwitch durable_switch_;
  std::int64_t default_loss_kw_ = 0;
  DefaultHistory default_history_;
  std::vector<OpeningTracker::State> stored_openings_;
  std::vector<OpeningTracker::State> stored_unit_openings_;
  std::vector<HeldExemptions> dropped_exemptions_;
  TimePoint statement_due_at_ = no_deadline;
  FileState file_;
};

}  // namespace ras
