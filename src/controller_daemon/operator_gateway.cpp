#include "controller_daemon/operator_gateway.hpp"

namespace ras {
namespace {

constexpr Duration view_interval = 50ms;

}  // namespace

OperatorGateway::OperatorGateway(std::shared_ptr<const GridModel> model, Controller& controller,
                                 Mailbox& mailbox, std::uint64_t stream_id)
    : model_(std::move(model)), controller_(controller), mailbox_(mailbox), feed_(stream_id) {
  publish_view(read_monotonic_clock());
}

std::shared_ptr<const ControllerView> OperatorGateway::get_view() const {
  const std::scoped_lock lock(mutex_);
  return view_;
}

CommandResult OperatorGateway::execute_request(OperatorRequest request) {
  const auto caller = std::make_shared<std::promise<CommandResult>>();
  std::future<CommandResult> result = caller->get_future();
  mailbox_.post([this, caller, request = std::move(request)] {
    callers_.emplace(request.request_id, caller);
    controller_.submit_request(request, read_monotonic_clock());
  });
  // The controller answers within its own timeout, unless it is stopping.
  if (result.wait_for(RequestBroker::timeout + 1s) != std::future_status::ready) {
    return {CommandStatus::unavailable, "the controller did not answer"};
  }
  return result.get();
}

std::optional<ComputedTable> OperatorGateway::preview_settings(const Settings& settings) const {
  std::unique_lock lock(mutex_);
  const auto view = view_;
  const auto snapshot = grid_snapshot_;
  lock.unlock();
  if (!snapshot) {
    return std::nullopt;
  }
  return compute_single_entries(*model_, *snapshot, settings, *view->history->default_table);
}

void OperatorGateway::publish_feed(std::vector<FeedContent> contents, Duration monotonic) {
  feed_.publish(std::move(contents), controller_.get_time(monotonic));
}

void OperatorGateway::publish_answers(const std::vector<RequestAnswer>& answers,
                                      Duration monotonic) {
  if (monotonic >= view_due_at_ || !answers.empty()) {
    publish_view(monotonic);
  }
  for (const RequestAnswer& answer : answers) {
    if (const auto caller = callers_.extract(answer.request_id)) {
      caller.mapped()->set_value(answer.result);
    }
  }
}

void OperatorGateway::publish_view(Duration monotonic) {
  view_due_at_ = monotonic + view_interval;
  auto view = controller_.take_view(monotonic);
  auto snapshot = controller_.get_grid_snapshot();
  std::unique_lock lock(mutex_);
  view_.swap(view);
  grid_snapshot_.swap(snapshot);
  lock.unlock();
  retired_views_.push_back(std::move(view));
  std::erase_if(retired_views_, [](const auto& retired) { return retired.use_count() <= 1; });
}

}  // namespace ras
