#pragma once

#include "field/deferred_notices.hpp"
#include "field/substation/substation.hpp"
#include "sim/deterministic/process.hpp"

namespace ras::sim::deterministic {

/// Runs a Detector or a SubstationNode.
class FieldProcess final : public Process {
 public:
  using Process::Process;

  void back_up_disk() override { old_files_ = files_; }
  /// One station LAN message.
  void receive_samples(std::vector<PointSample> samples);
  void receive_relay_message(const RelayMessage& message);

 private:
  void start_program(DiskContent disk) override;
  void stop_program() override;
  void handle_message(const ReceivedMessage& message, std::size_t plane) override;
  void handle_timer() override;
  Duration get_deadline() const override {
    return std::min(node_->get_deadline(), deferred_notices_.get_deadline());
  }

  void handle_deferred_notices();
  void execute_actions();

  std::unique_ptr<FieldNode> node_;
  DeferredNotices<ReceivedMessage> deferred_notices_;
  StoredFiles files_;
  StoredFiles old_files_;
};

}  // namespace ras::sim::deterministic
