#include "field/detector/lease_holder.hpp"

#include <algorithm>

#include "scheme/protocol/lease.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

bool LeaseHolder::add_lease(const Lease& lease, TimePoint started_at, TimePoint now) {
  // Earlier leases have expired by then, and a restore from a backup can lower the term.
  const bool is_later =
      lease.id > lease_.id || std::chrono::abs(now - received_at_) > get_max_lease_duration();
  // An earlier run of this process may have acknowledged the revocation of an older lease.
  if (!is_later || lease.confirmed_at <= started_at ||
      std::chrono::abs(lease.valid_until - now) > get_max_lease_duration()) {
    return false;
  }
  lease_ = lease;
  received_at_ = now;
  return true;
}

bool LeaseHolder::is_latest_version(Version version, TimePoint time) const {
  return !lease_.versions.empty() &&
         std::ranges::none_of(lease_.versions, [&](const LeasedVersion& other) {
           return other.version > version && other.activation_time <= time;
         });
}

const LeasedVersion* LeaseHolder::find_named_version(const EventRecord& event,
                                                     TimePoint sent_at) const {
  const auto named =
      std::ranges::find(lease_.versions, event.table.version, &LeasedVersion::version);
  if (named == lease_.versions.end() || sent_at >= lease_.valid_until ||
      lease_.valid_until - sent_at > get_max_lease_duration() ||
      !lease_.is_granted_to(detector_index_)) {
    return nullptr;
  }
  return &*named;
}

std::uint16_t LeaseHolder::shorten_hold(EventRecord& event, TimePoint sent_at) const {
  const LeasedVersion* const named = find_named_version(event, sent_at);
  if (named == nullptr) {
    return 0;
  }
  // Every detector has named this version since then, and what was detected before has arrived.
  TimePoint unanimous_since = named->activation_time;
  for (const LeasedVersion& other : lease_.versions) {
    if (other.version < named->version) {
      unanimous_since = std::max(unanimous_since, other.retired_at);
    }
  }
  if (unanimous_since <= sent_at && is_latest_version(named->version, sent_at)) {
    event.hold = std::clamp(unanimous_since + timing::arrival_bound - event.detected_at, Duration{},
                            event.send_delay + timing::arrival_bound);
  }
  return find_candidate_mask(event, sent_at);
}

std::uint16_t LeaseHolder::find_candidate_mask(const EventRecord& event, TimePoint sent_at) const {
  const LeasedVersion* const named = find_named_version(event, sent_at);
  // The partner's report can win until this one is released.
  const TimePoint released_at = event.detected_at + event.hold;
  if (named == nullptr || event.hold == Duration{} || released_at >= lease_.valid_until) {
    return 0;
  }
  std::uint16_t mask = get_candidate_bit(named->version, named->version);
  for (const LeasedVersion& other : lease_.versions) {
    if (other.activation_time <= released_at &&
        event.detected_at < other.retired_at + timing::arrival_bound) {
      const std::uint16_t bit = get_candidate_bit(named->version, other.version);
      if (bit == 0) {
        return 0;
      }
      mask |= bit;
    }
  }
  return mask;
}

}  // namespace ras
