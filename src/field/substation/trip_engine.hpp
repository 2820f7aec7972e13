#pragma once

#include "field/substation/early_targets.hpp"
#include "field/substation/quota_replacer.hpp"
#include "scheme/protocol/episode_entry.hpp"

namespace ras {

/// The trip path: from the live events to breaker commands. It allocates nothing for up to
/// reserved_event_count open events on a table that the substation holds.
class TripEngine {
 public:
  static constexpr std::size_t reserved_event_count = 64;

  /// The arguments must outlive this.
  TripEngine(const SubstationContext& context, DefaultEngine& local_default,
             QuotaReplacer& quota_replacer);

  void reserve_for_table(const CachedTable& table);
  /// Whether the notice has a test or a bitmap that add_notice would use.
  bool needs_notice(const EventNotice& notice) const;
  /// The notice's real events must be in the event log.
  void add_notice(const EventNotice& notice, TimePoint now);
  /// Adds a past event to the summed loss of the local default, unless it is still to be acted on.
  void record_missed_loss(const EventRecord& report, TimePoint now);
  /// Ends the holds that are due. Call it only from a timer: the report that a hold waits for may
  /// be further on in a batch of datagrams.
  void end_holds(TimePoint now) { holds_ended_at_ = now; }
  /// Commands the targets of every live event that is not held. Returns whether the local default
  /// has acted.
  bool trip_targets(bool is_degraded, TimePoint now);
  /// trip_targets evaluates an event again only after a change of its prefix, hold or bitmap. Call
  /// this after a change of any other input: the tables, the actuators or the time.
  void invalidate_evaluations();
  /// How often an event has been evaluated on a table.
  std::size_t get_evaluation_count() const { return evaluation_count_; }
  bool has_live_event() const { return !live_events_.empty(); }
  /// When the next hold ends.
  TimePoint get_deadline() const { return release_at_; }

 private:
  /// A feeder with the members of its TargetBitmap.
  struct BitmapFeeder {
    Version version = default_version;
    FeederId feeder = 0;
    std::uint16_t doubtful_event_count = 0;

    bool operator==(const BitmapFeeder&) const = default;
  };

  /// How far an event's evaluation on its table has come.
  struct Evaluation {
    enum class Stage : std::uint8_t { none, early_targets, awaiting_earlier_events, complete };

    /// EventLog::get_revision, or 0 for a test.
    std::uint64_t revision = 0;
    TimePoint witness_cutoff = no_deadline;
    Stage stage = Stage::none;
    /// Stage::early_targets only: the length of the prefix from its first held event on.
    std::size_t held_count = 0;
    WaitCause early_cause = WaitCause::later_report;
  };

  struct LiveEvent {
    EventRecord report;
    /// When its first notice arrived.
    TimePoint received_at{};
    /// What its further commands will have waited for.
    WaitCause wait_cause = WaitCause::input_queue;
    /// This substation's feeders in the senders' bitmaps.
    std::vector<BitmapFeeder> bitmap_feeders;
    /// The last one that was decoded.
    TargetBitmap bitmap;
    /// A test, or an event on the local default, is evaluated only once.
    bool is_done = false;
    /// The table that its feeders were last selected from.
    Version used_version = default_version;
    /// When a degraded substation stops waiting for a bitmap.
    TimePoint decide_at = no_deadline;
    /// See EventNotice.
    std::optional<std::int32_t> pre_fault_kw;
    /// The local default's quota that waits until quota_release_at for the events in flight.
    std::int64_t held_quota_kw = 0;
    TimePoint quota_release_at = no_deadline;
    /// The version that its first early trip names, and a mask around it of the versions that have
    /// selected every early trip.
    Version early_version = default_version;
    std::uint16_t early_version_mask = 0;
    Evaluation evaluation;
  };

