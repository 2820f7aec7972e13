#include "controller/daemon/message_sender.hpp"

#include <algorithm>

#include "base/errors.hpp"
#include "base/scheduling.hpp"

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

}  // namespace

MessageSender::MessageSender(Wan& wan) : wan_(wan) {
  start_worker();
}

void MessageSender::start_worker() {
  worker_.emplace(max_queued_burst_count);
  RAS_CHECK(worker_->try_submit([] { request_realtime_priority(report_stream_priority); }),
            "a new worker is full");
}

void MessageSender::send_messages(std::vector<OutgoingMessage> messages,
                                  Authenticator& authenticator) {
  std::size_t datagram_count = 0;
  for (const OutgoingMessage& outgoing : messages) {
    datagram_count +=
        is_field_control(outgoing) ? std::max<std::size_t>(outgoing.recipients.size(), 1) : 0;
  }
  std::vector<std::pair<OutgoingMessage, Bytes>> burst;
  for (OutgoingMessage& outgoing : messages) {
    authenticator.seal(outgoing.destination, outgoing.message, datagram_);
    if (datagram_count >= min_burst_datagram_count && is_field_control(outgoing)) {
      burst.emplace_back(std::move(outgoing), datagram_);
    } else {
      wan_.send_message(outgoing, datagram_);
    }
  }
  if (burst.empty()) {
    return;
  }
  const auto send_burst = [this, shared = std::make_shared<decltype(burst)>(std::move(burst))] {
    for (const auto& [outgoing, datagram] : *shared) {
      wan_.send_message(outgoing, datagram);
    }
  };
  if (!worker_->try_submit(send_burst)) {
    send_burst();
  }
}

void MessageSender::replace_routes(WanConfig config) {
  worker_.reset();
  wan_.replace_routes(std::move(config));
  start_worker();
}

}  // namespace ras
