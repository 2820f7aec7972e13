#include "field/daemon/field_daemon.hpp"

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/errors.hpp"
#include "base/scheduling.hpp"
#include "field/daemon/field_daemon_parameters.hpp"
#include "field/daemon/service_watchdog.hpp"
#include "field/daemon/stored_files.hpp"
#include "scheme/protocol/frame.hpp"
#include "scheme/protocol/queue_time.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// A state machine has at most one write of each file in progress, and adds one at its stop.
/// The daemon adds the copy of FirstFeeders, and the replay windows, also at its stop.
constexpr std::size_t max_queued_writes = 6;
/// A flood of datagrams extends a hold by at most this many batches.
constexpr std::size_t max_queued_batch_count = 32;
constexpr std::size_t max_telemetry_segment_count = 32;

}  // namespace

FieldDaemon::FieldDaemon(std::filesystem::path config_path, NodeConfig config, FieldNode& node,
                         bool is_restart)
    : config_path_(std::move(config_path)),
      config_(std::move(config)),
      node_(node),
      log_(to_string(config_.node)),
      authenticator_(config_.node, config_.keys),
      wan_(config_.node, config_.wan, {TrafficClass::protection, TrafficClass::control}),
      unicast_(config_),
      station_lan_(config_.station_lan, node.get_time(read_monotonic_clock()), is_restart) {
  datagram_.reserve(max_datagram_size);
  for (const TrafficClass traffic_class : {TrafficClass::protection, TrafficClass::control}) {
    wan_.watch(loop_, traffic_class,
               [this](const Datagram& datagram) { handle_datagram(datagram); });
  }
  // A detector's trip path starts on the station LAN; a substation receives measurements there.
  const int station_priority = config_.node.role == Role::detector ? -1 : 1;
  loop_.watch(station_lan_.get_descriptor(), station_priority, [this] {
    handle_station_messages(station_lan_.receive(node_.get_time(read_monotonic_clock())));
  });
  if (const int descriptor = station_lan_.get_change_descriptor(); descriptor >= 0) {
    loop_.watch(descriptor, station_priority, [this] { station_lan_.handle_network_changes(); });
  }
  wan_.watch_addresses(loop_);
  loop_.watch_signals({SIGTERM, SIGINT, SIGHUP}, [this](int signal) { handle_signal(signal); });
  node_.defer_table_decoding();
  if (!config_.wan.multicast) {
    node_.disable_multicast(config_.wan.unicast_rate_mbit_s);
  }
}

void FieldDaemon::run() {
  const std::jthread watchdog = start_service_watchdog(loop_);
  minimize_timer_slack();
  log_.write("started", {{"is_realtime", request_realtime_priority()}});
  update_accepted_detectors();
  announce_configuration();
  while (!loop_.is_stopped()) {
    run_completions();
    // A wake-up for a repeat changes nothing, and then reads none of the node's cold state.
    if (!deadline_ || read_monotonic_clock() >= *deadline_) {
      handle_timers();
      deadline_ = get_deadline();
    }
    const Duration due_at = std::max(*deadline_, read_monotonic_clock());
    loop_.run_once(*deadline_);
    wake_up_delay_ = read_monotonic_clock() - due_at;
  }
  finish_commands();
  log_counters();
  node_.handle_stop(read_monotonic_clock());
  execute_actions();
  store_replay_windows(true);
  // This finishes the queued writes.
  disk_writer_.reset();
}

void FieldDaemon::finish_commands() {
  while (station_lan_.has_command()) {
    std::this_thread::sleep_for(station_lan_.get_deadline() -
                                node_.get_time(read_monotonic_clock()));
    station_lan_.handle_timers(node_.get_time(read_monotonic_clock()));
  }
}

void FieldDaemon::handle_datagram(const Datagram& datagram) {
  if (const auto type = find_probe_type(datagram.payload)) {
    return handle_probe(datagram, *type);
  }
  if (is_event_notice(datagram.payload) && screen_notice(datagram.payload)) {
    return;
  }
  if (is_table_fragment(datagram.payload) && screen_fragment(datagram.payload)) {
    return;
  }
  handle_deferred_notices();
  open_datagram(datagram.payload, datagram.received_at);
}

