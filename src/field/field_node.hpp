#pragma once

#include "config/node_config.hpp"
#include "field/confirmation_queue.hpp"
#include "field/field_actions.hpp"
#include "field/file_state.hpp"
#include "field/plane_selector.hpp"
#include "field/table_receiver.hpp"
#include "field/table_store.hpp"
#include "scheme/protocol/envelope.hpp"
#include "scheme/protocol/episode.hpp"
#include "scheme/protocol/node_clock.hpp"

namespace ras {

/// What detectors and substations share: time, tables, the event log, heartbeats and alarms.
///
/// It performs no I/O. After each handle_* call the shell executes get_actions() and clears it,
/// and it calls handle_timer when the monotonic clock reaches get_deadline().
class FieldNode {
 public:
  FieldNode(const FieldNode&) = delete;
  FieldNode& operator=(const FieldNode&) = delete;
  virtual ~FieldNode() = default;

  /// The message must come from Authenticator::open.
  virtual void handle_message(const ReceivedMessage& received, Duration monotonic);
  /// One station LAN message, which the kernel received age ago.
  void handle_samples(std::span<const PointSample> samples, Duration age, Duration monotonic);
  /// The same for its relay inputs, which only a detector has.
  virtual void handle_relay_message(const RelayMessage& /*message*/, Duration /*age*/,
                                    Duration /*monotonic*/) {}
  /// Call it before handle_samples if StationMessage::has_missed_state is set.
  virtual void handle_missed_state(std::span<const PointSample> /*samples*/) {}
  /// The last call before a clean stop. The shell must finish the writes that it adds.
  virtual void handle_stop(Duration /*monotonic*/) {}
  /// A substation's shell must first pass all queued input, since this ends holds and timeouts.
  void handle_timer(const ClockReading& clocks);
  /// Results arrive in the order of the writes.
  virtual void handle_write_result(StoredFile /*file*/, bool /*is_durable*/,
                                   Duration /*monotonic*/) {}

  /// Call it for a test command that has not been delivered, before the actions' messages are sent.
  void cancel_test_confirmation(const BreakerCommand& command) {
    confirmations_.cancel_trip(command, actions_.messages);
  }

  /// Call it at the start, on a network without multicast. A detector's notices then have an
  /// OutgoingMessage::unicast_round.
  virtual void disable_multicast(double /*detector_link_mbit_s*/) {
    table_receiver_.disable_multicast();
  }
  /// The most feeders that one of this node's contingencies opens, by its newest table.
  virtual std::optional<std::size_t> find_largest_entry_size() const { return std::nullopt; }

  /// From this call on, the shell decodes tables: see FieldActions::decodings.
  void defer_table_decoding() { is_decoding_deferred_ = true; }
  void handle_decoded_table(TableDecoding decoding, Duration monotonic);

  /// Returns whether the notice would change nothing, so that its signature need not be checked.
  /// One that has also expired is counted.
  bool drop_if_redundant(const EventNotice& notice, Duration monotonic);
  /// Whether the notice has the digest of a record that the log lacks, and so would be ignored.
  bool lacks_earlier_events(const EventNotice& notice) const;
  /// Whether the record would change the event log.
  bool is_record_new(const EventRecord& record, Duration monotonic) const;
  /// Whether no subset of the records, which are not empty, would make the node act. It changes no
  /// state, so the records need not be authentic.
  virtual bool is_unaffected_by(std::span<const EventRecord> /*unverified*/) { return false; }
  void count_drop(DropCause cause) { ++drop_counts_[static_cast<std::size_t>(cause)]; }
  void set_alarm(FieldAlarm alarm, bool is_active);
  /// Sets Heartbeat::key_epochs, from which operators follow a rotation.
  void set_key_epochs(Bytes epochs);
  void set_failed_paths(std::vector<std::uint32_t> paths) { failed_paths_ = std::move(paths); }
  void set_provisioned_model(const ProvisionedModel& model) { provisioned_model_ = model; }

  NodeId get_id() const { return self_; }
  FieldActions& get_actions() { return actions_; }
  /// On the monotonic clock.
  Duration get_deadline() const;
  TimePoint get_time(Duration monotonic) const { return clock_.get_time(monotonic); }
  /// Those of the local default; empty until the grid model has been changed.
  const EventSources& get_event_sources() const { return event_sources_; }
  /// The highest of any table since the start. For a table's entries, use that table's own level.
  FormatLevel get_format_level() const { return format_level_; }
  const DropCounts& get_drop_counts() const { return drop_counts_; }

 protected:
  /// zone is absent on a detector, which holds whole tables.
  FieldNode(NodeId self, SchemeLayout layout, std::optional<ZoneId> zone,
            const ClockReading& clocks);

