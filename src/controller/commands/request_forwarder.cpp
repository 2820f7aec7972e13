#include "controller/commands/request_forwarder.hpp"

#include "controller/commands/command_parameters.hpp"
#include "controller/commands/request_decision.hpp"
#include "controller/state/model_history.hpp"
#include "controller/upgrade/upgrade_coordinator.hpp"

namespace ras {
namespace {

constexpr std::size_t max_pending_count = 256;

RequestAnswer make_unavailable(const OperatorRequest& request, std::string message) {
  return {request.request_id, {CommandStatus::unavailable, std::move(message)}};
}

bool has_taken_effect(const OperatorCommand& command) {
  return std::holds_alternative<OverrideRecovery>(command) ||
         std::holds_alternative<EndSession>(command);
}

}  // namespace

TimePoint RequestForwarder::get_earliest_send_time(TimePoint now) const {
  if (advanced_at_ < now - CommandParameters::min_pause) {
    return advanced_at_;
  }
  return std::chrono::abs(now - resumed_at_) < CommandParameters::min_pause / 4 ? paused_at_ : now;
}

std::optional<CommandResult> RequestForwarder::find_result(const OperatorRequest& request) const {
  const auto* const logout = std::get_if<EndSession>(&request.command);
  if (logout != nullptr && context_.get_history().ended_sessions->contains(
                               logout->session_id, request.attribution.user)) {
    return CommandResult{};
  }
  return context_.state.find_result(request.request_id);
}

void RequestForwarder::submit_request(OperatorRequest request, TimePoint now) {
  if (const auto result = find_result(request)) {
    add_answer({request.request_id, *result});
  } else if (submissions_.size() >= max_pending_count) {
    add_answer(make_unavailable(request, "too many requests are pending"));
  } else {
    submissions_.push_back({std::move(request), now});
  }
}

void RequestForwarder::record_request(OperatorRequest request) {
  submissions_.push_back({std::move(request)});
}

void RequestForwarder::handle_forwarded_request(OperatorRequest request) {
  const bool is_known =
      request.request_id == proposed_id_ ||
      std::ranges::count(queue_, request.request_id, &OperatorRequest::request_id) > 0;
  if (!is_known && queue_.size() < max_pending_count) {
    queue_.push_back(std::move(request));
  }
}

void RequestForwarder::handle_answer(const RequestAnswer& answer) {
  proposed_refusals_.erase(answer.request_id);
  if (proposed_id_ == answer.request_id) {
    proposed_id_.reset();
  }
  std::erase_if(submissions_, [&](const Submission& submission) {
    const bool is_answered = submission.request.request_id == answer.request_id;
    if (is_answered && submission.submitted_at) {
      add_answer(answer);
    }
    return is_answered;
  });
}

void RequestForwarder::advance(TimePoint now) {
  if (const TimePoint previous = std::exchange(advanced_at_, now);
      previous < now - CommandParameters::min_pause) {
    paused_at_ = previous;
    resumed_at_ = now;
  }
  std::erase_if(submissions_, [&](const Submission& submission) {
    const OperatorRequest& request = submission.request;
    // An installed snapshot can hold the result.
    const auto result = find_result(request);
    if (!submission.submitted_at) {
      return result.has_value();
    }
    if (result) {
      add_answer({request.request_id, *result});
    } else if (std::chrono::abs(now - *submission.submitted_at) >=
               CommandParameters::request_timeout) {
      add_answer(make_unavailable(request,
                                  "no leader decided the request in time, so its outcome is "
                                  "unknown; repeat it with the same request ID"));
    } else {
      return false;
    }
    return true;
  });
  const auto leader = context_.consensus.leader;
  for (Submission& submission : submissions_) {
    if (!leader || !submission.repeats.try_acquire(now)) {
      continue;
    }
    if (leader == context_.index) {
      handle_forwarded_request(submission.request);
    } else {
      context_.outbox.peer_messages.emplace_back(*leader,
                                                 adapt_request(submission.request, *leader));
    }
  }
  if (!context_.consensus.is_ready_leader) {
    queue_.clear();
    proposed_refusals_.clear();
    proposed_id_.reset();
  }
  // A late copy of a request that has been answered as unavailable must not act.
  std::erase_if(queue_, [&](const OperatorRequest& request) {
    return (!has_taken_effect(request.command) &&
            now > request.attribution.time + CommandParameters::decision_timeout) ||
           find_result(request);
  });
  if (barrier_ && (queue_.empty() || queue_.front().request_id != barrier_->request_id)) {
    barrier_.reset();
  }
  while (!queue_.empty() && (!proposed_id_ || proposal_timeout_.is_due(now)) &&
         confirm_log_commits(queue_.front())) {
    decide_next_request(now);
  }
}

OperatorRequest RequestForwarder::adapt_request(OperatorRequest request,
                                                raft::PeerId leader) const {
  const NodeId node{Role::controller, leader};
  if (!context_.consensus.is_caught_up ||
      !(context_.upgrade->is_outdated(node) || context_.upgrade->is_silent(node))) {
    return request;
  }
  const auto* const shed = std::get_if<ShedManually>(&request.command);
  if (auto refusal = find_format_refusal(context_, request.command)) {
    request.command = RejectCommand{std::move(*refusal)};
  } else if (shed != nullptr && !shed->feeders.empty() &&
             context_.get_history().format_level == FormatLevel::level_0) {
    request.command = RejectCommand{
        "the leader may run release 0.2, which would open other feeders than those in feeders; "
        "nothing was shed, so shed by load_mw alone, as with `rasctl shed --yes`"};
  }
  return request;
}

bool RequestForwarder::confirm_log_commits(const OperatorRequest& request) {
  const raft::Status& consensus = context_.consensus;
  if (!barrier_ && (!consensus.lacks_working_disks || has_taken_effect(request.command))) {
    return true;
  }
  if (!barrier_) {
    // No alarm has an empty key, so every release applies this with no effect.
    context_.outbox.proposals.emplace_back(RemoveAcknowledgement{});
    barrier_ = {request.request_id};
    return false;
  }
  barrier_->index = barrier_->index.value_or(consensus.last_index);
  if (consensus.commit_index < *barrier_->index) {
    return false;
  }
  barrier_.reset();
  return true;
}

void RequestForwarder::decide_next_request(TimePoint now) {
  OperatorRequest request = std::move(queue_.front());
  queue_.pop_front();
  const auto refusal = proposed_refusals_.find(request.request_id);
  CommandResult result = refusal != proposed_refusals_.end()
                             ? refusal->second
                             : decide_request(context_, registry_, request, now);
  if (result.status == CommandStatus::committed) {
    if (auto* const acknowledgement = std::get_if<AcknowledgeAlarm>(&request.command)) {
      acknowledgement->requested_at = request.attribution.time;
    }
    resolve_rollback(context_.get_history(), request.command);
    // Until now the time is a lower bound, which after a pause can precede the request.
    if (!has_taken_effect(request.command)) {
      request.attribution.time = now;
    }
    proposed_id_ = request.request_id;
    proposal_timeout_.restart(now);
    context_.outbox.proposals.emplace_back(
        CommitOperatorRequest{std::move(request), std::move(result), now,
                              /*has_element_names=*/true, /*is_conflict_final=*/true});
  } else {
    proposed_refusals_.emplace(request.request_id, result);
    context_.outbox.proposals.emplace_back(
        RefuseOperatorRequest{request.request_id, std::move(result)});
  }
}

}  // namespace ras