void FieldDaemon::handle_probe(const Datagram& datagram, ProbeType type) {
  const ByteView probe = datagram.payload;
  const Duration monotonic = read_monotonic_clock();
  if (config_.node.role == Role::detector) {
    const auto substation = type == ProbeType::echo
                                ? path_meter_.handle_echo(probe, node_.get_time(monotonic))
                                : std::nullopt;
    // Only a release that reads path notices sends echoes.
    if (substation) {
      path_meter_.set_path_key(*substation, authenticator_.derive_path_key(*substation));
    }
    return;
  }
  path_monitor_.handle_datagram(probe, monotonic);
  if (type == ProbeType::timed) {
    const Duration age = read_wall_clock() - datagram.received_at;
    wan_.send(TrafficClass::control,
              Destination::to_node({Role::detector, get_probe_detector(probe)}),
              probe[2] == 0 ? Planes::a : Planes::b,
              make_probe_echo(probe, config_.node.index, node_.get_time(monotonic) - age));
  }
}

bool FieldDaemon::screen_fragment(ByteView datagram) {
  const Duration monotonic = read_monotonic_clock();
  const auto fingerprint = recent_fragments_.compute_fingerprint(datagram);
  if (recent_fragments_.contains(fingerprint, monotonic)) {
    return true;
  }
  recent_fragments_.add(fingerprint, monotonic);
  return false;
}

bool FieldDaemon::screen_notice(ByteView datagram) {
  const auto verdict = notice_filter_.screen_datagram(datagram, read_monotonic_clock());
  if (verdict != NoticeFilter::Verdict::dropped) {
    deadline_.reset();
  }
  return verdict != NoticeFilter::Verdict::due;
}

void FieldDaemon::handle_deferred_notices() {
  for (const Bytes& datagram : notice_filter_.take_deferred_datagrams()) {
    if (notice_filter_.is_still_needed(datagram, read_monotonic_clock())) {
      open_datagram(datagram, std::nullopt);
    }
  }
}

void FieldDaemon::open_datagram(ByteView datagram, std::optional<TimePoint> received_at) {
  ReceivedMessage other;
  ReceivedMessage& received = is_event_notice(datagram) ? last_notice_ : other;
  const auto is_redundant = [this, monotonic = read_monotonic_clock()](const EventRecord& record) {
    return !node_.is_record_new(record, monotonic);
  };
  if (const auto cause = authenticator_.open(datagram, received, std::cref(is_redundant))) {
    node_.count_drop(*cause);
    return;
  }
  const ClockReading clocks = read_clocks();
  discount_queue_time(received.message, clocks.wall - received_at.value_or(clocks.wall));
  node_.handle_message(received, clocks.monotonic);
  execute_actions();
}

void FieldDaemon::handle_station_messages(std::span<const StationMessage> messages) {
  const Duration monotonic = read_monotonic_clock();
  for (const StationMessage& message : messages) {
    node_.handle_relay_message(message.relay_message, message.age, monotonic);
    if (message.has_missed_state) {
      node_.handle_missed_state(message.samples);
    }
    node_.handle_samples(message.samples, message.age, monotonic);
  }
  node_.set_alarm(FieldAlarm::station_lan_failure, station_lan_.has_expired_subscription() ||
                                                       station_lan_.has_rejecting_bay() ||
                                                       station_lan_.has_send_failure());
  execute_actions();
}

void FieldDaemon::handle_signal(int signal) {
  if (signal != SIGHUP) {
    log_.write("stopping", {{"signal", signal}, {"sender_pid", loop_.get_signal_sender_pid()}});
    loop_.stop();
    return;
  }
  try {
    reload_keys_and_routes(config_path_, config_);
    wan_.replace_routes(config_.wan);
    update_accepted_detectors();
    announce_configuration();
  } catch (const InputError& error) {
    log_.write("reload_failed", {{"error", error.what()}});
  }
}

