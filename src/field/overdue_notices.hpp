#pragma once

#include <map>
#include <utility>

#include "field/field_node.hpp"

namespace ras {

/// Notices that a shell has read only after their hold had ended.
///
/// The earlier event that a hold waits for may be further on in the same batch of datagrams, or in
/// the other plane's. Acting at once would trip on the later event's table, so the shell handles
/// these notices once it has read everything that was waiting.
template <typename Input>
class OverdueNotices {
 public:
  /// Returns whether the notice must wait. If so, an Input is made from the arguments and kept.
  template <typename... Arguments>
  bool try_add(const FieldNode& node, const EventNotice& notice, Duration monotonic,
               const Arguments&... arguments) {
    const EventRecord& event = notice.event;
    if (event.hold <= 0us || node.get_time(monotonic) < event.detected_at + event.hold) {
      return false;
    }
    inputs_.emplace(event.detected_at, Input(arguments...));
    return true;
  }

  bool is_empty() const { return inputs_.empty(); }
  /// By detection time.
  std::multimap<TimePoint, Input> take_inputs() { return std::exchange(inputs_, {}); }

 private:
  std::multimap<TimePoint, Input> inputs_;
};

}  // namespace ras
