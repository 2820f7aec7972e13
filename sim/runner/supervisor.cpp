#include "sim/runner/supervisor.hpp"

#include <sched.h>
#include <sys/wait.h>

#include <csignal>
#include <utility>

#include "base/errors.hpp"
#include "base/files.hpp"
#include "base/scheduling.hpp"

namespace ras::sim {
namespace {

constexpr unsigned max_worker_count = 8;
constexpr std::size_t max_log_tail_size = 2000;

std::string read_last_output(const std::filesystem::path& error_file) {
  std::string text = read_file(error_file);
  text.erase(text.find_last_not_of('\n') + 1);
  text.erase(0, text.size() - std::min(text.size(), max_log_tail_size));
  return text.empty() ? text : ": " + text;
}

}  // namespace

Supervisor::Supervisor(TaskQueue& tasks, int output_descriptor, ExitHandler handle_unexpected_exit)
    : tasks_(tasks),
      output_descriptor_(output_descriptor),
      handle_unexpected_exit_(std::move(handle_unexpected_exit)) {
  // A parent that ignores SIGCHLD would pass that on, and no exit would be reported.
  std::signal(SIGCHLD, SIG_DFL);
  workers_.resize(std::clamp(static_cast<unsigned>(count_usable_cores()), 2U, max_worker_count));
  for (auto& worker : workers_) {
    // A process has at most one job, which bounds the queue.
    worker = std::make_unique<BackgroundWorker>(SIZE_MAX);
  }
}

Supervisor::~Supervisor() {
  is_stopping_ = true;
  release_realtime_priorities();
  // The end of a worker thread kills the processes that it started, reported or not.
  workers_.clear();
  while (wait(nullptr) > 0 || errno == EINTR) {
  }
}

Supervisor::ProcessIndex Supervisor::add_process(std::string name, ProcessCommand command) {
  processes_.push_back({std::move(name), std::move(command)});
  return processes_.size() - 1;
}

void Supervisor::start_process(ProcessIndex index) {
  processes_[index].should_run = true;
  submit_next_job(index);
}

void Supervisor::stop_process(ProcessIndex index, int signal) {
  Process& process = processes_[index];
  process.should_run = false;
  // A killed process can linger in a disk operation, and its exit status will still say SIGKILL.
  if (!has_exited(index) && process.stop_signal != SIGKILL) {
    process.stop_signal = signal;
  }
  if (process.pid != 0) {
    kill(process.pid, signal);
  }
  set_paused(index, false);
}

void Supervisor::release_realtime_priorities() {
  const sched_param parameters{};
  for (const auto& [pid, index] : indices_) {
    sched_setscheduler(pid, SCHED_OTHER | SCHED_RESET_ON_FORK, &parameters);
  }
}

void Supervisor::set_paused(ProcessIndex index, bool is_paused) {
  Process& process = processes_[index];
  is_paused = is_paused && process.should_run;
  if (std::exchange(process.should_pause, is_paused) != is_paused && process.pid != 0) {
    kill(process.pid, is_paused ? SIGSTOP : SIGCONT);
  }
}

void Supervisor::add_disk_operation(ProcessIndex index, DiskOperation operation) {
  processes_[index].disk_operations.push_back(std::move(operation));
  submit_next_job(index);
}

void Supervisor::submit_next_job(ProcessIndex index) {
  Process& process = processes_[index];
  const bool should_start = process.should_run && process.pid == 0;
  if (process.has_job || process.stop_signal != 0 ||
      (!should_start && process.disk_operations.empty())) {
    return;
  }
  process.has_job = true;
  const auto job = [this, index, should_start, &command = process.command,
                    operations = std::exchange(process.disk_operations, {})] {
    if (is_stopping_) {
      return;
    }
    try {
      for (const DiskOperation& operation : operations) {
        operation();
      }
      const pid_t pid = should_start ? spawn_process(command, output_descriptor_) : 0;
      tasks_.post([this, index, pid] { finish_job(index, pid); });
    } catch (const std::exception&) {
      tasks_.post_exception();
    }
  };
  RAS_CHECK(workers_[index % workers_.size()]->try_submit(job), "no room for {}", process.name);
}

void Supervisor::finish_job(ProcessIndex index, pid_t started_pid) {
  Process& process = processes_[index];
  process.has_job = false;
  if (const auto early_exit = early_exits_.extract(started_pid)) {
    handle_exit(index, early_exit.mapped());
    return;
  }
  if (started_pid != 0) {
    process.pid = started_pid;
    indices_[started_pid] = index;
    if (process.stop_signal != 0 || process.should_pause) {
      kill(started_pid, process.stop_signal != 0 ? process.stop_signal : SIGSTOP);
    }
  } else if (process.pid == 0) {
    process.stop_signal = 0;
  }
  submit_next_job(index);
}

void Supervisor::reap_processes() {
  int wait_status = 0;
  for (pid_t pid = 0; (pid = waitpid(-1, &wait_status, WNOHANG)) > 0;) {
    if (const auto entry = indices_.extract(pid)) {
      handle_exit(entry.mapped(), wait_status);
    } else {
      early_exits_[pid] = wait_status;
    }
  }
}

void Supervisor::handle_exit(ProcessIndex index, int wait_status) {
  Process& process = processes_[index];
  process.pid = 0;
  const int stop_signal = std::exchange(process.stop_signal, 0);
  const bool has_ended_by_request =
      stop_signal != 0 && (WIFSIGNALED(wait_status) ? WTERMSIG(wait_status) == stop_signal
                                                    : WEXITSTATUS(wait_status) == 0);
  if (stop_signal == 0) {
    process.should_run = process.should_pause = false;
  }
  if (!has_ended_by_request) {
    handle_unexpected_exit_(index,
                            fmt::format("{} {}{}", process.name, describe_wait_status(wait_status),
                                        read_last_output(process.command.error_file)));
  }
  submit_next_job(index);
}

}  // namespace ras::sim
