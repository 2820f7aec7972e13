#include "field/detector/partner_link.hpp"

#include "field/detector/detector_parameters.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

std::optional<DropCause> PartnerLink::handle_readings(NodeId sender, const PowerReadings& message,
                                                      Instant now) {
  // Only this site's sources are accepted, since a line's other site has the same contingency.
  if (message.recipient != self_ || (sender != get_partner() && sender.role != Role::controller)) {
    return DropCause::unauthorized;
  }
  if (std::chrono::abs(now.time - message.sent_at) > timing::event_life) {
    return DropCause::expired;
  }
  if (sender == get_partner()) {
    const bool is_overtaken =
        message.sent_at < partner_sent_at_ && partner_sent_at_ <= now.time + timing::event_life;
    if (is_overtaken) {
      return std::nullopt;
    }
    if (message.is_reply_requested && message.sent_at != partner_sent_at_) {
      restart_timer();
    }
    partner_sent_at_ = message.sent_at;
    partner_heard_at_ = now.monotonic;
  }
  if (sender.role == Role::controller && message.frequency) {
    losses_.add_frequency(message.frequency->deviation_pu,
                          now.monotonic - (now.time - message.frequency->measured_at));
  }
  for (const PowerReading& reading : message.readings) {
    losses_.add_power_reading(sender.role, reading, now.monotonic);
  }
  return std::nullopt;
}

void PartnerLink::handle_timer(bool may_send, Instant now, std::vector<OutgoingMessage>& messages) {
  const bool is_partner_heard = partner_heard_at_ && now.monotonic - *partner_heard_at_ <=
                                                         2 * DetectorParameters::max_send_interval;
  if (!may_send && !partner_heard_at_) {
    due_at_ = Duration::max();
    return;
  }
  if (!sent_at_ || now.monotonic >= *sent_at_ + losses_.get_send_interval(now.monotonic)) {
    sent_at_ = now.monotonic;
    const std::vector<PowerReading> readings = losses_.take_power_readings();
    std::span<const PowerReading> unsent = readings;
    do {
      const auto part = unsent.first(std::min(unsent.size(), PowerReadings::max_reading_count));
      unsent = unsent.subspan(part.size());
      messages.push_back(
          {Destination::to_node(get_partner()),
           PowerReadings{now.time, get_partner(), {part.begin(), part.end()}, !is_partner_heard}});
    } while (!unsent.empty());
  }
  due_at_ = *sent_at_ + losses_.get_send_interval(now.monotonic);
}

}  // namespace ras
