#pragma once

#include "controller/commands/request_forwarder.hpp"

namespace ras {

/// Keeps each recovery override and logout on this controller's disk until the log has it. Both act
/// while there is no leader, so nothing else would record them after a restart.
class OverrideJournal {
 public:
  using Context = ContextOf<uses::State, uses::Consensus>;

  OverrideJournal(const Context& context, RequestForwarder& forwarder, raft::Node& raft);

  bool has_request(std::string_view request_id) const;
  /// The request is answered once it is on disk, or once the disk has failed.
  void add_request(const OperatorRequest& request);
  /// The same, with no answer.
  void store_request(const OperatorRequest& request);
  /// The committed ones, and those that have ended only here.
  std::shared_ptr<const EndedSessions> get_ended_sessions() const;
  /// Call after the context's consensus status has been updated.
  void advance();

 private:
  Context context_;
  RequestForwarder& forwarder_;
  raft::Node& raft_;
  std::vector<OperatorRequest> requests_;
  std::vector<std::string> unanswered_ids_;
};

}  // namespace ras
