#pragma once

#include <stop_token>

#include "arming/estimation/drift_meter.hpp"
#include "controller/commands/restoration_planner.hpp"
#include "controller/tables/delta_policy.hpp"
#include "controller/tables/lease_issuer.hpp"
#include "controller/tables/table_calculator.hpp"
#include "controller/tables/table_monitor.hpp"
#include "controller/tables/table_parameters.hpp"
#include "controller/tracking/unsettled_losses.hpp"

namespace ras {

/// Starts the computation of one table for each slot, and of the local default after a change of
/// settings. The leader proposes its tables; a follower checks the leader's against its own. After
/// a change of the grid or the settings, the leader computes an urgent table, which activates as
/// soon as it can have reached the field.
class TableScheduler {
 public:
  using Context =
      ContextOf<uses::State, uses::Estimator, uses::Telemetry, uses::Consensus, uses::Output>;

  TableScheduler(const Context& context, const EventRegistry& registry, const FieldHealth& health,
                 RestorationPlanner& restorations, DetailsCache& details_cache,
                 const TableMonitor& monitor, LeaseIssuer& leases, bool has_multicast)
      : context_(context),
        registry_(registry),
        health_(health),
        restorations_(restorations),
        details_cache_(details_cache),
        monitor_(monitor),
        leases_(leases),
        delta_policy_(has_multicast) {}

  /// has_good_inputs is false while the telemetry or the clock cannot be trusted.
  void advance(bool has_good_inputs, TimePoint now);
  void handle_result(ComputationResult result, TimePoint now);
  /// Call after the context's model has changed. The table in progress is still proposed, so that
  /// the change costs no slot.
  void adopt_model(const GridModel& earlier);
  void cancel_searches() { calculator_.cancel_searches(); }
  /// A local default with other sources is replaced.
  void set_event_sources(std::optional<EventSources> sources) {
    event_sources_ = std::move(sources);
  }
  /// Sets or erases an item of TableHeader::substation_zones. A local default that lacks one is
  /// replaced.
  void set_substation_zone(SubstationId substation, std::optional<ZoneId> zone);
  /// As the leader, computes the local default once, and replaces a committed one that differs.
  void request_default_check() { is_default_check_due_ = true; }
  /// See TableHeader::unheard_detectors.
  void set_unheard_detectors(std::vector<std::uint32_t> indices) {
    unheard_detectors_ = std::move(indices);
  }
  /// Keeps new versions above one that a log or a field node holds.
  void reserve_version(Version version);
  Version get_highest_version() const { return highest_version_; }

  /// Whether an urgent table has not been proposed yet.
  bool needs_early_activation() const {
    return is_urgent_table_waiting_ || is_urgent_table_in_progress();
  }

  /// The details of the newest committed version; null if there is none.
  const TableDetails* get_newest_details() const {
    return newest_ ? newest_->details.get() : nullptr;
  }
  /// Present while the leader's tables keep differing from this controller's.
  std::optional<std::string> get_disagreement() const;
  /// Null until a table has been computed.
  std::shared_ptr<const GridSnapshot> get_latest_snapshot() const { return latest_snapshot_; }
  Duration get_computation_time() const { return computation_time_; }
  /// Whether this leader's table is taking so much longer than its last one that a peer should take
  /// over. With no last one there is no verdict: on a large grid every leader may be that slow.
  bool is_computation_stalled(TimePoint now) const;

 private:
  struct Slot {
    TimePoint activation_time{};
    TimePoint snapshot_time{};
    /// The term in which this controller computes it as the leader; 0 as a follower.
    raft::Term term = 0;
    /// activation_time is then only the latest that is useful.
    bool is_urgent = false;
  };

  struct SlotDetails {
    TimePoint snapshot_time{};
    std::shared_ptr<const TableDetails> details;
  };

  /// The leader's latest proposal of a version.
  struct Proposal {
    raft::Term term = 0;
    TimePoint activation_time{};
    TimePoint successor_time{};
    std::uint64_t settings_revision = 0;
    bool is_urgent = false;
    bool recloses_feeders = false;
  };

