#include "controller/daemon/controller_daemon.hpp"

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/errors.hpp"
#include "base/parallel_for.hpp"
#include "base/scheduling.hpp"
#include "config/file_names.hpp"
#include "controller/daemon/account_files.hpp"
#include "controller/daemon/archive_files.hpp"
#include "controller/daemon/controller_daemon_parameters.hpp"
#include "controller/daemon/controller_files.hpp"
#include "controller/daemon/controller_log.hpp"
#include "field/daemon/daemon_program.hpp"
#include "field/daemon/path_supervision.hpp"
#include "field/daemon/service_watchdog.hpp"
#include "scheme/protocol/queue_time.hpp"

namespace ras {
namespace {

constexpr unsigned max_computation_thread_count = 16;
/// Added to the nice value of the threads that compute tables.
constexpr int table_nice_increment = 5;
/// The AC check must not take a processor from a table.
constexpr int ac_check_nice_increment = 15;

void set_worker_priority(bool is_background) {
  lower_thread_priority(is_background ? ac_check_nice_increment : table_nice_increment);
  if (is_background) {
    mark_background_thread();
  }
}

std::size_t get_computation_thread_count() {
  // One processor is left for the main loop, and more on a large host.
  const auto core_count = static_cast<unsigned>(count_usable_cores());
  return std::clamp(core_count - std::max(1U, core_count / 8), 1U, max_computation_thread_count);
}

ComputationResult run_computation(const Computation& computation) {
  std::optional<ForegroundScope> foreground;
  if (computation.kind == ComputationKind::table) {
    foreground.emplace(timing::table_period * 3 / 4);
  }
  return computation.run(get_computation_thread_count());
}

}  // namespace

ControllerDaemon::ControllerDaemon(std::filesystem::path config_path,
                                   const ControllerConfig& config)
    : ControllerDaemon(std::move(config_path), config, load_controller_setup(config),
                       RaftStore(config.node.data_directory, config.node.layout.deployment_id)) {}

ControllerDaemon::ControllerDaemon(std::filesystem::path config_path,
                                   const ControllerConfig& config, const ControllerSetup& setup,
                                   RaftStore store)
    : config_path_(std::move(config_path)),
      config_(config.node),
      self_(config_.node),
      log_(to_string(self_)),
      authenticator_(self_, config_.keys),
      controller_(create_controller(setup, store)),
      gateway_(controller_, mailbox_, setup.consensus.seed),
      wan_(self_, config_.wan,
           {TrafficClass::protection, TrafficClass::control, TrafficClass::telemetry}),
      ingest_(wan_, self_, config_.keys),
      store_writer_(std::move(store), [this](std::optional<std::string> error) {
        // A store fails one write when it has been deleted, and the next one writes it again.
        identity_files_.restore_missing_files();
        mailbox_.post([this, error = std::move(error)] { handle_write_completion(error); });
      }) {
  for (const TrafficClass traffic_class : {TrafficClass::protection, TrafficClass::control}) {
    for (std::size_t plane = 0; plane < plane_count; ++plane) {
      wan_.watch(
          loop_, traffic_class,
          [this, plane](const Datagram& datagram) { handle_datagram(datagram, plane); },
          plane == 0 ? Planes::a : Planes::b);
    }
  }
  wan_.watch_addresses(loop_);
  loop_.watch_signals({SIGTERM, SIGINT, SIGHUP}, [this](int signal) { handle_signal(signal); });
  for (std::size_t kind = 0; kind < workers_.size(); ++kind) {
    workers_[kind].emplace(2);
    if (static_cast<ComputationKind>(kind) != ComputationKind::makeup) {
      const bool is_background = is_background_kind(static_cast<ComputationKind>(kind));
      RAS_CHECK(workers_[kind]->try_submit([=] { set_worker_priority(is_background); }),
                "worker {} is full", kind);
    }
  }
  controller_.add_accounts(load_accounts(config));
  gateway_.publish_view(read_monotonic_clock());
  account_watcher_ = start_account_watcher(config, gateway_, log_, [this](AccountList accounts) {
    mailbox_.post([this, accounts = std::move(accounts)] { controller_.add_accounts(accounts); });
  });
  announce_configuration();
  start_ems_client();
}

void ControllerDaemon::start_ems_client() {
  const std::filesystem::path path = config_path_.parent_path() / file_names::ems;
  if (!std::filesystem::exists(path)) {
    return;
  }
  ems_client_ =
      std::make_unique<ems::Client>(ems::load_config(path), log_, [this](EmsReport report) {
        // Each report has every point, so the next one replaces one that is dropped here.
        if (!has_pending_ems_report_.exchange(true)) {
          mailbox_.post([this, report = std::move(report)] {
            controller_.handle_ems_report(report, read_monotonic_clock());
            has_pending_ems_report_ = false;
          });
        }
      });
}

Controller ControllerDaemon::create_controller(ControllerSetup setup, RaftStore& store) {
  raft::StoredState stored = store.load_state();
  if (!store.get_damage_description().empty()) {
    log_.write("store_discarded", {{"error", store.get_damage_description()}});
  }
  setup.sign_fragments = [this](std::span<TableFragment> fragments) {
    authenticator_.sign_fragments(fragments);
  };
  setup.sign_statement = std::bind_front(&Authenticator::sign_statement, &authenticator_);
  const ClockReading clocks = read_clocks();
  return {std::move(setup), std::move(stored), clocks.monotonic, clocks.wall};
}

void ControllerDaemon::run() {
  const std::jthread watchdog = start_service_watchdog(loop_);
  minimize_timer_slack();
  log_.write("started", {{"is_realtime", request_realtime_priority(report_path_priority)}});
  Duration statistics_due_at =
      read_monotonic_clock() + ControllerDaemonParameters::statistics_interval;
  for (Duration started_at = read_monotonic_clock(); !loop_.is_stopped() && !find_store_fault();) {
    mailbox_.run_calls();
    store_telemetry(read_monotonic_clock());
    const Duration monotonic = read_monotonic_clock();
    execute_output(controller_.take_output(monotonic), monotonic);
    if (monotonic >= statistics_due_at) {
      statistics_due_at = monotonic + ControllerDaemonParameters::statistics_interval;
      const ClockReading clocks = read_clocks();
      controller_.observe_wall_clock(clocks.monotonic, clocks.wall);
      log_statistics();
    }
    const Duration finished_at = read_monotonic_clock();
    longest_cycle_ = std::max(longest_cycle_, finished_at - started_at);
    const Duration deadline = std::min(controller_.get_deadline(),
                                       monotonic + ControllerDaemonParameters::telemetry_interval);
    loop_.run_once(deadline);
    // A cycle counts from when it was due, so that datagrams and a late wake-up are included.
    started_at = std::min(read_monotonic_clock(), std::max(deadline, finished_at));
  }
  controller_.cancel_searches();
  log_statistics();
}

std::optional<StoreFault> ControllerDaemon::find_store_fault() const {
  if (controller_.get_consensus_status().has_conflicting_log) {
    return StoreFault{"conflicting", "the log contradicts the commits of a majority"};
  }
  if (controller_.has_undecodable_snapshot()) {
    return StoreFault{"damaged", "the stored snapshot cannot be decoded"};
  }
  return std::nullopt;
}

void ControllerDaemon::handle_datagram(const Datagram& datagram, std::size_t plane) {
  // Probes go to the event group, but only substations supervise their paths.
  if (is_path_probe(datagram.payload)) {
    return;
  }
  auto result = authenticator_.open(datagram.payload);
  if (const auto* const cause = std::get_if<DropCause>(&result)) {
    controller_.count_drops(*cause);
  } else {
    auto& received = std::get<ReceivedMessage>(result);
    const ClockReading clocks = read_clocks();
    discount_queue_time(received.message, clocks.wall - datagram.received_at);
    controller_.handle_message(received, plane, clocks.monotonic);
  }
}

void ControllerDaemon::handle_signal(int signal) {
  if (signal != SIGHUP) {
    log_.write("stopping", {{"signal", signal}, {"sender_pid", loop_.get_signal_sender_pid()}});
    loop_.stop();
    return;
  }
  try {
    reload_keys_and_routes(config_path_, config_);
    sender_.replace_routes_and_keys(config_.wan, config_.keys);
    authenticator_ = Authenticator(self_, config_.keys);
    ingest_.replace_keys(config_.keys);
    announce_configuration();
  } catch (const InputError& error) {
    log_.write("reload_failed", {{"error", error.what()}});
  }
}

void ControllerDaemon::announce_configuration() {
  const KeyRing& keys = config_.keys;
  controller_.set_provisioning(keys, config_.layout.model_revision);
  log_.write("keys_loaded",
             {{"sending_epoch", keys.sending_epoch}, {"epochs", list_key_epochs(keys)}});
}

void ControllerDaemon::handle_write_completion(const std::optional<std::string>& error) {
  if (error && error != last_write_error_) {
    log_.write("write_failed", {{"error", *error}});
  }
  last_write_error_ = error;
  controller_.handle_write_result(!error, read_monotonic_clock());
}

void ControllerDaemon::store_telemetry(Duration monotonic) {
  ingest_.take_batch(telemetry_);
  controller_.set_telemetry_complete_until(telemetry_.complete_until);
  std::span<const PointSample> samples = telemetry_.samples;
  for (const auto& [sender, sample_count] : telemetry_.origins) {
    controller_.get_telemetry().prefetch_record(samples);
    controller_.handle_samples(sender, samples.first(sample_count), monotonic);
    samples = samples.subspan(sample_count);
  }
  for (std::size_t cause = 0; cause < telemetry_.drop_counts.size(); ++cause) {
    controller_.count_drops(static_cast<DropCause>(cause), telemetry_.drop_counts[cause]);
  }
}

void ControllerDaemon::execute_output(ControllerOutput output, Duration monotonic) {
  log_controller_output(log_, output);
  gateway_.publish_feed(std::move(output.feed), monotonic);
  if (output.write && output.write->keeps_copy && !last_write_error_) {
    log_.write(
        "store_discarded",
        {{"error",
          "an override may have lost commits of this log; it is kept as raft.sqlite.conflicting"}});
  }
  if (output.write && output.write->invalid_entry_index && !last_write_error_) {
    log_.write("store_discarded",
               {{"error", fmt::format("log entry {} is not a command, so the log now ends before "
                                      "it; a copy is kept as raft.sqlite.damaged",
                                      *output.write->invalid_entry_index)}});
  }
  if (output.write) {
    store_writer_.submit_write(std::move(*output.write));
  }
  sender_.send_messages(std::move(output.messages), authenticator_, controller_.get_time({}));
  controller_.set_send_failure_count(wan_.get_send_failure_count());
  for (Computation& computation : output.computations) {
    start_computation(std::move(computation));
  }
  if (output.archive) {
    start_archive_write(std::move(*output.archive));
  }
  gateway_.publish_answers(output.answers, monotonic);
}

void ControllerDaemon::start_computation(Computation computation) {
  const auto kind = static_cast<std::size_t>(computation.kind);
  const bool is_queued =
      workers_.at(kind)->try_submit([this, job = std::move(computation)]() mutable {
        ComputationResult result = run_computation(job);
        const auto working_memory = std::move(result.working_memory);
        // The inputs return too, so that the thread that allocated them frees them.
        mailbox_.post([this, result = std::move(result), inputs = std::move(job)]() mutable {
          controller_.handle_computation_result(std::move(result), read_monotonic_clock());
        });
      });
  RAS_CHECK(is_queued, "more than one computation of kind {} is outstanding", kind);
}

void ControllerDaemon::start_archive_write(ArchiveRequest request) {
  const std::uint64_t first_index = request.batches.begin()->first;
  const bool is_queued =
      archive_writer_.try_submit([this, directory = config_.data_directory / "archive",
                                  request = std::move(request)]() mutable {
        std::optional<std::string> error;
        try {
          write_archive(directory, request);
        } catch (const std::exception& exception) {
          error = exception.what();
        }
        // The request returns too, so that the thread that allocated it frees it.
        mailbox_.post([this, error = std::move(error), inputs = std::move(request)] {
          if (std::exchange(last_archive_error_, error) != error && error) {
            log_.write("write_failed", {{"error", *error}});
          }
          controller_.handle_archive_result(!error, read_monotonic_clock());
        });
      });
  RAS_CHECK(is_queued, "the archive write before that of index {} has not started", first_index);
}

void ControllerDaemon::log_statistics() {
  const ControllerStatus status = gateway_.get_view()->status;
  log_.write("telemetry", {{"received_per_s", status.telemetry_received_per_s},
                           {"table_computation_us", status.table_computation_time.count()},
                           {"longest_cycle_us", std::exchange(longest_cycle_, {}).count()}});
  std::uint64_t total =
      ingest_.get_overflow_count() + wan_.get_overflow_count(TrafficClass::telemetry);
  nlohmann::json counters = {{"telemetry_overflow", total},
                             {"wan_send_failed", status.send_failure_count}};
  total += status.send_failure_count;
  for (std::size_t cause = 0; cause < drop_cause_names.size(); ++cause) {
    counters[std::string(drop_cause_names[cause])] = status.drop_counts[cause];
    total += status.drop_counts[cause];
  }
  if (std::exchange(logged_drop_total_, total) != total) {
    log_.write("counters", std::move(counters));
  }
}

}  // namespace ras
