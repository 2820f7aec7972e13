#pragma once

#include "sim/emulator/emulator_client.hpp"
#include "sim/equipment/equipment_control.hpp"
#include "sim/runner/availability.hpp"
#include "sim/runner/cluster_monitor.hpp"
#include "sim/runner/deployment.hpp"
#include "sim/runner/interrupted.hpp"
#include "sim/runner/node_control.hpp"
#include "sim/runner/stream_recorder.hpp"
#include "sim/runner/table_archive.hpp"

namespace ras::sim {

/// The running processes of one deployment, and the means to observe and disturb them. All state
/// belongs to the thread that runs its event loop. The destructor kills whatever still runs.
///
/// Any call that runs the loop may throw Interrupted, or std::exception if the test bed failed.
class Cluster {
 public:
  /// Call it before any other thread starts, so that every thread blocks the signals.
  explicit Cluster(const Deployment& deployment);

  /// Starts every process, and returns once all nodes are armed from complete telemetry.
  void start_processes();
  /// Starts the processes of this host, and does not wait for them.
  void start_local_processes();
  /// Ends every process in an orderly way, which completes the records.
  void stop_processes();

  /// Handles what is pending, or waits for something until the deadline.
  void run_once(TimePoint deadline);
  /// Returns false if the condition is still false after the timeout.
  bool wait_until(const std::function<bool()>& condition, Duration timeout);

  void set_push_handler(std::function<void(const TablePush&)> handler);
  /// Notes a fault of the system under test that no record shows.
  void add_failure(std::string message);
  const std::vector<std::string>& get_failures() const { return failures_; }

  const Deployment& get_deployment() const { return deployment_; }
  std::size_t get_process_count() const { return supervisor_.get_process_count(); }
  std::size_t get_started_process_count() const {
    return get_process_count() - deployment_.get_plan().get_node_count() +
           deployment_.count_local_nodes();
  }
  EventLoop& get_loop() { return loop_; }
  TaskQueue& get_tasks() { return tasks_; }
  NodeControl& get_nodes() { return nodes_; }
  ClusterMonitor& get_monitor() { return monitor_; }
  EquipmentControl& get_equipment() { return equipment_; }
  EmulatorClient& get_emulator() { return *emulator_; }
  AvailabilityHistory& get_availability() { return availability_; }
  OperatorApi& get_api() { return api_; }
  TableArchive& get_tables() { return tables_; }

 private:
  void start_test_bed();
  void wait_until_armed();
  void require_start_up(const std::function<bool()>& condition, std::string_view expectation);
  void read_log_pipe();
  void handle_signal(int signal);
  void handle_push(const TablePush& push);
  void handle_unexpected_exit(Supervisor::ProcessIndex index, const std::string& message);
  void update_api_candidates();

  /// The first member, so that the threads of the others inherit the mask.
  struct SignalMask {
    SignalMask();
  } signal_mask_;
  const Deployment& deployment_;
  EventLoop loop_;
  TaskQueue tasks_{loop_};
  std::array<FileDescriptor, 2> log_pipe_;
  AvailabilityHistory availability_;
  ClusterMonitor monitor_;
  EquipmentControl equipment_;
  std::optional<EmulatorClient> emulator_;
  OperatorApi api_;
  TableArchive tables_;
  std::optional<StreamRecorder> streams_;
  // Destroyed before the API's clients, which ends any request that they wait for.
  Supervisor supervisor_;
  NodeControl nodes_;
  std::function<void(const TablePush&)> push_handler_;
  std::optional<TablePush> last_push_;
  std::vector<std::string> failures_;
  bool is_armed_ = false;
};

}  // namespace ras::sim
