#include "field/daemon/notice_filter.hpp"

namespace ras {

NoticeFilter::Verdict NoticeFilter::screen_datagram(ByteView datagram, Duration monotonic) {
  const auto fingerprint = recent_.compute_fingerprint(datagram);
  if (recent_.contains(fingerprint, monotonic)) {
    return Verdict::dropped;
  }
  const EventNotice* const notice = peek_event_notice(datagram, buffer_);
  if (notice == nullptr || node_.drop_if_redundant(*notice, monotonic)) {
    recent_.add(fingerprint, monotonic);
    return notice == nullptr ? Verdict::due : Verdict::dropped;
  }
  // A missing record can arrive before the same bytes are repeated, or be among the deferred ones.
  if (!node_.lacks_earlier_events(*notice)) {
    recent_.add(fingerprint, monotonic);
  } else if (get_deadline() == Duration::max()) {
    return Verdict::dropped;
  }
  return deferred_.try_add(node_, *notice, monotonic, datagram.begin(), datagram.end())
             ? Verdict::deferred
             : Verdict::due;
}

bool NoticeFilter::is_still_needed(ByteView deferred_datagram, Duration monotonic) {
  const EventNotice& notice = *peek_event_notice(deferred_datagram, buffer_);
  return !node_.drop_if_redundant(notice, monotonic) && !node_.lacks_earlier_events(notice);
}

}  // namespace ras
