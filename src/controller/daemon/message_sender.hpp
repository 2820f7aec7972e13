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
  explicit MessageSender(Wan& wan);

  void send_messages(std::vector<OutgoingMessage> messages, Authenticator& authenticator);
  /// Waits until the queued messages have been sent.
  void replace_routes(WanConfig config);

 private:
  void start_worker();

  Wan& wan_;
  Bytes datagram_;
  std::optional<BackgroundWorker> worker_;
};

}  // namespace ras
