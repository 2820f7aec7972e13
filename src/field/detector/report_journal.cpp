#include "field/detector/report_journal.hpp"

#include "base/codec.hpp"
#include "field/detector/detector_parameters.hpp"
#include "scheme/protocol/digest.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

constexpr std::uint8_t report_journal_format_version = 1;

struct StoredReports {
  std::vector<EventRecord> unacknowledged;
  DefaultStamper::State default_state;

  RAS_FIELDS(unacknowledged, default_state)
};

std::optional<StoredReports> decode_reports(ByteView bytes) {
  const auto content = remove_checksum(report_journal_format_version, bytes);
  return content ? decode<StoredReports>(*content) : std::nullopt;
}

}  // namespace

bool ReportJournal::load_file(ByteView stored, TimePoint now) {
  const auto content = stored.empty() ? StoredReports{} : decode_reports(stored);
  if (!content) {
    file_.mark_changed(now + 1s);
    return false;
  }
  for (const EventRecord& report : content->unacknowledged) {
    confirmations_.restore_item({report}, now);
  }
  default_stamper_.restore_state(content->default_state);
  written_revision_ = confirmations_.get_revision();
  return true;
}

void ReportJournal::review_queue(TimePoint now) {
  if (confirmations_.get_revision() != written_revision_) {
    file_.mark_changed(now + DetectorParameters::report_write_delay);
  }
  // Every detector writes this at once, so it waits until the trips are over.
  if (default_stamper_.take_change()) {
    file_.mark_common_change(now + timing::trip_deadline);
  }
}

FileWrite ReportJournal::make_write() const {
  StoredReports content{.default_state = default_stamper_.get_state()};
  for (const ConfirmationQueue::Item& item : confirmations_.get_items()) {
    content.unacknowledged.push_back(*item.event);
  }
  return {StoredFile::journal, add_checksum(report_journal_format_version, encode(content))};
}

void ReportJournal::handle_timer(TimePoint now, std::vector<FileWrite>& writes) {
  review_queue(now);
  if (file_.start_write(now)) {
    written_revision_ = confirmations_.get_revision();
    writes.push_back(make_write());
  }
}

void ReportJournal::handle_stop(std::vector<FileWrite>& writes) const {
  if (confirmations_.get_revision() != written_revision_ || file_.has_failed() ||
      file_.get_deadline() != no_deadline) {
    writes.push_back(make_write());
  }
}

}  // namespace ras
