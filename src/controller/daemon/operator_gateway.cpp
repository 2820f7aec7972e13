#include "controller/daemon/operator_gateway.hpp"

#include "controller/commands/command_parameters.hpp"
#include "controller/daemon/controller_daemon_parameters.hpp"

namespace ras {
namespace {}  // namespace

OperatorGateway::OperatorGateway(Controller& controller, Mailbox& mailbox, std::uint64_t stream_id)
    : controller_(controller), mailbox_(mailbox), feed_(stream_id) {
  publish_view(read_monotonic_clock());
}

std::shared_ptr<const ControllerView> OperatorGateway::get_view() const {
  const std::scoped_lock lock(mutex_);
  return view_;
}

bool OperatorGateway::confirm_view(Duration timeout) {
  const auto reader = std::make_shared<std::promise<void>>();
  const std::future<void> confirmation = reader->get_future();
  mailbox_.post([this, reader] { readers_.emplace_back(controller_.request_read(), reader); });
  return confirmation.wait_for(timeout) == std::future_status::ready;
}

CommandResult OperatorGateway::execute_request(OperatorRequest request) {
  const auto caller = std::make_shared<std::promise<CommandResult>>();
  std::future<CommandResult> result = caller->get_future();
  mailbox_.post([this, caller, request = std::move(request)] {
    callers_.emplace(request.request_id, caller);
    controller_.submit_request(request, read_monotonic_clock());
  });
  // The controller answers within its own timeout, unless it is stopping.
  if (result.wait_for(CommandParameters::request_timeout + 1s) != std::future_status::ready) {
    return {CommandStatus::unavailable, "the controller did not answer"};
  }
  return result.get();
}

void OperatorGateway::publish_feed(std::vector<FeedContent> contents, Duration monotonic) {
  // Streams take the names of elements from the view.
  if (view_->history->models.back() != controller_.get_state().get_history().models.back()) {
    publish_view(monotonic);
  }
  feed_.publish(std::move(contents), controller_.get_time(monotonic));
}

void OperatorGateway::publish_answers(const std::vector<RequestAnswer>& answers,
                                      Duration monotonic) {
  const auto is_read_confirmed = [&] {
    return !readers_.empty() && controller_.is_read_confirmed(readers_.front().first);
  };
  const bool is_view_behind =
      !view_->status.is_current() ||
      view_->status.consensus.commit_index != controller_.get_consensus_status().commit_index;
  if (monotonic >= view_due_at_ || !answers.empty() || (is_view_behind && is_read_confirmed())) {
    publish_view(monotonic);
  }
  for (; is_read_confirmed() || (!readers_.empty() && readers_.front().second.expired());
       readers_.pop_front()) {
    if (const auto reader = readers_.front().second.lock()) {
      reader->set_value();
    }
  }
  for (const RequestAnswer& answer : answers) {
    if (const auto caller = callers_.extract(answer.request_id)) {
      caller.mapped()->set_value(answer.result);
    }
  }
}

void OperatorGateway::publish_view(Duration monotonic) {
  view_due_at_ = monotonic + ControllerDaemonParameters::view_interval;
  auto view = controller_.take_view(monotonic);
  std::unique_lock lock(mutex_);
  view_.swap(view);
  lock.unlock();
  retired_views_.push_back(std::move(view));
  std::erase_if(retired_views_, [](const auto& retired) { return retired.use_count() <= 1; });
}

}  // namespace ras