void FieldDaemon::update_accepted_detectors() {
  const KeyRing keys = add_detector_keys(config_.keys, node_.get_event_sources());
  authenticator_ = Authenticator(config_.node, keys);
  path_monitor_.add_detectors(keys.epochs.front().detector_public_keys.size(),
                              read_monotonic_clock());
  if (config_.node.role == Role::detector) {
    restart_probes();
  }
}

// A new Authenticator has no path keys, and the next sweep derives them again.
void FieldDaemon::restart_probes() {
  probe_schedule_.emplace(config_.node.index, config_.wan, read_monotonic_clock());
  for (std::uint32_t index = 0; index < path_meter_.get_paths().size(); ++index) {
    path_meter_.set_path_key(index, false);
  }
}

void FieldDaemon::announce_configuration() {
  const KeyRing& keys = config_.keys;
  node_.set_provisioned_model(
      {config_.layout.model_revision, config_.equipment_digest,
       config_.node.role == Role::substation ? std::optional(config_.zone) : std::nullopt});
  node_.set_key_epochs(list_key_epochs(keys));
  log_.write("keys_loaded",
             {{"sending_epoch", keys.sending_epoch}, {"epochs", list_key_epochs(keys)}});
}

// A hold waits for the reports that arrive within it. Ending it before they are read would put a
// substation that was stalled on another version than the others. Likewise, a breaker has failed
// only if no queued position shows it open.
ClockReading FieldDaemon::read_queued_input() {
  // Such a trip is late anyway, and what stalled this process can have stalled the host's network.
  if (wake_up_delay_ > timing::trip_deadline - timing::arrival_bound) {
    const Duration end = read_monotonic_clock() + FieldDaemonParameters::stall_recovery_time;
    while (read_monotonic_clock() < end) {
      loop_.run_once(end);
    }
  }
  for (std::size_t count = 0; count < max_queued_batch_count; ++count) {
    const ClockReading clocks = read_clocks();
    if (!loop_.run_once(clocks.monotonic)) {
      return clocks;
    }
  }
  return read_clocks();
}

void FieldDaemon::handle_timers() {
  Duration monotonic = read_monotonic_clock();
  if (monotonic >= notice_filter_.get_deadline()) {
    handle_deferred_notices();
  }
  if (monotonic >= node_.get_deadline()) {
    const ClockReading clocks =
        config_.node.role == Role::substation ? read_queued_input() : read_clocks();
    monotonic = clocks.monotonic;
    node_.handle_timer(clocks);
    execute_actions();
  }
  const TimePoint now = node_.get_time(monotonic);
  if (now >= station_lan_.get_deadline()) {
    handle_station_messages(station_lan_.handle_timers(now));
  }
  if (unicast_.get_deadline() != Duration::max()) {
    send_unicast_batches();
  }
  if (probe_schedule_) {
    send_path_probes(monotonic);
  } else if (monotonic >= path_check_due_at_) {
    path_check_due_at_ = monotonic + FieldDaemonParameters::path_check_interval;
    node_.set_failed_paths(path_monitor_.list_failed_paths(monotonic));
  }
  if (monotonic >= counters_due_at_) {
    counters_due_at_ = monotonic + FieldDaemonParameters::counters_interval;
    log_counters();
    store_replay_windows(false);
  }
}

Duration FieldDaemon::get_deadline() const {
  const TimePoint station_deadline = station_lan_.get_deadline();
  const Duration clock_offset = node_.get_time({}).time_since_epoch();
  return std::min({node_.get_deadline(), station_deadline.time_since_epoch() - clock_offset,
                   probe_schedule_ ? probe_schedule_->get_deadline() : Duration::max(),
                   unicast_.get_deadline(), notice_filter_.get_deadline()});
}

