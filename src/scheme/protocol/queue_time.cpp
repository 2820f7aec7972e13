#include "scheme/protocol/queue_time.hpp"

namespace ras {
namespace {

constexpr Duration max_queue_time = 10s;

void advance_time_request(std::optional<Duration>& time_request, Duration queue_time) {
  if (time_request) {
    *time_request += queue_time;
  }
}

void advance_time_reply(TimeReply& reply, Duration queue_time) {
  reply.time_request += queue_time;
  reply.sender_time += queue_time;
}

}  // namespace

void discount_queue_time(Message& message, Duration queue_time) {
  if (queue_time < Duration{} || queue_time > max_queue_time) {
    queue_time = {};
  }
  if (auto* const notice = std::get_if<EventNotice>(&message)) {
    notice->queue_time = queue_time;
  } else if (auto* const heartbeat = std::get_if<Heartbeat>(&message)) {
    advance_time_request(heartbeat->time_request, queue_time);
  } else if (auto* const request = std::get_if<TableRequest>(&message)) {
    advance_time_request(request->time_request, queue_time);
  } else if (auto* const reply = std::get_if<TimeReply>(&message)) {
    advance_time_reply(*reply, queue_time);
  } else if (auto* const relayed = std::get_if<DetectorTimeReply>(&message)) {
    advance_time_reply(relayed->reply, queue_time);
  } else if (auto* const confirmation = std::get_if<Confirmation>(&message)) {
    confirmation->sent_at += queue_time;
  }
}

}  // namespace ras
