#pragma once

#include "field/confirmation_queue.hpp"
#include "field/detector/default_stamper.hpp"
#include "field/field_actions.hpp"
#include "field/file_state.hpp"

namespace ras {

/// Keeps a detector's unacknowledged reports, and its state of the local default, across restarts.
/// Each report is written after it was sent.
class ReportJournal {
 public:
  /// The arguments must outlive this.
  ReportJournal(ConfirmationQueue& confirmations, DefaultStamper& default_stamper)
      : confirmations_(confirmations), default_stamper_(default_stamper) {}

  /// Queues the stored reports again. Returns false, and schedules a rewrite, if the file is
  /// damaged.
  bool load_file(ByteView stored, TimePoint now);
  /// Appends a write if the queue has changed, and the write is due.
  void handle_timer(TimePoint now, std::vector<FileWrite>& writes);
  /// Appends a write if the file differs from the queue.
  void handle_stop(std::vector<FileWrite>& writes) const;
  /// Schedules a write if the queue or the default's state has changed.
  void review_queue(TimePoint now);
  FileState& get_file_state() { return file_; }
  const FileState& get_file_state() const { return file_; }

 private:
  FileWrite make_write() const;

  ConfirmationQueue& confirmations_;
  DefaultStamper& default_stamper_;
  std::uint64_t written_revision_ = 0;
  FileState file_;
};

}  // namespace ras