void FieldDaemon::send_message(const OutgoingMessage& outgoing) {
  authenticator_.seal(outgoing.destination, outgoing.message, datagram_);
  if (outgoing.unicast_round) {
    const Duration monotonic = read_monotonic_clock();
    const Duration age =
        node_.get_time(monotonic) - std::get<EventNotice>(outgoing.message).event.detected_at;
    unicast_.add_round(*outgoing.unicast_round, outgoing.planes,
                       {datagram_, authenticator_.encode_path_notice(outgoing.message)},
                       path_meter_.get_paths(), monotonic - age, monotonic);
  } else if (std::holds_alternative<Telemetry>(outgoing.message)) {
    queue_telemetry(outgoing.planes);
  } else {
    wan_.send_message(outgoing, datagram_);
  }
}

void FieldDaemon::queue_telemetry(Planes planes) {
  if (planes != telemetry_planes_ || datagram_.size() != telemetry_segment_size_ ||
      telemetry_segments_.size() == max_telemetry_segment_count * telemetry_segment_size_) {
    send_telemetry_segments();
  }
  telemetry_planes_ = planes;
  telemetry_segment_size_ = datagram_.size();
  telemetry_segments_.insert(telemetry_segments_.end(), datagram_.begin(), datagram_.end());
}

void FieldDaemon::send_telemetry_segments() {
  if (!telemetry_segments_.empty()) {
    wan_.send_segments(TrafficClass::telemetry, Destination::to_controllers(), telemetry_planes_,
                       telemetry_segments_, static_cast<std::uint16_t>(telemetry_segment_size_));
    telemetry_segments_.clear();
  }
}

void FieldDaemon::send_unicast_batches() {
  for (std::size_t plane = 0; plane < plane_count; ++plane) {
    const auto copies = unicast_.take_batch(plane, read_monotonic_clock());
    std::vector<Bytes> sealed(copies.size());
    std::vector<NodeDatagram> datagrams;
    datagrams.reserve(copies.size());
    for (const auto& [notice, node, uses_path_key] : copies) {
      Bytes& own = sealed[datagrams.size()];
      const bool is_sealed =
          uses_path_key && authenticator_.seal_path_notice(node.index, notice->path_content, own);
      datagrams.push_back({node, is_sealed ? own : notice->signed_datagram});
    }
    wan_.send_to_nodes(TrafficClass::protection, plane, datagrams);
  }
}

void FieldDaemon::send_path_probes(Duration monotonic) {
  if (!config_.wan.multicast && !probe_schedule_->is_measuring() &&
      node_.get_format_level() >= FormatLevel::level_1) {
    if (const auto entry_size = node_.find_largest_entry_size()) {
      probe_schedule_->start_measurement(*entry_size, monotonic);
    }
  }
  for (const Destination& destination : probe_schedule_->take_due_destinations(monotonic)) {
    for (std::size_t plane = 0; plane < plane_count; ++plane) {
      const Planes planes = plane == 0 ? Planes::a : Planes::b;
      if (probe_schedule_->is_batch_timed()) {
        wan_.send(
            TrafficClass::protection, destination, planes,
            path_meter_.make_probe(destination.node.index, plane, probe_schedule_->get_period(),
                                   node_.get_time(read_monotonic_clock())));
      } else {
        wan_.send(TrafficClass::protection, destination, planes,
                  make_path_probe(config_.node.index, plane));
      }
    }
  }
}

void FieldDaemon::execute_actions() {
  deadline_.reset();
  FieldActions& actions = node_.get_actions();
  // An alarm is dated before the commands that raise it, however long they take.
  const Duration monotonic = read_monotonic_clock();
  if (!actions.commands.empty()) {
    station_lan_.publish(actions.commands, node_.get_time(monotonic));
  }
  for (const BreakerCommand& command : actions.commands) {
    if (command.event && command.event->is_test && !station_lan_.is_delivered(command)) {
      node_.cancel_test_confirmation(command);
    }
  }
  for (const OutgoingMessage& outgoing : actions.messages) {
    send_message(outgoing);
  }
  send_telemetry_segments();
  for (FileWrite& write : actions.writes) {
    submit_write(std::move(write));
  }
  for (TableDecoding& decoding : actions.decodings) {
    submit_decoding(std::move(decoding));
  }
  for (const AlarmChange& change : actions.alarms) {
    log_.write_alarm(field_alarm_names.at(static_cast<std::size_t>(change.alarm)), change.is_active,
                     {}, monotonic);
  }
  for (const EventId& event : actions.losses) {
    log_.write("loss", {{"event_id", to_string(event)}});
  }
  for (const auto& [event, cause, duration] : actions.waits) {
    log_.write(
        "trip_wait",
        {{"event_id", to_string(event)}, {"cause", to_string(cause)}, {"wait_us", duration / 1us}});
  }
  if (actions.has_new_event_sources) {
    update_accepted_detectors();
  }
  if (actions.has_become_armed) {
    log_.write("armed");
    // A table confirms the feeder IDs: it needs the keys of the same provisioning, and its
    // controllers have checked that provisioning against their own data.
    if (config_.node.role == Role::substation) {
      submit_disk_job([this] {
        first_feeders_.store_copy();
        identity_files_.restore_missing_files();
      });
    }
  }
  actions.clear();
}

