#pragma once

#include "field/substation/breaker_bank.hpp"
#include "field/substation/default_history.hpp"
#include "field/substation/loop_share.hpp"
#include "field/substation/roster_shares.hpp"
#include "scheme/protocol/table_fragments.hpp"
#include "scheme/table/default_rule.hpp"

namespace ras {

/// Applies the local default to one substation's events and live measurements. Events may come in
/// any order and any number of times. Only adopt and rebase allocate.
class DefaultEngine {
 public:
  /// breakers must outlive this.
  DefaultEngine(SubstationId substation, ZoneId zone, const BreakerBank& breakers);

  /// Returns false, and keeps the earlier default, if the image has no valid section for the zone.
  bool adopt(const TableImage& image);
  /// No later default lifts a present protection, until a version names it.
  void keep_protection() { max_feeder_count_ = UINT32_MAX; }
  /// Starts again from the state that the newest table gives, and the events that it leaves open.
  void rebase(const TableId& table, const TableHeader& header);
  void observe_frequency(const PointSample& sample, TimePoint now);
  const DefaultCommon& get_common() const { return common_; }
  const DefaultSubstation& get_substation() const { return substation_; }
  std::int64_t get_loss_kw() const { return state_.loss_kw; }
  const DefaultHistory& get_history() const { return history_; }
  LossCount get_loss_count() const;
  /// Continues from the summed loss before a restart, as the other substations do.
  void restore_loss(std::int64_t loss_kw, const DefaultHistory& history);

  /// Keeps the poll's share. Returns no reply with a default from before format level 1, or if this
  /// is the poll that was answered last.
  std::optional<RosterReply> answer_poll(NodeId coordinator, const RosterPoll& poll);

  /// Counts an event whose feeders a table has selected, unless it is a test.
  void record_loss(const EventRecord& event, TimePoint now);
  /// Counts an event that arrived too late to act on, as the substations that acted on it did.
  void record_missed_loss(const EventRecord& event, TimePoint now);
  /// Counts the event, and returns the feeders to open for it: none if it was counted before. A
  /// test is not counted. The result is valid until the next call. See EventNotice for
  /// pre_fault_kw.
  std::span<const FeederId> select_feeders(EventRecord event, TimePoint now,
                                           std::optional<std::int32_t> pre_fault_kw = std::nullopt);
  /// The quota that the last call of select_feeders has held back, or 0.
  std::int64_t get_held_quota_kw() const { return held_quota_kw_; }
  /// The feeders for a quota that was held until the earlier events had been counted. Returns none
  /// if the relief of all counted events exceeds the budget.
  std::span<const FeederId> select_held_quota(std::int64_t quota_kw);
  /// The feeders that replace one whose trip for a quota has failed. It passes over the feeders
  /// that were commanded for the events from the time since.
  std::span<const FeederId> select_replacements(const CommandedTrip& failed, TimePoint since);
  /// The feeders for load_kw, rounded to the nearest. It updates carry_kw, and counts no loss.
  std::span<const FeederId> select_load(std::int64_t load_kw, std::int64_t& carry_kw);

  /// The share in the default itself, before any gap; empty if the zone's cap has no room for it.
  StackInterval get_planned_share() const;
  const LoopShare& get_loop_share() const { return loop_share_; }
  /// The supply that the event has lost; 0 for a line, or if the settings shed nothing for it.
  std::int64_t compute_lost_supply_kw(const EventRecord& event) const;
  /// The load that the trip measured, or else the feeder's nominal load; 0 if it is not listed.
  std::int32_t find_trip_kw(const TripRecord& trip) const;
  /// False if the event names a layout of the stack that this substation does not hold.
  bool has_layout(const EventRecord& event) const;
  bool has_quota(ContingencyId contingency) const;
  /// Whether the event, after the earlier ones, reaches the shares.
  bool exceeds_headroom(const EventRecord& event) const;
  bool is_protected(FeederId feeder) const;
  /// Those of this substation's feeders that the default lists, in ascending order.
  HeldExemptions list_exemptions() const;
  /// False if the default's settings protect or inhibit it, or its zone's cap has no room for it.
  bool is_sheddable(FeederId feeder) const;

 private:
  void update_interval();
  void update_newest_protection();
  const CountedLoss* find_counted_loss(const EventRecord& event) const;
  bool is_counted(const EventRecord& event) const { return find_counted_loss(event) != nullptr; }
  void measure_loads();
  void decay_relief(TimePoint now);
  /// Whether a counted loss of the event's element shows that the event is no part of a loss at the
  /// time.
  bool has_returned_since(const EventRecord& event, TimePoint time) const;
  DefaultLoss make_loss(const EventRecord& event) const;
  DefaultDemand apply_loss(const EventRecord& event);
  DefaultDemand count_loss(const EventRecord& event, TimePoint now);
  /// The part of a loss that falls on this substation, for a report that names a roster.
  std::int64_t compute_split_share_kw(const EventRecord& event, std::int64_t start_kw) const;
  /// The summed loss from which the event's interval starts.
  std::int64_t get_start_kw(const EventRecord& event) const;
  void select_table_feeders(const ArmingTable& table, const EventRecord& event);

  const SubstationId substation_id_;
  const ZoneId zone_;
  const BreakerBank& breakers_;
  TableId default_id_;
  /// As in the default. common_ and substation_ have history_.interval instead, if that is present.
  StackInterval original_interval_;
  std::vector<DefaultQuota> original_quotas_;
  LoopShare loop_share_;
  DefaultCommon common_;
  DefaultSubstation substation_;
  std::vector<FeederId> protected_feeders_;
  std::vector<FeederId> inhibited_feeders_;
  /// Of the last default for the newest grid model. One for an earlier model lifts no protection.
  std::uint32_t max_feeder_count_ = 0;
  std::vector<FeederId> newest_protected_feeders_;
  /// A default that was stored as an arming table. It acts until the controllers replace it.
  std::optional<ArmingTable> stored_table_;

  /// Those of the newest table, and the default that they refer to.
  std::vector<StackGap> gaps_;
  std::optional<TableId> gaps_default_id_;
  /// That of the default with no gaps.
  std::uint32_t default_layout_ = 0;
  /// The zone in the default, and the sum of its shares.
  std::pair<ZoneId, std::int32_t> zone_share_;
  RosterShares roster_shares_;
  std::pair<NodeId, TimePoint> answered_poll_;
  DefaultState state_;
  std::int64_t carry_kw_ = 0;
  std::int64_t held_quota_kw_ = 0;
  DefaultHistory history_;
  TimePoint counted_at_{};
  /// The time for which state_.relief_kw holds.
  TimePoint relief_time_{};

  // Buffers that the trip path reuses.
  std::vector<std::int32_t> load_kw_;
  std::vector<ContingencyId> contingencies_;
  std::vector<FeederId> earlier_selection_;
  std::vector<FeederId> selection_;
};

}  // namespace ras
