#pragma once

#include "sim/emulator/class_pipeline.hpp"
#include "sim/emulator/control_protocol.hpp"

namespace ras::sim {

/// A running emulator: it carries traffic on its own threads from construction to destruction,
/// and answers EmulatorClients whenever the loop runs.
class EmulatorServer {
 public:
  /// Throws std::runtime_error if the plan's ports are in use.
  EmulatorServer(const EmulatorConfig& config, EventLoop& loop);

 private:
  void accept_client();
  void serve_client(int descriptor);
  void apply_request(const ControlRequest& request);

  EventLoop& loop_;
  FileDescriptor listener_;
  std::map<int, FileDescriptor> clients_;
  NetworkModel model_;
  SharedNetwork network_;
  /// Indexed by TrafficClass.
  std::deque<ClassPipeline> pipelines_;
};

}  // namespace ras::sim
