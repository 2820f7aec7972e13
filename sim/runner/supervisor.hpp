#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>

#include "base/background_worker.hpp"
#include "sim/runner/process.hpp"
#include "sim/runner/task_queue.hpp"

namespace ras::sim {

/// Owns every child process. A call sets the state that a process should be in and returns at
/// once; starts and disk operations run on worker threads, in the order of the calls for each
/// process. Use it from the thread that runs the task queue.
class Supervisor {
 public:
  using ProcessIndex = std::size_t;
  /// Runs on a worker thread. An exception is rethrown from TaskQueue::run_tasks.
  using DiskOperation = std::function<void()>;
  /// Receives a sentence about an exit that was not requested, with the process's last output.
  using ExitHandler = std::function<void(ProcessIndex, const std::string& message)>;

  Supervisor(TaskQueue& tasks, int output_descriptor, ExitHandler handle_unexpected_exit);
  /// Kills and reaps every process.
  ~Supervisor();

  ProcessIndex add_process(std::string name, ProcessCommand command);

  /// Does nothing if the process is running or paused.
  void start_process(ProcessIndex index);
  /// The signal must end the process.
  void stop_process(ProcessIndex index, int signal);
  void set_paused(ProcessIndex index, bool is_paused);
  /// If the process is being stopped, the operation waits for its exit. It precedes the next start.
  void add_disk_operation(ProcessIndex index, DiskOperation operation);

  /// Makes every process's main thread an ordinary one. Call it before stopping them all: thousands
  /// of exits at real-time priority would stall every other thread on the host.
  void release_realtime_priorities();

  /// Call on SIGCHLD.
  void reap_processes();

  std::size_t get_process_count() const { return processes_.size(); }
  /// 0 if the process does not exist now.
  pid_t get_pid(ProcessIndex index) const { return processes_[index].pid; }
  bool is_paused(ProcessIndex index) const { return processes_[index].should_pause; }
  /// False after stop_process or an unexpected exit.
  bool should_run(ProcessIndex index) const { return processes_[index].should_run; }
  bool has_exited(ProcessIndex index) const {
    return processes_[index].pid == 0 && !processes_[index].has_job;
  }

 private:
  struct Process {
    std::string name;
    ProcessCommand command;
    pid_t pid = 0;
    bool should_run = false;
    bool should_pause = false;
    /// The signal that was sent, or that awaits the result of a start in progress.
    int stop_signal = 0;
    bool has_job = false;
    std::vector<DiskOperation> disk_operations;
  };

  void submit_next_job(ProcessIndex index);
  void finish_job(ProcessIndex index, pid_t started_pid);
  void handle_exit(ProcessIndex index, int wait_status);

  TaskQueue& tasks_;
  int output_descriptor_;
  ExitHandler handle_unexpected_exit_;
  std::deque<Process> processes_;
  std::map<pid_t, ProcessIndex> indices_;
  /// Wait statuses of processes that were reaped before their worker reported the pid.
  std::map<pid_t, int> early_exits_;
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::unique_ptr<BackgroundWorker>> workers_;
};

}  // namespace ras::sim
