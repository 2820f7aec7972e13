// Orders from the controllers: make-up, manual shed and restoration.

#include <algorithm>
#include <utility>

#include "protocol/target_bitmap.hpp"
#include "protocol/timing.hpp"
#include "substation/substation.hpp"

namespace ras {
namespace {

/// Longer than the lives of a close order and of an event together.
constexpr Duration min_reclose_uptime = 2s;

}  // namespace

void SubstationNode::add_exclusion(FeederId feeder, const Exclusion& exclusion) {
  Exclusion& held = exclusions_.try_emplace(feeder, exclusion).first->second;
  if (exclusion.issued_at > held.issued_at) {
    held = exclusion;
  }
}

bool SubstationNode::has_new_exclusions(const EventNotice& notice) const {
  return notice.exclusions && (notice.exclusions->event != relayed_exclusions_.event ||
                               notice.exclusions->feeders != relayed_exclusions_.feeders);
}

void SubstationNode::add_relayed_exclusions(const Exclusions& exclusions) {
  relayed_exclusions_ = exclusions;
  for (const FeederId feeder : decode_target_bitmap(exclusions.feeders)) {
    if (breakers_.has_feeder(feeder)) {
      add_exclusion(feeder, {exclusions.event, exclusions.issued_at});
    }
  }
}

void SubstationNode::execute_trip_order(const BreakerOrder& order, TimePoint now) {
  if (order.event && !order.is_exclusion && is_covered(reclosed_counts_, order.event->id)) {
    count_drop(DropCause::expired);
    return;
  }
  // The substation may have missed the event, and a later one's notice need not list it.
  if (order.event && events_.find(order.event->id) == nullptr) {
    events_.add(*order.event);
  }
  const auto event_id = order.event ? std::optional(order.event->id) : std::nullopt;
  for (const FeederId feeder : order.feeders) {
    const auto exclusion = exclusions_.find(feeder);
    const bool is_replaced = event_id && exclusion != exclusions_.end() &&
                             exclusion->second.issued_at >= order.issued_at;
    if (order.is_exclusion) {
      if (event_id) {
        add_exclusion(feeder, {*event_id, order.issued_at});
      }
    } else if (!is_replaced && breakers_.get_last_command_time(feeder) < order.issued_at) {
      breakers_.trip({feeder, BreakerAction::trip, event_id, order.version, order.cause,
                      std::min(order.expires_at, now + timing::event_life)},
                     order.event, now, actions_.commands);
    }
  }
  // With that event, a live one may select more feeders.
  evaluate_events(now);
}

void SubstationNode::retry_close_order(TimePoint now) {
  close_at_ = no_deadline;
  const auto order = std::exchange(pending_close_, std::nullopt);
  if (order && now <= order->expires_at) {
    execute_close_order(*order, now);
  }
}

void SubstationNode::execute_close_order(const BreakerOrder& order, TimePoint now) {
  // An old order could undo a later trip that a restart has erased: on a slow clock, or before it
  // has expired.
  if (!clock_.is_confirmed() || now < get_start_time() + min_reclose_uptime) {
    return;
  }
  const HeldTable* const newest = tables_.find_newest();
  if (newest == nullptr || newest->id < order.table) {
    table_receiver_.request_table(order.table, now);
    return;
  }
  // The order's table is the first one that is computed for closed feeders. The journal is written
  // while it waits, so that the feeders close at the very activation.
  // An estimated time can be ahead by the longest delay.
  const Duration time_error = clock_.is_estimated() ? timing::arrival_bound : Duration{};
  const HeldTable* const active = tables_.find_active(now - time_error);
  const bool is_early = active == nullptr || active->id < order.table;
  const HeldTable* const named = tables_.find(order.table);
  const HeldTable& table = named != nullptr ? *named : *newest;
  const bool is_durable = durable_journal_.covered_counts == covered_counts_ &&
                          durable_journal_.restorations == list_restorations();
  if (is_early || !is_durable) {
    pending_close_ = order;
    close_at_ = is_early ? table.header.activation_time + time_error : no_deadline;
    if (!is_durable) {
      journal_state_.mark_changed(now);
    }
    return;
  }
  const OperationCounts& closed_counts = active->header.covered_counts;
  // An event that no controller has heard of stops blocking once it has outlived every table.
  const auto is_open = [&](const EventRecord& event) {
    return !is_covered(closed_counts, event.id) && now < event.detected_at + timing::table_life;
  };
  if (std::ranges::any_of(events_.get_events(), is_open)) {
    return;
  }
  reclosed_counts_ = covered_counts_;
  for (const FeederId feeder : order.feeders) {
    const auto& last_trip = breakers_.get_last_trip(feeder);
    const bool is_trip_closed =
        !last_trip || !last_trip->event || is_covered(closed_counts, last_trip->event->id);
    if (is_trip_closed && breakers_.get_last_command_time(feeder) < order.issued_at) {
      breakers_.close(feeder, now, actions_.commands);
    }
  }
}

}  // namespace ras