  bool is_live(const EventRecord& event, TimePoint now) const;
  LiveEvent& find_or_add_live_event(const EventRecord& report, TimePoint received_at);
  bool needs_bitmap(const LiveEvent& live, const TargetBitmap& bitmap) const;
  /// evaluate_event, which also logs how long its commands have waited.
  bool trip_event(LiveEvent& live, const EventRecord& event, bool is_degraded, TimePoint now);
  /// Returns whether the local default has acted.
  bool evaluate_event(LiveEvent& live, const EventRecord& event, bool is_degraded, TimePoint now);
  /// Commands or drops live.held_quota_kw once it is due. Returns whether it has commanded feeders.
  bool release_held_quota(LiveEvent& live, const EventRecord& event, TimePoint now);
  /// Adds the expired events before event to the summed loss of the local default.
  void record_earlier_losses(const EventRecord& event, TimePoint now);
  /// Whether a degraded substation leaves the event to the version, for now or for good.
  bool yields_to_version(LiveEvent& live, const EventRecord& event, Version version, TimePoint now);
  /// Schedules the release if it returns true.
  bool is_held(const EventPrefix& prefix, TimePoint now);
  bool is_held_until(TimePoint release_at, TimePoint now);
  /// Whether an earlier event, which could withhold the event's relief, can still be in flight.
  bool awaits_earlier_events(const EventRecord& event, TimePoint now);
  /// What a loss adds beyond its table's power waits for the partner's report, which can win with a
  /// lower witness. Returns the date of the first event that waits so, and schedules the release.
  TimePoint find_witness_cutoff(const EventPrefix& prefix, const CommonSection& common,
                                TimePoint now);
  /// When other, a member of the prefix, stops holding its last event; now if it does not.
  TimePoint get_release_time(const EventRecord& other, const EventPrefix& prefix,
                             TimePoint now) const;

  /// Commands what every candidate version selects for the prefix's last event, which is held.
  void command_early_targets(LiveEvent& live, const EventPrefix& prefix, TimePoint now);
  /// Gives the event's early trips the version that has won, if that selected them too. An event
  /// that was heard later can have taken them out of the final selection.
  void confirm_early_trips(LiveEvent& live, const EventRecord& event, Version version,
                           TimePoint now);
  void append_top_up(LiveEvent& live, const EventPrefix& prefix, const CachedTable& table);
  /// For a substation that lacks the table.
  void append_bitmap_feeders(const LiveEvent& live, const EventPrefix& prefix, TimePoint now);
  void append_undone_trips(const EventPrefix& prefix);
  void append_reclosed_feeders(const CachedTable& table, const EventRecord& event);
  /// While is_provisional, a later call for the same feeders can state another version.
  void command_selection(const EventRecord& event, Version version, TimePoint now,
                         bool is_provisional = false);
  /// Replaces unit_selection_ with this substation's units among the event's targets.
  void select_units(const EventPrefix& prefix, const CachedTable& table);
  void command_units(const EventRecord& event, Version version, TimePoint now,
                     bool is_provisional = false);
  void command_test(const BreakerCommand& command, const EventRecord& event, float power_mw,
                    TimePoint now);

  const SubstationContext& context_;
  DefaultEngine& local_default_;
  QuotaReplacer& quota_replacer_;
  std::vector<LiveEvent> live_events_;
  /// Parallel to the banks' feeders and units: the date of the last event that has commanded each.
  /// A bank's last trip cannot tell, since any other command replaces it.
  std::vector<std::optional<TimePoint>> feeder_event_times_;
  std::vector<std::optional<TimePoint>> unit_event_times_;
  TimePoint holds_ended_at_{};
  TimePoint release_at_ = no_deadline;
  std::size_t evaluation_count_ = 0;

  // Reused buffers.
  TargetSelector selector_;
  EarlyTargets early_targets_{context_.breakers.get_feeders(), context_.units.get_units()};
  std::vector<FeederId> selection_;
  std::vector<FeederId> entry_;
  UnitSet unit_selection_;
};

}  // namespace ras
