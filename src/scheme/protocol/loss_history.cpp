#include "scheme/protocol/loss_history.hpp"

#include "scheme/protocol/event_time.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

void send_events_before_start(const EventLog& log, NodeId requester, const TableRequest& request,
                              TimePoint now, std::vector<OutgoingMessage>& messages) {
  if (!request.uptime || *request.uptime < 0us || *request.uptime > timing::table_life) {
    return;
  }
  std::size_t sent_count = 0;
  for (const EventRecord& event : log.find_events_since(now - timing::table_life)) {
    // The field can hold a corrected event under its original date, and would count it twice.
    if (event.detected_at > now - *request.uptime || is_time_corrected(event)) {
      continue;
    }
    if (sent_count++ % LossHistory::max_full_size == 0) {
      messages.push_back({Destination::to_node(requester), LossHistory{}});
    }
    std::get<LossHistory>(messages.back().message).events.push_back(event);
  }
}

}  // namespace ras
