#pragma once

// Why a feeder trips at most once for an event ID, with no disk on the trip path.
//
// An open breaker cannot trip again, so only a reclose could allow a second operation. A reclose
// is refused until a table covers every event that the substation knows and those operation
// counts are durable, and a covered event never triggers a trip. If the disk is lost or rolled
// back, the event's expiry is the second guard: no table covers an event that is still live.

#include "field/field_node.hpp"
#include "substation/breaker_bank.hpp"
#include "substation/file_state.hpp"
#include "substation/journal.hpp"
#include "substation/underfrequency_relay.hpp"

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
                 const StoredFiles& stored, const ClockReading& clocks);

  bool is_redundant(const EventNotice& notice, Duration monotonic) const override;
  bool is_unaffected_by(std::span<const EventRecord> unverified) override;
  void handle_write_result(StoredFile file, bool is_durable, Duration monotonic) override;

 private:
  /// A live event, with those of this substation's feeders that a sender's bitmap selects.
  struct LiveEvent {
    EventRecord event;
    TimePoint heard_at{};
    /// With the version of each, since a copy that is still to arrive may change the episode's.
    std::vector<std::pair<Version, FeederId>> bitmap_feeders;
    /// The last one that was decoded.
    TargetBitmap bitmap;
    bool is_test_done = false;
  };

  /// A make-up has replaced a feeder in the episode of this event.
  struct Exclusion {
    EventId event;
    TimePoint issued_at{};
  };

  void process_notice(const EventNotice& notice, TimePoint now) override;
  bool process_message(const ReceivedMessage& received, TimePoint now) override;
  void process_samples(std::span<const PointSample> samples, TimePoint received_at,
                       TimePoint now) override;
  void process_table(const TableImage& image, std::vector<TableFragment> fragments,
                     TimePoint now) override;
  void process_timer(TimePoint now) override;
  TimePoint get_role_deadline() const override;
  void restart_role_timers(TimePoint now) override;

  bool adopt_default_table(const TableImage& image);
  void reserve_for_table(const HeldTable& table);
  std::vector<Restoration> list_restorations() const;
  void write_files(TimePoint now);

  // substation_trips.cpp
  EventRecord correct_copy(const EventRecord& copy) const override;
  bool is_live(const EventRecord& event, TimePoint now) const;
  bool is_released(std::span<const EventRecord> prefix, TimePoint now);
  const LiveEvent* find_live_event(const EventId& event) const;
  bool needs_bitmap(const LiveEvent& live, const EventNotice& notice) const;
  void evaluate_events(TimePoint now);
  /// Leaves the feeders in selection_, and returns the version that they come from.
  Version select_targets(std::span<const EventRecord> prefix, TimePoint now);
  TimePoint get_overdue_release_time(const EventRecord& event) const;
  /// Leaves in overdue_feeders_ the targets that must still wait for a possible exclusion.
  void select_overdue_targets(std::span<const EventRecord> prefix, TimePoint now);
  bool is_commanded_in(std::span<const EventRecord> episode, FeederId feeder) const;
  void trip_targets(std::span<const EventRecord> prefix, TimePoint now);
  void test_targets(const EventRecord& event, TimePoint now);

  // substation_deferral.cpp
  /// episode is the part that is in the event log.
  bool may_open_feeder(std::span<const EventRecord> prefix, std::span<const EventRecord> episode);

  // substation_orders.cpp
  void add_exclusion(FeederId feeder, const Exclusion& exclusion);
  bool has_new_exclusions(const EventNotice& notice) const;
  void add_relayed_exclusions(const Exclusions& exclusions);
  void execute_trip_order(const BreakerOrder& order, TimePoint now);
  void execute_close_order(const BreakerOrder& order, TimePoint now);
  void retry_close_order(TimePoint now);

  const ZoneId own_zone_;
  BreakerBank breakers_;
  UnderfrequencyRelay underfrequency_relay_;
  HeldTable local_default_;
  /// The encoded image of a refreshed local default.
  Bytes local_default_file_;
  std::vector<LiveEvent> live_events_;
  TimePoint release_at_ = no_deadline;
  std::map<FeederId, Exclusion> exclusions_;
  /// The last ones that a notice has added to exclusions_.
  Exclusions relayed_exclusions_;

  FileState journal_state_;
  FileState default_state_;
  SubstationJournal journal_being_written_;
  SubstationJournal durable_journal_;
  /// The events for which a feeder may have been reclosed: the durable counts at the latest close
  /// order or start. Coverage alone does not end a make-up, which can follow the covering table.
  OperationCounts reclosed_counts_;
  /// The latest restorations, each with the time since which it is known. They outlast their
  /// tables.
  std::map<Restoration, TimePoint> known_restorations_;
  /// A close order that waits for the journal, or until close_at_ for its table's activation.
  std::optional<BreakerOrder> pending_close_;
  TimePoint close_at_ = no_deadline;

  // Buffers that the trip path reuses.
  std::vector<EventRecord> claimed_events_;
  std::vector<ContingencyId> contingencies_;
  std::vector<FeederId> selection_;
  std::vector<FeederId> overdue_feeders_;
};

}  // namespace ras
