#include "controller/daemon/message_sender.hpp"

#include <algorithm>

#include "base/errors.hpp"
#include "base/scheduling.hpp"
#include "scheme/protocol/queue_time.hpp"

namespace ras {
namespace {

/// Fewer datagrams cost less than waking the thread.
constexpr std::size_t min_burst_datagram_count = 8;
/// Beyond this the caller sends, which slows the source of the backlog.
constexpr std::size_t max_queued_burst_count = 32;

/// Consensus must not wait behind a table's fragments.
bool is_field_control(const OutgoingMessage& outgoing) {
  const Destination& destination = outgoing.destination;
  const bool is_for_peer =
      outgoing.recipients.empty() &&
      (destination == Destination::to_controllers() ||
       (destination.kind == Destination::Kind::node && destination.node.role == Role::controller));
  return !is_for_peer && get_traffic_class(outgoing.message) == TrafficClass::control;
}

/// Call it just before the sending: a time reply then states that instant, however long it waited.
void seal_message(OutgoingMessage& outgoing, Authenticator& authenticator, TimePoint clock_origin,
                  Bytes& datagram) {
  if (const auto* const reply = std::get_if<TimeReply>(&outgoing.message)) {
    discount_queue_time(outgoing.message,
                        clock_origin + read_monotonic_clock() - reply->sender_time);
  }
  authenticator.seal(outgoing.destination, outgoing.message, datagram);
}

}  // namespace

MessageSender::MessageSender(Wan& wan, NodeId self, const KeyRing& keys)
    : wan_(wan), self_(self), worker_authenticator_(self, keys) {
  start_worker();
}

void MessageSender::start_worker() {
  worker_.emplace(max_queued_burst_count);
  RAS_CHECK(worker_->try_submit([] { request_realtime_priority(report_stream_priority); }),
            "a new worker is full");
}

void MessageSender::send_messages(std::vector<OutgoingMessage> messages,
                                  Authenticator& authenticator, TimePoint clock_origin) {
  std::size_t datagram_count = 0;
  for (const OutgoingMessage& outgoing : messages) {
    datagram_count +=
        is_field_control(outgoing) ? std::max<std::size_t>(outgoing.recipients.size(), 1) : 0;
  }
  std::vector<std::pair<OutgoingMessage, Bytes>> burst;
  for (OutgoingMessage& outgoing : messages) {
    const bool is_queued = datagram_count >= min_burst_datagram_count && is_field_control(outgoing);
    if (is_queued && std::holds_alternative<TimeReply>(outgoing.message)) {
      burst.emplace_back(std::move(outgoing), Bytes{});
      continue;
    }
    seal_message(outgoing, authenticator, clock_origin, datagram_);
    if (is_queued) {
      burst.emplace_back(std::move(outgoing), datagram_);
    } else {
      wan_.send_message(outgoing, datagram_);
    }
  }
  if (burst.empty()) {
    return;
  }
  const auto send_burst =
      [this, clock_origin,
       shared = std::make_shared<decltype(burst)>(std::move(burst))](Authenticator& sealer) {
        for (auto& [outgoing, datagram] : *shared) {
          if (datagram.empty()) {
            seal_message(outgoing, sealer, clock_origin, datagram);
          }
          wan_.send_message(outgoing, datagram);
        }
      };
  if (!worker_->try_submit([this, send_burst] { send_burst(worker_authenticator_); })) {
    send_burst(authenticator);
  }
}

void MessageSender::replace_routes_and_keys(WanConfig config, const KeyRing& keys) {
  worker_.reset();
  worker_authenticator_ = Authenticator(self_, keys);
  wan_.replace_routes(std::move(config));
  start_worker();
}

}  // namespace ras
