#include "field/detector/roster_tracker.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "field/detector/detector_parameters.hpp"
#include "scheme/protocol/balance_step.hpp"
#include "scheme/protocol/default_layout.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// In periods of a round: how long a poll vouches for its coordinator, and for its roster.
constexpr int coordinator_period_count = 2;
constexpr int roster_period_count = 4;
/// In rounds: how long a new coordinator has to show that it hears this detector.
constexpr int trial_round_count = 3;
/// The late polls of fewer coordinators can come from their wrong clocks.
constexpr int min_congested_coordinator_count = 4;

/// Each further step has twice as many detectors, so on a side of any size only a few start first.
Duration compute_start_delay(NodeId detector) {
  const std::uint32_t hash = (detector.index + 1) * 2654435769U >> 24U;
  return timing::arrival_bound * std::bit_width(hash);
}

/// Whether the contingency adds to the open events' entry in a zone that is out of reach.
bool has_unreached_target(const RosterSummary& summary, ContingencyId contingency,
                          const CachedTable& table, const EventLog& events) {
  std::vector<ContingencyId> contingencies;
  for (const EventRecord& event : events.find_events_since(table.id.snapshot_time)) {
    // As in the entry rule, an event that names a roster has opened none of the table's targets.
    if (event.id.contingency != contingency && !adds_no_deficit(event) && !names_roster(event)) {
      contingencies.push_back(event.id.contingency);
    }
  }
  std::vector<FeederId> earlier_entry;
  std::vector<FeederId> entry;
  return std::ranges::any_of(table.content->zones, [&](const ZoneSection& zone) {
    if (zone.zone < summary.reached_zones.size() && summary.reached_zones[zone.zone]) {
      return false;
    }
    select_feeders(table.content->common, zone, contingencies, earlier_entry);
    contingencies.push_back(contingency);
    select_feeders(table.content->common, zone, contingencies, entry);
    contingencies.pop_back();
    return entry.size() > earlier_entry.size();
  });
}

}  // namespace

RosterTracker::RosterTracker(NodeId self, const SchemeLayout& layout, TimePoint now)
    : self_(self), coordinator_(self, layout), round_trips_at_(layout.controller_count) {
  restart(now);
}

void RosterTracker::restart(TimePoint now) {
  std::ranges::fill(round_trips_at_, now);
  quorum_lost_at_ = now + timing::scale_to_network(DetectorParameters::quorum_timeout);
  deferred_until_ = {};
  polled_at_.clear();
  late_polls_.clear();
  is_polling_ = false;
  summary_.reset();
}

void RosterTracker::add_round_trip(std::uint32_t controller, TimePoint now) {
  if (controller >= round_trips_at_.size()) {
    return;
  }
  round_trips_at_[controller] = now;
  std::vector<TimePoint> times = round_trips_at_;
  std::ranges::sort(times, std::greater{});
  quorum_lost_at_ =
      times[times.size() / 2] + timing::scale_to_network(DetectorParameters::quorum_timeout);
}

void RosterTracker::handle_poll(NodeId sender, const RosterPoll& poll, TimePoint now,
                                std::vector<OutgoingMessage>& messages) {
  if (poll.recipient != self_ || poll.sent_at <= polled_at_[sender]) {
    return;
  }
  if (now - poll.sent_at > timing::round_trip + DetectorParameters::reply_margin) {
    record_late_poll(sender, poll.sent_at, now);
  }
  if (std::chrono::abs(now - poll.sent_at) > timing::scale_to_network(roster_poll_life)) {
    return;
  }
  const Duration period = coordinator_.compute_round_period();
  const bool is_new =
      std::exchange(polled_at_[sender], poll.sent_at) < poll.sent_at - roster_period_count * period;
  messages.push_back({Destination::to_node(sender), RosterReply{poll.sent_at, sender}});
  // Of two coordinators that hear each other, the one with the lower index continues.
  if ((is_polling_ && self_ < sender) || (!poll.is_member && !is_new)) {
    return;
  }
  is_polling_ = false;
  deferred_until_ = std::max(
      deferred_until_,
      now + (poll.is_member
                 ? coordinator_period_count * period
                 : std::max(period, trial_round_count * coordinator_.compute_round_time()) +
                       timing::round_trip));
  adopt_summary(poll.summary, now);
}

// Queues that outlast a round hide each coordinator's members from it. Every detector would then
// poll, and the polls would keep the queues full.
void RosterTracker::record_late_poll(NodeId sender, TimePoint sent_at, TimePoint now) {
  if (sent_at <= late_polls_[sender].sent_at) {
    return;
  }
  late_polls_[sender] = {sent_at, now};
  const Duration period = coordinator_.compute_round_period();
  if (std::ranges::count_if(late_polls_, [&](const auto& item) {
        return item.second.received_at > now - period;
      }) >= min_congested_coordinator_count) {
    is_polling_ = false;
    deferred_until_ = std::max(deferred_until_, now + period);
  }
}

void RosterTracker::adopt_summary(const std::optional<RosterSummary>& summary, TimePoint now) {
  if (summary) {
    summary_ = summary;
    summary_expires_at_ = now + roster_period_count * coordinator_.compute_round_period();
  }
}

TimePoint RosterTracker::get_polling_start() const {
  return std::max(quorum_lost_at_, deferred_until_) + compute_start_delay(self_);
}

void RosterTracker::handle_timer(bool may_poll, TimePoint now, TimePoint latest_loss_at,
                                 std::vector<OutgoingMessage>& messages) {
  if (!may_poll && now >= get_polling_start()) {
    deferred_until_ = now + coordinator_.compute_round_time();
  }
  // After a stall that they share, all detectors are past their start, and would poll at once.
  if (!is_polling_ && now > get_polling_start() + timing::arrival_bound) {
    deferred_until_ = now;
  }
  if (now < get_polling_start()) {
    is_polling_ = false;
    return;
  }
  if (!std::exchange(is_polling_, true)) {
    coordinator_.reset();
  }
  coordinator_.handle_timer(now, latest_loss_at, messages);
  adopt_summary(coordinator_.get_summary(), now);
}

TimePoint RosterTracker::get_deadline() const {
  return is_polling_ ? coordinator_.get_deadline() : get_polling_start();
}

const RosterSummary* RosterTracker::find_roster(ContingencyId contingency, const CachedTable* table,
                                                const EventLog& events, TimePoint time) const {
  if (!summary_ || time > summary_expires_at_ || summary_->is_complete || summary_->stack_kw <= 0) {
    return nullptr;
  }
  // If only the detectors lack a table, the substations use their own.
  const bool is_needed =
      table != nullptr
          ? time >= quorum_lost_at_ && has_unreached_target(*summary_, contingency, *table, events)
          : time > summary_->table_time + timing::table_life;
  return is_needed ? &*summary_ : nullptr;
}

}  // namespace ras
