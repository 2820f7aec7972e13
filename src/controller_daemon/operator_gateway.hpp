#pragma once

#include <future>

#include "controller/controller.hpp"
#include "controller/operator_service.hpp"
#include "controller_daemon/mailbox.hpp"

namespace ras {

/// The boundary between the API's threads and the controller's thread.
class OperatorGateway final : public OperatorService {
 public:
  /// The mailbox's calls must run on the thread that owns the controller.
  OperatorGateway(std::shared_ptr<const GridModel> model, Controller& controller, Mailbox& mailbox,
                  std::uint64_t stream_id);

  const GridModel& get_grid_model() const override { return *model_; }
  std::shared_ptr<const ControllerView> get_view() const override;
  const Feed& get_feed() const override { return feed_; }
  CommandResult execute_request(OperatorRequest request) override;
  std::optional<ComputedTable> preview_settings(const Settings& settings) const override;

  // For the controller's thread.
  void publish_feed(std::vector<FeedContent> contents, Duration monotonic);
  /// Publishes a view if one is due or a request is answered, and then the answers.
  void publish_answers(const std::vector<RequestAnswer>& answers, Duration monotonic);

 private:
  void publish_view(Duration monotonic);

  const std::shared_ptr<const GridModel> model_;
  Controller& controller_;
  Mailbox& mailbox_;
  Feed feed_;
  std::multimap<std::string, std::shared_ptr<std::promise<CommandResult>>> callers_;
  Duration view_due_at_{};
  /// Earlier views that a reader still holds. A reader that freed one would take the allocator lock
  /// of the controller's thread thousands of times, and could be preempted while holding it.
  std::vector<std::shared_ptr<const ControllerView>> retired_views_;

  /// Held only to copy or exchange these two pointers.
  mutable InheritingMutex mutex_;
  std::shared_ptr<const ControllerView> view_;
  std::shared_ptr<const GridSnapshot> grid_snapshot_;
};

}  // namespace ras
