#pragma once

#include <deque>
#include <map>

#include "controller/commands/command_parameters.hpp"
#include "controller/tracking/event_registry.hpp"

namespace ras {

/// Takes operator requests to the leader and, on the leader, into the log.
///
/// The accepting controller repeats a request until it has applied the result itself, so the
/// caller then reads its own write. A refusal is a log entry too, and the first entry for a request
/// ID is its result, whichever copy or leader it comes from. The leader accepts one request at a
/// time, each on the state that the one before has left.
///
/// An entry cannot be withdrawn, and commits whenever the quorum returns. So while the disks of a
/// majority are full or slow, a request is appended only just after an empty entry, the barrier,
/// has committed.
class RequestForwarder {
 public:
  using Context = ContextOf<uses::State, uses::Estimator, uses::Telemetry, uses::Consensus,
                            uses::Output, uses::Accounts, uses::Upgrade, uses::ColdStart>;

  RequestForwarder(const Context& context, const EventRegistry& registry)
      : context_(context), registry_(registry) {}

  /// The earliest time at which a request that is read now can have been sent: it may have waited
  /// throughout a pause of this process.
  TimePoint get_earliest_send_time(TimePoint now) const;
  /// The request must be valid. It is answered once, through take_answers.
  void submit_request(OperatorRequest request, TimePoint now);
  /// For an action that has already taken effect: repeated until it is committed, and not answered.
  void record_request(OperatorRequest request);
  void handle_forwarded_request(OperatorRequest request);
  /// A result from the log.
  void handle_answer(const RequestAnswer& answer);
  void advance(TimePoint now);

  std::vector<RequestAnswer> take_answers() { return std::exchange(answers_, {}); }
  /// Answers a request that was not submitted.
  void add_answer(RequestAnswer answer) { answers_.push_back(std::move(answer)); }

 private:
  struct Submission {
    OperatorRequest request;
    /// Absent for record_request.
    std::optional<TimePoint> submitted_at;
    RateLimit repeats{CommandParameters::request_repeat_interval};
  };

  struct Barrier {
    std::string request_id;
    /// Absent until the entry is in the log.
    std::optional<raft::LogIndex> index;
  };

  std::optional<CommandResult> find_result(const OperatorRequest& request) const;
  /// A leader of an earlier release gets a rejection in place of a command that it would drop or
  /// misread.
  OperatorRequest adapt_request(OperatorRequest request, raft::PeerId leader) const;
  /// Whether the request may be appended now. If it needs a barrier, this starts or checks it.
  bool confirm_log_commits(const OperatorRequest& request);
  void decide_next_request(TimePoint now);

  Context context_;
  const EventRegistry& registry_;
  std::vector<Submission> submissions_;
  std::vector<RequestAnswer> answers_;
  std::deque<OperatorRequest> queue_;
  /// For the first request of queue_.
  std::optional<Barrier> barrier_;
  /// The ID of the request that this leader has proposed and not yet applied.
  std::optional<std::string> proposed_id_;
  /// By request ID, until they are applied. A later copy of such a request is refused too.
  std::map<std::string, CommandResult> proposed_refusals_;
  RateLimit proposal_timeout_{CommandParameters::request_timeout};
  TimePoint advanced_at_ = no_deadline;
  TimePoint paused_at_{};
  TimePoint resumed_at_{};
};

}  // namespace ras
