#include "field/substation/journal.hpp"

#include <utility>

#include "base/codec.hpp"
#include "scheme/protocol/digest.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

constexpr std::uint8_t journal_format_version = 1;

/// Whether two intervals differ by no more than the drift of the load causes.
bool is_near(const std::optional<StackInterval>& first,
             const std::optional<StackInterval>& second) {
  if (!first || !second) {
    return first == second;
  }
  const std::int64_t tolerance_kw = first->share_kw / 10;
  return first->is_capped == second->is_capped &&
         std::abs(std::int64_t{first->share_kw} - second->share_kw) <= tolerance_kw &&
         std::abs(std::int64_t{first->start_kw} - second->start_kw) <=
             tolerance_kw + first->start_kw / 50;
}

}  // namespace

Bytes encode_journal(const JournalContent& content) {
  return add_checksum(journal_format_version, encode(content));
}

std::optional<JournalContent> decode_journal(ByteView bytes) {
  const auto content = remove_checksum(journal_format_version, bytes);
  return content ? decode<JournalContent>(*content) : std::nullopt;
}

bool Journal::load_file(ByteView stored, TimePoint now) {
  if (stored.empty()) {
    return true;
  }
  auto content = decode_journal(stored);
  if (!content) {
    file_.mark_changed(now + 1s);
    return false;
  }
  covered_counts_ = content->covered_counts;
  newest_table_ = content->table;
  default_loss_kw_ = content->default_loss_kw;
  default_history_ = content->default_history;
  stored_openings_ = content->openings;
  stored_unit_openings_ = content->unit_openings;
  dropped_exemptions_ = content->dropped_exemptions;
  output_switch_ = durable_switch_ = content->output_switch;
  std::ranges::move(content->unacknowledged_unit_openings,
                    std::back_inserter(content->unacknowledged));
  for (const ConfirmationQueue::Item& item : content->unacknowledged) {
    if (item.trip || item.statement) {
      confirmations_.restore_item(item, now);
    }
  }
  return true;
}

void Journal::set_newest_table(const TableId& table, const TableHeader& header) {
  if (table.version > newest_table_.version || table.snapshot_time > newest_table_.snapshot_time) {
    newest_table_ = table;
    // A substation that the table spared would still shed for a replay on the local default.
    if (std::exchange(covered_counts_, header.covered_counts) != header.covered_counts) {
      // After the holds. A close order does not wait for the slot.
      file_.mark_common_change(header.activation_time + timing::trip_deadline);
    }
  }
}

bool Journal::is_finished(const EventRecord& event) const {
  return event.detected_at + timing::event_life <= newest_table_.snapshot_time &&
         is_covered(covered_counts_, event.id);
}

bool Journal::is_durable(const BreakerOrder& order) const {
  // Any table from after the restoration suffices. A slow disk never holds the newest one.
  return durable_table_ >= order.table ||
         (durable_table_.snapshot_time >= order.issued_at &&
          durable_table_.snapshot_time <= order.table.snapshot_time);
}

void Journal::set_default_loss(std::int64_t loss_kw, const DefaultHistory& history, bool has_table,
                               TimePoint now) {
  loss_kw = has_table ? 0 : loss_kw;
  if (loss_kw != default_loss_kw_ || history.gap_layout != default_history_.gap_layout ||
      (has_table ? !is_near(history.interval, default_history_.interval)
                 : history.interval != default_history_.interval)) {
    default_loss_kw_ = loss_kw;
    default_history_ = loss_kw == 0 ? DefaultHistory{.interval = history.interval,
                                                     .gap_layout = history.gap_layout}
                                    : history;
    file_.mark_common_change(now + timing::trip_deadline);
  }
}

void Journal::set_dropped_exemptions(std::vector<HeldExemptions> exemptions) {
  dropped_exemptions_ = std::move(exemptions);
  file_.mark_changed(TimePoint{});
}

void Journal::set_output_switch(const OutputSwitch& position, TimePoint now) {
  output_switch_ = position;
  file_.mark_changed(now);
}

Bytes Journal::encode_content(const BreakerBank& breakers, const UnitBank& units,
                              const SelectionLog& selections) const {
  JournalContent content{covered_counts_,  {},
                         newest_table_,    default_loss_kw_,
                         default_history_, breakers.list_openings(),
                         output_switch_,   units.list_openings()};
  content.dropped_exemptions = dropped_exemptions_;
  std::ranges::partition_copy(
      confirmations_.get_items(), std::back_inserter(content.unacknowledged_unit_openings),
      std::back_inserter(content.unacknowledged), &ConfirmationQueue::Item::is_unit_opening);
  for (Selection& selection : selections.list_pending_statements()) {
    content.unacknowledged.push_back({.statement = std::move(selection)});
  }
  return encode_journal(content);
}

void Journal::mark_new_statement(TimePoint write_at) {
  statement_due_at_ = std::min(statement_due_at_, write_at);
  file_.mark_common_change(write_at);
}

bool Journal::start_write(TimePoint now) {
  if (now >= statement_due_at_) {
    statement_due_at_ = no_deadline;
    if (std::ranges::any_of(confirmations_.get_items(),
                            [](const auto& item) { return item.statement.has_value(); })) {
      file_.mark_changed(now);
    }
  }
  if (!file_.start_write(now)) {
    return false;
  }
  statement_due_at_ = no_deadline;
  written_table_ = newest_table_;
  written_switch_ = output_switch_;
  return true;
}

void Journal::finish_write(bool is_durable, TimePoint now) {
  file_.finish_write(is_durable, now);
  if (is_durable) {
    durable_table_ = written_table_;
    durable_switch_ = written_switch_;
  }
}

}  // namespace ras