  /// Of this term, or else the newest committed version as one.
  std::optional<Proposal> find_latest_proposal() const;
  bool is_urgent_table_due(TimePoint now) const;
  bool is_urgent_table_in_progress() const {
    return slot_.is_urgent && is_leading_slot() && (is_computing_table_ || candidate_);
  }
  void start_urgent_table(TimePoint now);
  void start_table(TimePoint now);
  void take_snapshot(const Slot& slot);
  void start_computation();
  bool is_leading_slot() const;
  /// Whether a new snapshot could still give a table in time for the slot.
  bool can_recompute(TimePoint now) const;
  /// Proposes the candidate once it is due, or computes it again if the grid has changed.
  void review_candidate(TimePoint now);
  /// Sets the candidate's activation time, and proposes it, unless it must wait for the detectors.
  void propose_candidate(TimePoint now);
  /// The table whose feeder order the slot's must keep, because a storm may move from one to the
  /// other. Null if there is none.
  TablePointer find_order_table() const;
  Computation make_proposal(const Slot& slot);
  void start_default_table(TimePoint now);
  /// The computation of a local default has no deadline. Until it ends, the committed one must not
  /// open the feeders that later settings protect or inhibit.
  void propose_interim_default(TimePoint now);
  void compare_with_leader();

  Context context_;
  const EventRegistry& registry_;
  const FieldHealth& health_;
  RestorationPlanner& restorations_;
  DetailsCache& details_cache_;
  const TableMonitor& monitor_;
  LeaseIssuer& leases_;
  DriftMeter drift_meter_{context_.get_model()};
  TableCalculator calculator_{context_.get_model()};
  DeltaPolicy delta_policy_;
  Slot slot_;
  Proposal proposal_;
  /// Since the table in force last described the grid.
  std::size_t urgent_table_count_ = 0;
  /// The latest settings revision for which an urgent table has been started.
  std::uint64_t urgent_revision_ = 0;
  /// The snapshot of slot_, and the losses that latest_snapshot_ adds to it.
  GridSnapshot planned_snapshot_;
  std::vector<UnsettledLoss> applied_losses_;
  /// Unheard while the frequency fell after that snapshot, and not yet measured with their power.
  std::vector<ContingencyId> suspect_supplies_;
  /// The leader's table for slot_, from its computation until its proposal.
  std::optional<ComputationResult> candidate_;
  /// When a candidate was last withheld because no substation was heard.
  TimePoint isolated_at_{};
  bool is_computing_table_ = false;
  /// At the last tick an urgent table was due, and another table was being computed.
  bool is_urgent_table_waiting_ = false;
  std::stop_source overdue_source_;
  bool is_computing_default_ = false;
  bool is_default_check_due_ = false;
  /// The last local default that was found to be in the format of that level.
  std::optional<std::pair<TableId, FormatLevel>> accepted_default_;
  /// The last local default that was computed, to propose again if the proposal is lost.
  std::optional<CommitTable> computed_default_;
  /// TableDetails::failed_feeders of the local default with this digest.
  std::pair<Digest, std::vector<FeederId>> default_failures_;
  RateLimit default_proposals_{TableParameters::default_proposal_interval};
  RateLimit default_retries_{TableParameters::default_retry_interval};
  /// A computation that ends within this delay needs no interim default.
  RateLimit interim_delay_{TableParameters::interim_default_delay};
  RateLimit interim_proposals_{TableParameters::interim_proposal_interval};
  /// The local default and the settings revision that propose_interim_default has compared last.
  std::pair<TableId, std::uint64_t> interim_inputs_;
  std::optional<EventSources> event_sources_;
  std::map<SubstationId, ZoneId> substation_zones_;
  std::vector<std::uint32_t> unheard_detectors_;
  Version highest_version_ = 0;
  std::shared_ptr<const GridSnapshot> latest_snapshot_;
  Duration computation_time_{};
  std::optional<Duration> leader_computation_time_;
  std::optional<SlotDetails> newest_;
  std::optional<SlotDetails> own_;
  std::string difference_;
  std::size_t difference_count_ = 0;
};

}  // namespace ras
