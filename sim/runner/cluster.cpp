#include "sim/runner/cluster.hpp"

#include <fcntl.h>

#include <csignal>
#include <ranges>

#include "scheme/protocol/timing.hpp"
#include "sim/runner/console_output.hpp"

namespace ras::sim {
namespace {

constexpr int log_pipe_size = 1 << 20;
/// Small enough that a burst of log lines delays a step by less than a millisecond.
constexpr std::size_t log_batch_size = 8192;
constexpr Duration poll_interval = 20ms;
constexpr Duration start_up_timeout = 90s;
constexpr Duration stop_timeout = 10s;
/// Every feeder sends at least once a second. This allows for one lost message.
constexpr Duration telemetry_completion_time = 2200ms;
/// Keeps steps at whole seconds from coinciding with table switches, unless they ask to.
constexpr Duration start_offset = 250ms;

std::array<FileDescriptor, 2> open_log_pipe() {
  std::array<int, 2> ends{};
  check_system_call(pipe2(ends.data(), O_CLOEXEC), "pipe2");
  check_system_call(fcntl(ends[0], F_SETFL, O_NONBLOCK), "fcntl");
  // If the user's limit refuses this, the nodes' own log queues absorb the bursts.
  fcntl(ends[0], F_SETPIPE_SZ, log_pipe_size);
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

}  // namespace

Cluster::SignalMask::SignalMask() {
  block_signals({SIGINT, SIGTERM, SIGHUP, SIGCHLD, SIGPIPE});
}

Cluster::Cluster(const Deployment& deployment)
    : deployment_(deployment),
      log_pipe_(open_log_pipe()),
      monitor_(deployment.get_output().get_path(),
               {[this](NodeId node) { nodes_.handle_start(node); },
                std::bind_front(&Cluster::handle_push, this)}),
      equipment_(deployment.get_grid(), deployment.make_equipment_config()),
      api_(deployment.make_api_options()),
      tables_(api_, deployment.get_output().get_tables_path(), tasks_),
      supervisor_(tasks_, log_pipe_[1].get(),
                  std::bind_front(&Cluster::handle_unexpected_exit, this)),
      nodes_(deployment, supervisor_, availability_) {
  loop_.watch_signals({SIGINT, SIGTERM, SIGHUP, SIGCHLD},
                      std::bind_front(&Cluster::handle_signal, this));
  loop_.watch(log_pipe_[0].get(), 0, [this] { read_log_pipe(); });
}

void Cluster::start_test_bed() {
  const auto start = [&](const std::string& subcommand, const std::filesystem::path& config_file,
                         std::optional<std::uint32_t> index) {
    supervisor_.start_process(
        supervisor_.add_process(index ? fmt::format("{}:{}", subcommand, *index) : subcommand,
                                deployment_.make_test_bed_command(subcommand, config_file, index)));
  };
  const auto emulator_file = deployment_.get_test_bed_path("emulator.config");
  const auto equipment_file = deployment_.get_test_bed_path("equipment.config");
  write_emulator_config(emulator_file, deployment_.get_emulator_config());
  equipment_.write_config(equipment_file);
  start("emulator", emulator_file, {});
  start("grid", equipment_file, {});
  try {
    emulator_.emplace(deployment_.get_emulator_config());
  } catch (const std::runtime_error&) {
    // If the emulator has exited, its own message says more.
    wait_until([] { return false; }, poll_interval);
    throw;
  }
  availability_.record_network(emulator_->get_model(), read_wall_clock());

  // The controllers elect a leader while the others start.
  nodes_.start_nodes(Role::controller);
  for (std::uint32_t site = 0; site < deployment_.get_grid().detector_sites.size(); ++site) {
    if (deployment_.is_local({Role::detector, 2 * site})) {
      start("relay", equipment_file, site);
    }
  }
  for (SubstationId id = 0; id < deployment_.get_grid().substations.size(); ++id) {
    if (deployment_.is_local({Role::substation, id})) {
      start("feeder", equipment_file, id);
    }
  }
}

void Cluster::start_local_processes() {
  raise_resource_limits();
  start_test_bed();
  nodes_.start_nodes(Role::detector);
  nodes_.start_nodes(Role::substation);
  streams_.emplace(api_.get_controllers(), deployment_.get_output().get_path(), tasks_);
}

void Cluster::start_processes() {
  start_local_processes();
  wait_until_armed();
  is_armed_ = true;
  monitor_.start_recording_alarms();
}

// The first tables arm nothing at substations that were silent or degraded at their snapshot.
void Cluster::wait_until_armed() {
  const std::size_t node_count = deployment_.count_local_nodes();
  require_start_up([&] { return nodes_.get_started_count() == node_count; }, "every node to start");
  TimePoint complete_at = read_wall_clock() + telemetry_completion_time;
  print_line("Started {} processes; waiting for a table made from complete telemetry",
             get_process_count());
  require_start_up([&] { return monitor_.get_armed_count() == node_count; }, "every node to arm");
  if (monitor_.has_raised_alarm("degraded")) {
    complete_at = std::max(complete_at, read_wall_clock() + telemetry_completion_time);
  }
  require_start_up([&] { return streams_->get_connected_count() == api_.get_controllers().size(); },
                   "the event stream of every controller");
  require_start_up(
      [&] {
        return last_push_ && last_push_->activation_time - timing::snapshot_lead >= complete_at;
      },
      "a table from the controllers");
  // A large table can take longer to fetch than the next one takes to arrive.
  const Version first_version = last_push_->version;
  require_start_up([&] { return tables_.has_table_since(first_version); },
                   "the download of a table");
  if (last_push_->activation_time + start_offset < read_wall_clock()) {
    const Version active_version = last_push_->version;
    require_start_up([&] { return last_push_->version > active_version; }, "the next table");
  }
  const TimePoint armed_at = last_push_->activation_time + start_offset;
  while (read_wall_clock() < armed_at) {
    run_once(armed_at);
  }
}

void Cluster::require_start_up(const std::function<bool()>& condition,
                               std::string_view expectation) {
  if (!wait_until(condition, start_up_timeout)) {
    throw std::runtime_error(fmt::format(
        "waited {} s for {}: of {} nodes, {} have started and {} are armed; see log.jsonl",
        start_up_timeout / 1s, expectation, deployment_.count_local_nodes(),
        nodes_.get_started_count(), monitor_.get_armed_count()));
  }
}

void Cluster::stop_processes() {
  monitor_.stop_recording_alarms();
  supervisor_.release_realtime_priorities();
  const std::size_t node_count = deployment_.get_plan().get_node_count();
  // The nodes stop first, so that the equipment records their last commands.
  for (const auto& [first, end] :
       {std::pair<std::size_t, std::size_t>(0, node_count), {node_count, get_process_count()}}) {
    const auto indices = std::views::iota(first, end);
    for (const int signal : {SIGTERM, SIGKILL}) {
      std::ranges::for_each(indices, [&](auto index) {
        // A paused node would act on stale input if it were resumed to stop.
        supervisor_.stop_process(index, supervisor_.is_paused(index) ? SIGKILL : signal);
      });
      wait_until(
          [&] {
            return std::ranges::all_of(indices,
                                       [&](auto index) { return supervisor_.has_exited(index); });
          },
          stop_timeout);
    }
  }
  streams_.reset();
  run_once(read_wall_clock());
}

void Cluster::run_once(TimePoint deadline) {
  const TimePoint now = read_wall_clock();
  loop_.run_once(read_monotonic_clock() + (std::min(deadline, now + 1s) - now));
  tasks_.run_tasks();
  update_api_candidates();
}

bool Cluster::wait_until(const std::function<bool()>& condition, Duration timeout) {
  const Duration deadline = read_monotonic_clock() + timeout;
  while (!condition()) {
    if (read_monotonic_clock() >= deadline) {
      return false;
    }
    run_once(read_wall_clock() + poll_interval);
  }
  return true;
}

void Cluster::update_api_candidates() {
  std::vector<std::uint32_t> candidates;
  const std::uint32_t count = deployment_.get_plan().controller_count;
  for (std::uint32_t offset = 0; offset < count; ++offset) {
    const std::uint32_t controller = (monitor_.get_leader() + offset) % count;
    if (availability_.is_up({Role::controller, controller})) {
      candidates.push_back(controller);
    }
  }
  api_.set_candidates(std::move(candidates));
}

void Cluster::read_log_pipe() {
  std::array<char, log_batch_size> buffer{};
  if (const ssize_t size = read(log_pipe_[0].get(), buffer.data(), buffer.size()); size > 0) {
    monitor_.add_output({buffer.data(), static_cast<std::size_t>(size)}, read_wall_clock());
  }
}

void Cluster::handle_signal(int signal) {
  if (signal != SIGCHLD) {
    throw Interrupted{signal};
  }
  supervisor_.reap_processes();
}

void Cluster::set_push_handler(std::function<void(const TablePush&)> handler) {
  push_handler_ = std::move(handler);
  if (push_handler_ && last_push_) {
    push_handler_(*last_push_);
  }
}

void Cluster::handle_push(const TablePush& push) {
  last_push_ = push;
  tables_.add_push(push);
  if (push_handler_) {
    push_handler_(push);
  }
}

void Cluster::handle_unexpected_exit(Supervisor::ProcessIndex index, const std::string& message) {
  if (!is_armed_ || index >= deployment_.get_plan().get_node_count()) {
    throw std::runtime_error(message);
  }
  nodes_.handle_crash(deployment_.get_plan().get_node(index));
  add_failure(message);
}

void Cluster::add_failure(std::string message) {
  print_line("FAILURE: {}", message);
  failures_.push_back(std::move(message));
}

}  // namespace ras::sim
