#pragma once

// A detector's side of scheme/protocol/lease.hpp.

#include "scheme/protocol/messages.hpp"

namespace ras {

class LeaseHolder {
 public:
  explicit LeaseHolder(std::uint32_t detector_index) : detector_index_(detector_index) {}

  /// started_at is when this run of the detector began. Returns whether the lease has replaced
  /// the previous one.
  bool add_lease(const Lease& lease, TimePoint started_at, TimePoint now);
  /// For Heartbeat::acknowledged_lease.
  std::optional<LeaseId> find_lease_id() const {
    return lease_.id != LeaseId{} ? std::optional(lease_.id) : std::nullopt;
  }

  /// Whether this detector has a lease, and is not excluded from it.
  bool has_grant() const { return lease_.id != LeaseId{} && lease_.is_granted_to(detector_index_); }
  /// Whether the lease shows that no version after this one was active at the time.
  bool is_latest_version(Version version, TimePoint time) const;
  /// Shortens the full hold of event, which names a version, as far as the lease allows. Returns
  /// its EventRecord::candidate_mask.
  std::uint16_t shorten_hold(EventRecord& event, TimePoint sent_at) const;
  /// The same result for the hold that the event has.
  std::uint16_t find_candidate_mask(const EventRecord& event, TimePoint sent_at) const;

 private:
  /// The version that the event names, or nullptr unless the lease is valid and lists it.
  const LeasedVersion* find_named_version(const EventRecord& event, TimePoint sent_at) const;

  std::uint32_t detector_index_;
  Lease lease_;
  TimePoint received_at_{};
};

}  // namespace ras
