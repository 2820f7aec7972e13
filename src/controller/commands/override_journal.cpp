#include "controller/commands/override_journal.hpp"

#include "base/codec.hpp"

namespace ras {

OverrideJournal::OverrideJournal(const Context& context, RequestForwarder& forwarder,
                                 raft::Node& raft)
    : context_(context), forwarder_(forwarder), raft_(raft) {
  if (auto stored = decode<std::vector<OperatorRequest>>(raft_.get_host_state())) {
    requests_ = std::move(*stored);
  }
  for (const OperatorRequest& request : requests_) {
    forwarder_.record_request(request);
  }
}

bool OverrideJournal::has_request(std::string_view request_id) const {
  return std::ranges::count(requests_, request_id, &OperatorRequest::request_id) > 0;
}

void OverrideJournal::add_request(const OperatorRequest& request) {
  unanswered_ids_.push_back(request.request_id);
  store_request(request);
}

void OverrideJournal::store_request(const OperatorRequest& request) {
  if (!has_request(request.request_id)) {
    requests_.push_back(request);
    forwarder_.record_request(request);
    raft_.set_host_state(encode(requests_));
  }
}

std::shared_ptr<const EndedSessions> OverrideJournal::get_ended_sessions() const {
  const auto& committed = context_.get_history().ended_sessions;
  if (requests_.empty()) {
    return committed;
  }
  auto sessions = std::make_shared<EndedSessions>(*committed);
  for (const OperatorRequest& request : requests_) {
    if (const auto* const logout = std::get_if<EndSession>(&request.command)) {
      sessions->insert(logout->session_id, request.attribution.user);
    }
  }
  return sessions;
}

void OverrideJournal::advance() {
  if (context_.consensus.is_host_state_durable || context_.consensus.has_disk_fault) {
    for (std::string& request_id : std::exchange(unanswered_ids_, {})) {
      forwarder_.add_answer({std::move(request_id), {}});
    }
  }
  const auto is_recorded = [&](const OperatorRequest& request) {
    const auto* const logout = std::get_if<EndSession>(&request.command);
    return logout != nullptr ? context_.get_history().ended_sessions->contains(
                                   logout->session_id, request.attribution.user)
                             : context_.state.find_result(request.request_id).has_value();
  };
  if (std::erase_if(requests_, is_recorded) > 0) {
    raft_.set_host_state(encode(requests_));
  }
}

}  // namespace ras