void FieldDaemon::submit_disk_job(BackgroundWorker::Job job) {
  if (!disk_writer_) {
    disk_writer_.emplace(max_queued_writes);
  }
  const bool is_queued = disk_writer_->try_submit(std::move(job));
  RAS_CHECK(is_queued, "more than {} writes in progress", max_queued_writes);
}

void FieldDaemon::submit_write(FileWrite write) {
  submit_disk_job([this, write = std::move(write)] {
    identity_files_.restore_missing_files();
    bool is_durable = true;
    try {
      write_stored_file(config_.data_directory, write);
    } catch (const std::system_error& error) {
      is_durable = false;
      log_.write("write_failed", {{"error", error.what()}});
    }
    post_completion([this, file = write.file, is_durable] {
      node_.handle_write_result(file, is_durable, read_monotonic_clock());
    });
  });
}

void FieldDaemon::store_replay_windows(bool is_stopping) {
  if (auto due = replay_windows_.take_due_content(read_monotonic_clock(), is_stopping)) {
    submit_disk_job([this, content = std::move(*due)] {
      try {
        replay_windows_.write_content(content);
      } catch (const std::system_error& error) {
        log_.write("write_failed", {{"error", error.what()}});
      }
      post_completion([this] { replay_windows_.handle_write_end(); });
    });
  }
}

void FieldDaemon::submit_decoding(TableDecoding decoding) {
  const auto job = [this, shared = std::make_shared<TableDecoding>(std::move(decoding))] {
    shared->decode_table();
    post_completion(
        [this, shared] { node_.handle_decoded_table(std::move(*shared), read_monotonic_clock()); });
  };
  // The receiver does not fetch a complete table again, so none may be dropped.
  if (!table_decoder_.try_submit(job)) {
    job();
  }
}

void FieldDaemon::post_completion(Completion completion) {
  {
    const std::lock_guard lock(completions_mutex_);
    completions_.push_back(std::move(completion));
  }
  has_completions_ = true;
  loop_.wake();
}

void FieldDaemon::run_completions() {
  if (!has_completions_.exchange(false)) {
    return;
  }
  std::vector<Completion> completions;
  {
    const std::lock_guard lock(completions_mutex_);
    completions.swap(completions_);
  }
  for (const Completion& completion : completions) {
    completion();
  }
  execute_actions();
}

void FieldDaemon::log_counters() {
  nlohmann::json counters = nlohmann::json::object();
  std::uint64_t total = 0;
  const auto add_counts = [&](const auto& names, const auto& counts) {
    for (std::size_t index = 0; index < names.size(); ++index) {
      if (counts[index] > 0) {
        counters[std::string(names[index])] = counts[index];
        total += counts[index];
      }
    }
  };
  add_counts(drop_cause_names, node_.get_drop_counts());
  add_counts(station_drop_names, station_lan_.get_drop_counts());
  add_counts(std::array{"wan_send_failed"}, std::array{wan_.get_send_failure_count()});
  if (std::exchange(logged_drop_total_, total) != total) {
    log_.write("counters", std::move(counters));
  }
}

}  // namespace ras
