#pragma once

#include "base/background_worker.hpp"
#include "net/transport/wan.hpp"
#include "scheme/protocol/envelope.hpp"

namespace ras {

/// Sends a controller's messages. Bursts of control traffic to the field go through a thread of
/// their own: on a large grid their system calls would take half of the state machine's thread.
class MessageSender {
 public:
  /// wan must outlive this.
  MessageSender(Wan& wan, NodeId self, const KeyRing& keys);

  /// clock_origin is the scheme's time at which the monotonic clock was 0.
  void send_messages(std::vector<OutgoingMessage> messages, Authenticator& authenticator,
                     TimePoint clock_origin);
  /// Waits until the queued messages have been sent.
  void replace_routes_and_keys(WanConfig config, const KeyRing& keys);

 private:
  void start_worker();

  Wan& wan_;
  NodeId self_;
  /// Used by the thread of worker_.
  Authenticator worker_authenticator_;
  Bytes datagram_;
  std::optional<BackgroundWorker> worker_;
};

}  // namespace ras
