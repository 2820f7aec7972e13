#pragma once

#include "field/substation/equipment_clock.hpp"
#include "field/substation/exemption_reporter.hpp"
#include "field/substation/frequency_loop.hpp"
#include "field/substation/notice_screen.hpp"
#include "field/substation/order_executor.hpp"
#include "field/substation/overfrequency_relay.hpp"
#include "field/substation/trip_engine.hpp"
#include "field/substation/underfrequency_relay.hpp"

namespace ras {

/// The contents of the data directory's files at start-up; empty for a missing file.
struct StoredFiles {
  Bytes journal;
  Bytes default_table;
};

/// Turns events into trips with no round trip, and executes the controllers' orders.
class SubstationNode final : public FieldNode {
 public:
  /// Throws InputError if provisioned_default has no valid section for the zone.
  SubstationNode(NodeId self, SchemeLayout layout, ZoneId zone,
                 std::span<const FeederConfig> feeders, const TableImage& provisioned_default,
                 const StoredFiles& stored, const ClockReading& clocks,
                 std::span<const UnitConfig> units = {});

  void handle_message(const ReceivedMessage& received, Duration monotonic) override;
  bool is_unaffected_by(std::span<const EventRecord> unverified) override {
    // Any event makes a close order void.
    return !orders_.has_pending_close() && !notice_screen_.may_open_breaker(unverified);
  }
  void handle_missed_state(std::span<const PointSample> samples) override;
  void handle_stop(Duration monotonic) override;
  void handle_write_result(StoredFile file, bool is_durable, Duration monotonic) override;
  std::size_t get_evaluation_count() const { return trips_.get_evaluation_count(); }

 private:
  bool needs_notice(const EventNotice& notice) const override {
    return trips_.needs_notice(notice);
  }
  void process_notice(const EventNotice& notice, TimePoint now) override;
  bool process_message(const ReceivedMessage& received, TimePoint now) override;
  void process_samples(std::span<const PointSample> samples, TimePoint received_at,
                       TimePoint now) override;
  void process_table(const TableDecoding& decoding, TimePoint now) override;
  void complete_request(TableRequest& request) const override;
  void complete_heartbeat(Heartbeat& heartbeat) override;
  void process_timer(TimePoint now) override;
  TimePoint get_role_deadline() const override;
  TimePoint get_hold_deadline() const override { return trips_.get_deadline(); }
  void restart_role_timers(TimePoint now) override;
  void shift_record_times(Duration step) override;

  bool is_controller_silent(Duration monotonic) const;
  void adopt_output_switch(const OutputSwitch& position, TimePoint now);
  void discard_blocked_trips(TimePoint now);
  bool adopt_default_table(const TableImage& image);
  void store_default_table(TableImage image, TimePoint now);
  void answer_poll(NodeId coordinator, const RosterPoll& poll, TimePoint now);
  void report_unclosed_feeders(Heartbeat& heartbeat);
  void reserve_for_table(const CachedTable& table);
  void evaluate_events(TimePoint now);
  /// Runs the functions that act on the local frequency.
  void process_frequency(const PointSample& frequency, TimePoint received_at, TimePoint now);
  void rearm_failed_stage(const PointSample& sample, TimePoint received_at);
  bool may_trip_stage(FeederId feeder) const;
  void trip_underfrequency_stages(TimePoint now);
  /// Starts the write at once: nothing else can supply the record of such a trip after a crash.
  void journal_eventless_trips(TimePoint now);
  /// Journals each stage's pickup during its delay, so that a crash cannot hide its trip.
  void journal_pickups(TimePoint now);
  void queue_statements(TimePoint now);
  void journal_default_state(TimePoint now);
  void journal_selections(TimePoint now);
  void write_journal();
  void write_files(TimePoint now);

  OutputGate outputs_{actions_.commands};
  /// The position in the files that were read at the start.
  OutputSwitch initial_switch_;
  /// When this run has last left monitor-only, on the monotonic clock.
  std::optional<Duration> unblocked_at_;
  BreakerBank breakers_;
  UnitBank units_;
  SelectionLog selections_{breakers_, units_, TripEngine::reserved_event_count};
  EquipmentClock equipment_clock_;
  /// A reused buffer.
  std::vector<PointSample> telemetry_;
  UnderfrequencyRelay underfrequency_relay_;
  Journal journal_{confirmations_};
  DefaultEngine local_default_;
  ExemptionReporter exemption_reporter_;
  OverfrequencyRelay overfrequency_relay_{breakers_, local_default_.get_common(),
                                          local_default_.get_substation()};
  TableId provisioned_default_id_;
  /// A default that was stored with other provisioned files, until a version names it.
  std::optional<TableImage> unconfirmed_default_;
  /// The encoded image of a refreshed local default. Its header names the provisioned one.
  Bytes local_default_file_;
  FileState default_state_;
  /// Rotates Heartbeat::openings.
  std::size_t reported_opening_count_ = 0;
  /// On the monotonic clock.
  Duration controller_heard_at_{};
  Duration fragment_received_at_;

  const SubstationContext context_{clock_,         tables_,   events_,       table_receiver_,
                                   confirmations_, breakers_, journal_,      outputs_,
                                   selections_,    units_,    actions_.waits};
  QuotaReplacer quota_replacer_{context_, local_default_};
  FrequencyLoop frequency_loop_{context_, local_default_};
  TripEngine trips_{context_, local_default_, quota_replacer_};
  OrderExecutor orders_{context_};
  NoticeScreen notice_screen_{context_};
};

}  // namespace ras
