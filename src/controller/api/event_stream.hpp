#pragma once

#include "controller/api/routes.hpp"

namespace ras::api {

/// One client's position in the controller's feed, as server-sent events. An event's ID is
/// "STREAM-SEQUENCE". The client gets every item after the ID that it resumes from, or a reset
/// event. The feed holds nothing for a client, so a stalled one delays no other.
class EventStream {
 public:
  /// Starts at the present if last_event_id is empty.
  EventStream(const Context& context, const std::string& last_event_id);

  /// Returns the text to send next, which is empty if nothing happened within the timeout.
  std::string read_text(Duration timeout);

 private:
  void append_event(std::string_view type, std::string_view data, std::string& text) const;

  const Context& context_;
  const Feed& feed_;
  std::uint64_t sequence_;
  bool is_reset_due_ = false;
  Duration next_status_time_{};
};

}  // namespace ras::api
