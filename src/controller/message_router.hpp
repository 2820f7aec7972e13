#pragma once

#include "controller/model_scope.hpp"

namespace ras {

/// Checks each message against its sender's authority, and passes it to the components.
class MessageRouter {
 public:
  MessageRouter(ControllerComponents& components, ModelScope& model_scope, AlarmCollector& alarms)
      : components_(components), model_scope_(model_scope), alarms_(alarms) {}

  /// See the functions of Controller with these names.
  void handle_message(const ReceivedMessage& received, std::size_t plane, Duration monotonic);
  void handle_samples(NodeId sender, std::span<const PointSample> samples, Duration monotonic);
  void handle_ems_report(const EmsReport& report, Duration monotonic);
  /// Takes a PeerMessage that consensus has delivered.
  void handle_peer_message(const raft::PeerBytes& received, TimePoint now);

 private:
  /// The cause, if the message is dropped.
  using Verdict = std::optional<DropCause>;
  void handle_time_reply(NodeId sender, const TimeReply& reply, Duration monotonic);
  Verdict handle_notice(NodeId sender, const EventNotice& notice, TimePoint now);
  Verdict handle_confirmation(NodeId sender, const Confirmation& confirmation, TimePoint now);
  Verdict handle_heartbeat(NodeId sender, const Heartbeat& heartbeat, std::size_t plane,
                           TimePoint now);

  ControllerComponents& components_;
  ModelScope& model_scope_;
  AlarmCollector& alarms_;
  /// The recent records as notices had them. The registry's can lack their signatures.
  EventLog signed_reports_{[](TimePoint /*detected_at*/) { return TableId{}; }};
};

}  // namespace ras
