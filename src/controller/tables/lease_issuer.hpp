#pragma once

// The leader's side of scheme/protocol/lease.hpp.

#include <deque>

#include "controller/tables/retirement_tracker.hpp"
#include "controller/tables/rollout_meter.hpp"

namespace ras {

class LeaseIssuer {
 public:
  using Context = ContextOf<uses::State, uses::Consensus, uses::Clock, uses::Output>;

  LeaseIssuer(const Context& context, const FieldMonitor& field_monitor, raft::Node& raft)
      : context_(context), field_monitor_(field_monitor), raft_(raft) {}

  /// While needs_early_activation, it revokes every promise beyond the urgent lead.
  void advance(bool needs_early_activation, TimePoint now);
  /// No table may activate before this time, since a detector can rely on a promise until then.
  /// Only for a ready leader.
  TimePoint find_promised_time(TimePoint now);
  /// Call for each version that this leader proposes. It promises nothing beyond activation_time
  /// until the version is committed.
  void record_proposal(Version version, TimePoint activation_time, TimePoint now);
  Duration get_urgent_lead() const { return term_.rollouts.get_urgent_lead(); }

 private:
  struct PendingRead {
    raft::ReadId id = 0;
    TimePoint requested_at{};
  };

  /// What a leader knows of its own term.
  struct Term {
    raft::Term number = 0;
    /// Those that have not expired, oldest first. The first stands for the earlier leaders'.
    std::deque<Lease> leases;
    Lease latest;
    std::size_t send_count = 0;
    TimePoint issued_at{};
    std::deque<PendingRead> reads;
    TimePoint confirmed_at{};
    std::map<Version, TimePoint> proposed_activations;
    RolloutMeter rollouts;
  };

  /// The latest successor time of any committed table.
  TimePoint get_scheduled_time(TimePoint now) const;
  /// Resets term_ if it is of an earlier term.
  void enter_term(TimePoint now);
  /// When a detector was last heard that has no lease. It accepts only one that is confirmed later.
  TimePoint find_request_time() const;
  void confirm_term(bool is_needed, TimePoint now);
  Lease make_lease(bool needs_early_activation, TimePoint now);
  bool is_worth_sending(const Lease& lease, TimePoint request_time, TimePoint now) const;

  Context context_;
  const FieldMonitor& field_monitor_;
  raft::Node& raft_;
  RetirementTracker retirements_{context_, field_monitor_};
  Term term_;
};

}  // namespace ras