  /// Whether a live notice has a use for this role, although its reports are known.
  virtual bool needs_notice(const EventNotice& /*notice*/) const { return false; }
  /// Called once the notice's real events are in the event log.
  virtual void process_notice(const EventNotice& notice, TimePoint now) = 0;
  /// Called for the message types that only one role handles. Returns false for any other.
  virtual bool process_message(const ReceivedMessage& received, TimePoint now) = 0;
  virtual void process_samples(std::span<const PointSample> /*samples*/, TimePoint /*received_at*/,
                               TimePoint /*now*/) {}
  /// Adds what only one role reports.
  virtual void complete_request(TableRequest& /*request*/) const {}
  virtual void complete_heartbeat(Heartbeat& /*heartbeat*/) {}
  /// Called once a version is in the store, or when a newer local default is complete.
  virtual void process_table(const TableDecoding& decoding, TimePoint now) = 0;
  virtual void process_timer(TimePoint now) = 0;
  virtual TimePoint get_role_deadline() const = 0;
  /// When the earliest hold that process_timer has not yet ended is due.
  virtual TimePoint get_hold_deadline() const { return no_deadline; }
  /// Called after the node's time has jumped.
  virtual void restart_role_timers(TimePoint now) = 0;
  /// Called before that if the step exceeds max_dating_error.
  virtual void shift_record_times(Duration step) { confirmations_.shift_times(step); }
  virtual void discard_tables() { tables_ = {}; }

  /// Whether no active table is within its life. A node that has just started is not degraded while
  /// it fetches its first.
  bool is_degraded(TimePoint time) const;
  void assign_write_slot(FileState& file) const;
  /// Raises FieldAlarm::degraded at once, even if the node has just started.
  void declare_degraded();
  void set_default_table(const TableId& table);
  void adopt_event_sources(const TableHeader& local_default);
  void send_telemetry(std::span<const PointSample> samples, bool is_urgent, Duration monotonic);
  void handle_fragment(const TableFragment& fragment, TimePoint now);
  void send_heartbeat(TimePoint now);
  void answer_time_request(NodeId requester, const TableRequest& request, TimePoint now);

  const NodeId self_;
  SchemeLayout layout_;
  NodeClock clock_;
  TableStore tables_;
  TableReceiver table_receiver_;
  EventLog events_{[this](TimePoint time) { return tables_.find_substitute(time); }};
  /// The highest operation counts that any table has covered.
  OperationCounts covered_counts_;
  ConfirmationQueue confirmations_;
  FieldActions actions_;

 private:
  /// The time by which the event log judges whether a report is too late to be preferred.
  TimePoint get_decision_time(TimePoint now) const;
  /// False if a detector has made the record for a contingency that its site does not watch.
  bool has_valid_origin(const EventRecord& event) const;
  bool has_new_record(const EventNotice& notice, Duration monotonic) const;
  void handle_notice(NodeId sender, const EventNotice& notice, TimePoint now);
  /// fragments are from the table receiver.
  void start_decoding(std::vector<TableFragment> fragments, TimePoint now);
  void add_decoded_table(TableDecoding& decoding, TimePoint now);
  void add_missed_events(const LossHistory& history, TimePoint now);
  void request_carried_tables(TimePoint now);
  /// Whether an event from before this node's start can be open.
  bool may_lack_open_events(TimePoint now) const;
  void erase_distant_events(TimePoint time);
  void handle_time_reply(NodeId sender, const TimeReply& reply, Duration monotonic);
  void send_table_requests(TimePoint now);
  void request_substation_times(TimePoint now);
  void update_status(TimePoint now);

  std::optional<ZoneId> zone_;
  /// On the monotonic clock.
  Duration first_table_deadline_;
  TableId default_table_;
  TimePoint heartbeat_at_;
  /// When the node next becomes armed or degraded.
  TimePoint status_change_at_;
  std::uint32_t heartbeat_count_;
  /// Both are on the monotonic clock.
  Duration time_requested_at_{};
  Duration next_prompted_request_at_{};
  std::uint64_t substation_request_count_;
  PlaneSelector plane_selector_;
  /// The scheme's time minus the wall clock.
  Duration wall_lag_{};
  std::uint32_t alarm_mask_ = 0;
  DropCounts drop_counts_{};
  Bytes key_epochs_;
  std::vector<std::uint32_t> failed_paths_;
  ProvisionedModel provisioned_model_;
  const EventSources provisioned_sources_{layout_.contingency_sites, layout_.remote_sites,
                                          layout_.retired_sites};
  EventSources event_sources_ = provisioned_sources_;
  FormatLevel format_level_ = FormatLevel::level_0;
  bool is_time_request_due_ = false;
  bool is_armed_ = false;
  bool is_decoding_deferred_ = false;
};

}  // namespace ras
