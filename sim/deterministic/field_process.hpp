#pragma once

#include "field/deferred_notices.hpp"
#include "sim/deterministic/process.hpp"
#include "substation/substation.hpp"

namespace ras::sim::deterministic {

/// Runs a Detector or a SubstationNode.
class FieldProcess final : public Process {
 public:
  using Process::Process;

  void back_up_disk() override { old_files_ = files_; }
  /// One station LAN message.
  void receive_samples(std::vector<PointSample> samples);

 private:
  struct PartialTable {
    TimePoint first_received_at{};
    std::uint64_t received_leaf_mask = 0;
  };

  void start_program(DiskContent disk) override;
  void stop_program() override;
  void handle_message(const ReceivedMessage& message, std::size_t plane) override;
  void handle_timer() override;
  Duration get_deadline() const override {
    return std::min(node_->get_deadline(), deferred_notices_.get_deadline());
  }
  TimePoint get_program_time() const override { return node_->get_time(read_monotonic()); }

  void record_order(const BreakerOrder& order, NodeId sender);
  void record_exclusions(std::span<const FeederId> feeders, const EventId& event);
  void record_fragment(const TableFragment& fragment);
  void handle_deferred_notices();
  void execute_actions();

  std::unique_ptr<FieldNode> node_;
  DeferredNotices<ReceivedMessage> deferred_notices_;
  StoredFiles files_;
  StoredFiles old_files_;
  std::map<TableId, PartialTable> partial_tables_;
};

}  // namespace ras::sim::deterministic
