#pragma once

#include "controller/controller.hpp"
#include "sim/deterministic/process.hpp"

namespace ras::sim::deterministic {

/// Runs a Controller, with its disk and its computation threads.
class ControllerProcess final : public Process {
 public:
  using Process::Process;

  void back_up_disk() override { old_disk_ = disk_; }
  /// The answer is not needed: the operator looks at the grid.
  void submit_command(OperatorCommand command);
  /// Confirms every unproven opening: no crew works on the simulated feeders.
  void confirm_openings();

  /// Null while the process is down.
  const Controller* get_controller() const { return controller_.get(); }
  /// The process must be running.
  std::shared_ptr<const ControllerView> take_view() {
    return controller_->take_view(read_monotonic());
  }

 private:
  void start_program(DiskContent disk) override;
  void stop_program() override { controller_.reset(); }
  void handle_message(const ReceivedMessage& message, std::size_t plane) override;
  void handle_timer() override;
  Duration get_deadline() const override { return controller_->get_deadline(); }

  void execute_output();
  void record_feed(const FeedContent& content);
  void write_to_disk(const raft::WriteRequest& request);

  std::unique_ptr<Controller> controller_;
  raft::StoredState disk_;
  raft::StoredState old_disk_;
  std::uint64_t request_count_ = 0;
};

ControllerProcess& get_controller_process(World& world, std::uint32_t index);

}  // namespace ras::sim::deterministic
