#pragma once

#include "field/confirmation_queue.hpp"
#include "field/substation/unit_bank.hpp"

namespace ras {

/// Collects what the substation selects for each event, and states it once the event has expired.
///
/// An empty selection is stated only if the report does not show which version was used: if the
/// report was held, or another version was chosen.
class SelectionLog {
 public:
  /// breakers and units must outlive this.
  SelectionLog(const BreakerBank& breakers, const UnitBank& units,
               std::size_t reserved_event_count);

  void set_default_table(const TableId& table) { default_table_ = table; }
  /// Call before the feeders are commanded. It allocates only beyond reserved_event_count.
  void record_selection(const EventRecord& report, Version version,
                        std::span<const FeederId> feeders, TimePoint now);
  /// The same for units.
  void record_units(const EventRecord& report, Version version, const UnitSet& units,
                    TimePoint now);
  /// The event's selection on the version was made during its hold.
  void mark_provisional(const EventRecord& report, Version version);
  /// Gives such a selection, if the event has one, the report and the version. It is then final.
  void move_provisional_selection(const EventRecord& report, Version version);
  /// Whether a selection has gained a target or has become final since the last call.
  bool take_change() { return std::exchange(has_changed_, false); }
  /// The selections with a target that are not due yet, as the journal stores them.
  std::vector<Selection> list_pending_statements() const;
  /// Moves the selections that are due to confirmations. Returns whether there were any.
  bool queue_statements(ConfirmationQueue& confirmations, TimePoint now);
  TimePoint get_deadline() const { return deadline_; }
  /// Call after the node's time has stepped.
  void shift_times(Duration step);

 private:
  struct Entry {
    Selection selection;
    /// no_deadline for an entry that is free. It keeps the capacity of its lists.
    TimePoint due_at = no_deadline;
    bool is_provisional = false;
  };

  Selection& find_or_add_selection(const EventRecord& report, Version version, TimePoint now);

  const BreakerBank& breakers_;
  const UnitBank& units_;
  TableId default_table_;
  std::vector<Entry> entries_;
  /// The earliest Entry::due_at.
  TimePoint deadline_ = no_deadline;
  bool has_changed_ = false;
};

}  // namespace ras
