#pragma once

#include <deque>
#include <future>

#include "controller/commands/operator_service.hpp"
#include "controller/controller.hpp"
#include "controller/daemon/mailbox.hpp"

namespace ras {

/// The boundary between the API's threads and the controller's thread.
class OperatorGateway final : public OperatorService {
 public:
  /// The mailbox's calls must run on the thread that owns the controller.
  OperatorGateway(Controller& controller, Mailbox& mailbox, std::uint64_t stream_id);

  std::shared_ptr<const ControllerView> get_view() const override;
  bool confirm_view(Duration timeout) override;
  const Feed& get_feed() const override { return feed_; }
  CommandResult execute_request(OperatorRequest request) override;

  // For the controller's thread.
  void publish_feed(std::vector<FeedContent> contents, Duration monotonic);
  /// Publishes a view if one is due or a request or read is answered, and then the answers.
  void publish_answers(const std::vector<RequestAnswer>& answers, Duration monotonic);
  void publish_view(Duration monotonic);

 private:
  Controller& controller_;
  Mailbox& mailbox_;
  Feed feed_;
  std::multimap<std::string, std::shared_ptr<std::promise<CommandResult>>> callers_;
  /// In order of ID. A reader that has timed out leaves an expired pointer.
  std::deque<std::pair<raft::ReadId, std::weak_ptr<std::promise<void>>>> readers_;
  Duration view_due_at_{};
  /// Earlier views that a reader still holds. A reader that freed one would take the allocator lock
  /// of the controller's thread thousands of times, and could be preempted while holding it.
  std::vector<std::shared_ptr<const ControllerView>> retired_views_;

  /// Held only to copy or exchange the pointer.
  mutable InheritingMutex mutex_;
  std::shared_ptr<const ControllerView> view_;
};

}  // namespace ras
