#include "controller/tables/lease_issuer.hpp"

#include <ranges>

#include "controller/types/ticks.hpp"
#include "scheme/protocol/episode.hpp"
#include "scheme/protocol/lease.hpp"

namespace ras {
namespace {

/// One on each tick. A detector that misses them all only holds its events.
constexpr std::size_t lease_copy_count = 3;
constexpr std::size_t max_pending_read_count = 32;
/// Each lease costs every detector a signature check.
constexpr Duration min_renewal_interval = 2 * ticks::slow;

/// By how much a later leader's clock can be behind this one's.
Duration get_clock_margin() {
  return timing::arrival_bound - timing::get_settings().max_delay;
}

}  // namespace

TimePoint LeaseIssuer::get_scheduled_time(TimePoint now) const {
  TimePoint time{};
  for (const TableImage* const table : retirements_.list_live_tables(now)) {
    const TimePoint successor_time = get_successor_time(table->id, table->header);
    // No detector accepts such a promise.
    if (successor_time <= now + get_max_lease_duration()) {
      time = std::max(time, successor_time);
    }
  }
  return time;
}

void LeaseIssuer::enter_term(TimePoint now) {
  if (term_.number != context_.consensus.term) {
    term_ = {context_.consensus.term};
    term_.leases.push_back(
        {.id = {term_.number},
         .valid_until = std::max(get_scheduled_time(now), now + get_activation_lead())});
  }
}

TimePoint LeaseIssuer::find_promised_time(TimePoint now) {
  enter_term(now);
  std::erase_if(term_.leases, [&](const Lease& lease) {
    return lease.valid_until < now || lease.valid_until > now + get_max_lease_duration();
  });
  TimePoint time = now;
  for (const Lease& lease : term_.leases) {
    const auto may_hold_lease = [&](const NodeHealth& detector) {
      const std::optional<LeaseId>& held = detector.heartbeat.acknowledged_lease;
      return !detector.is_retired && lease.is_granted_to(detector.node.index) &&
             !(held && held->term == lease.id.term && *held > lease.id);
    };
    if (lease.valid_until > time &&
        std::ranges::any_of(field_monitor_.get_health().detectors, may_hold_lease)) {
      time = lease.valid_until;
    }
  }
  return time;
}

void LeaseIssuer::record_proposal(Version version, TimePoint activation_time, TimePoint now) {
  enter_term(now);
  term_.proposed_activations[version] = activation_time;
  term_.rollouts.record_proposal(version, field_monitor_.get_health().detectors, now);
}

TimePoint LeaseIssuer::find_request_time() const {
  TimePoint time{};
  for (const NodeHealth& detector : field_monitor_.get_health().detectors) {
    if (!detector.heartbeat.acknowledged_lease && !detector.is_silent &&
        detector.heartbeat.supported_format_level != FormatLevel::level_0) {
      time = std::max(time, std::ranges::max(detector.heard_at));
    }
  }
  return time;
}

void LeaseIssuer::confirm_term(bool is_needed, TimePoint now) {
  auto& reads = term_.reads;
  for (; !reads.empty() && reads.front().id <= context_.consensus.confirmed_read;
       reads.pop_front()) {
    term_.confirmed_at = reads.front().requested_at;
  }
  if ((is_needed || term_.confirmed_at == TimePoint{} || term_.confirmed_at > now) &&
      reads.size() < max_pending_read_count) {
    reads.push_back({raft_.request_read(), now});
  }
}

Lease LeaseIssuer::make_lease(bool needs_early_activation, TimePoint now) {
  Lease lease{.id = {term_.number, term_.latest.id.sequence + 1},
              .confirmed_at = term_.confirmed_at,
              .valid_until = get_scheduled_time(now)};
  // At level 0 every table activates in its slot, however late it is.
  if (context_.get_history().format_level != FormatLevel::level_0) {
    lease.valid_until = std::max(lease.valid_until,
                                 term_.confirmed_at + get_activation_lead() - get_clock_margin());
  }
  for (const TimePoint activation_time : term_.proposed_activations | std::views::values) {
    lease.valid_until = std::min(lease.valid_until, activation_time);
  }
  const TimePoint promised_time = find_promised_time(now);
  if (needs_early_activation) {
    lease.valid_until = std::min(lease.valid_until, now + get_urgent_lead());
    lease.is_reply_requested = promised_time > now + get_urgent_lead();
  }
  const bool is_complete = retirements_.list_versions(now, lease);
  const auto& detectors = field_monitor_.get_health().detectors;
  for (std::size_t index = 0; index < std::min(detectors.size(), Lease::max_detector_count);
       ++index) {
    if (detectors[index].is_silent || !is_complete) {
      lease.excluded_detectors.resize(index / 8 + 1);
      lease.excluded_detectors.back() |= 1U << index % 8;
    }
  }
  return lease;
}

bool LeaseIssuer::is_worth_sending(const Lease& lease, TimePoint request_time,
                                   TimePoint now) const {
  const Lease& latest = term_.latest;
  const Duration age = std::chrono::abs(now - term_.issued_at);
  if (!std::ranges::all_of(lease.versions,
                           [&](const LeasedVersion& version) {
                             return std::ranges::count(latest.versions, version) > 0;
                           }) ||
      lease.settled_table != latest.settled_table ||
      lease.excluded_detectors != latest.excluded_detectors ||
      (lease.is_reply_requested && (!latest.is_reply_requested || age > timing::round_trip))) {
    return true;
  }
  // The next lease must arrive before the hold of a report could outlast this one.
  const bool is_expiring = latest.valid_until < now + timing::round_trip + min_renewal_interval;
  const Duration extension = lease.valid_until - latest.valid_until;
  return age >= min_renewal_interval &&
         (extension > (is_expiring ? Duration{} : get_activation_lead()) ||
          (latest.confirmed_at <= request_time && request_time < lease.confirmed_at));
}

void LeaseIssuer::advance(bool needs_early_activation, TimePoint now) {
  if (!context_.consensus.is_caught_up || !context_.clock.is_confirmed()) {
    return;
  }
  retirements_.advance(now);
  if (!context_.consensus.is_ready_leader) {
    return;
  }
  enter_term(now);
  auto& proposed = term_.proposed_activations;
  proposed.erase(proposed.begin(),
                 proposed.upper_bound(context_.get_history().get_newest_version()));
  const bool has_table = !retirements_.list_live_tables(now).empty();
  const TimePoint request_time = std::min(now, find_request_time());
  confirm_term((has_table && now + get_activation_lead() > get_scheduled_time(now)) ||
                   request_time >= term_.confirmed_at,
               now);
  if (!has_table || term_.confirmed_at == TimePoint{} || term_.confirmed_at > now) {
    return;
  }
  if (Lease lease = make_lease(needs_early_activation, now);
      is_worth_sending(lease, request_time, now)) {
    term_.leases.push_back(lease);
    term_.latest = std::move(lease);
    term_.issued_at = now;
    term_.send_count = 0;
  }
  if (term_.send_count < lease_copy_count) {
    ++term_.send_count;
    context_.outbox.messages.push_back({Destination::to_detectors(), term_.latest});
  }
}

}  // namespace ras
