#pragma once

#include "field/daemon/recent_datagrams.hpp"
#include "field/deferred_notices.hpp"

namespace ras {

/// Decides, with no signature check, which datagrams of notices a daemon opens, and when. A node
/// receives about 35 for each loss of a line, and needs two.
class NoticeFilter {
 public:
  enum class Verdict : std::uint8_t { dropped, deferred, due };

  /// Each notice is decoded into buffer. Both must outlive the filter.
  NoticeFilter(FieldNode& node, Message& buffer) : node_(node), buffer_(buffer) {}

  /// If the datagram is due, handle the deferred ones first.
  Verdict screen_datagram(ByteView datagram, Duration monotonic);
  /// Duration::max() if nothing is deferred.
  Duration get_deadline() const { return deferred_.get_deadline(); }
  /// In order of arrival. Open each in turn if is_still_needed.
  std::vector<Bytes> take_deferred_datagrams() { return deferred_.take_inputs(); }
  bool is_still_needed(ByteView deferred_datagram, Duration monotonic);

 private:
  FieldNode& node_;
  Message& buffer_;
  RecentDatagrams recent_;
  DeferredNotices<Bytes> deferred_;
};

}  // namespace ras
