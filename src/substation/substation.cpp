#include "substation/substation.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/errors.hpp"
#include "protocol/record_correction.hpp"
#include "protocol/timing.hpp"

namespace ras {
namespace {

/// A trip is journalled once the other substations' trips are past their deadline.
constexpr Duration journal_delay = timing::trip_deadline;
/// A sample that has waited longer, as during a pause, may show an excursion that has ended.
constexpr Duration max_frequency_age = 250ms;
constexpr std::size_t max_restoration_count = 8;
/// The trip path allocates nothing for an episode of up to so many events.
constexpr std::size_t reserved_event_count = 32;

}  // namespace

SubstationNode::SubstationNode(NodeId self, SchemeLayout layout, ZoneId zone,
                               std::span<const FeederConfig> feeders,
                               const TableImage& provisioned_default, const StoredFiles& stored,
                               const ClockReading& clocks)
    : FieldNode(self, std::move(layout), zone, clocks),
      own_zone_(zone),
      breakers_(feeders),
      underfrequency_relay_(feeders) {
  if (!adopt_default_table(provisioned_default)) {
    throw InputError("the local default has no valid section for zone {}", zone);
  }
  // Both files can be recovered from the controllers, so a damaged one does not stop protection.
  const auto refreshed_default = decode_table_image(stored.default_table);
  if (refreshed_default && refreshed_default->id > provisioned_default.id) {
    adopt_default_table(*refreshed_default);
  }
  if (const auto journal = decode_journal(stored.journal)) {
    durable_journal_ = *journal;
    covered_counts_ = reclosed_counts_ = journal->covered_counts;
    for (const Restoration& restoration : journal->restorations) {
      known_restorations_.emplace(restoration, TimePoint{});
    }
    for (const ConfirmationQueue::Item& item : journal->unacknowledged) {
      if (item.trip) {
        confirmations_.add_trip(*item.trip, item.event, clocks.wall);
      }
    }
  } else if (!stored.journal.empty()) {
    set_alarm(FieldAlarm::disk_failure, true);
    journal_state_.mark_changed(clocks.wall + 1s);
  }
  actions_.commands.reserve(feeders.size());
  overdue_feeders_.reserve(feeders.size());
  contingencies_.reserve(reserved_event_count);
  claimed_events_.reserve(2 * reserved_event_count);
  live_events_.reserve(reserved_event_count);
  reserve_for_table(local_default_);
}

void SubstationNode::reserve_for_table(const HeldTable& table) {
  selection_.reserve(table.content.zones.front().feeders.size());
  events_.reserve_events(reserved_event_count);
}

bool SubstationNode::adopt_default_table(const TableImage& image) {
  auto table = decode_held_table(image, own_zone_, {});
  if (table) {
    local_default_ = std::move(*table);
    set_default_table(image.id);
  }
  return table.has_value();
}

void SubstationNode::process_table(const TableImage& image,
                                   std::vector<TableFragment> /*fragments*/, TimePoint now) {
  if (image.id.version == default_version && adopt_default_table(image)) {
    local_default_file_ = encode_table_image(image);
    default_state_.mark_changed(now);
  }
  if (const HeldTable* const table = tables_.find(image.id)) {
    reserve_for_table(*table);
  }
  if (const Restoration latest = get_restoration(image.id, image.header); latest != Restoration{}) {
    known_restorations_.try_emplace(latest, now);
  }
  if (known_restorations_.size() > max_restoration_count) {
    known_restorations_.erase(known_restorations_.begin());
  }
  // A stale pin is raised to this table, for which no detector would send a bitmap.
  if (const TableId& table = image.header.earlier_restoration.table;
      table.version != default_version) {
    table_receiver_.request_table(table, now);
  }
  evaluate_events(now);
}

bool SubstationNode::process_message(const ReceivedMessage& received, TimePoint now) {
  const auto* const order = std::get_if<BreakerOrder>(&received.message);
  const auto is_own = [&](FeederId feeder) { return breakers_.has_feeder(feeder); };
  if (order == nullptr || !std::ranges::all_of(order->feeders, is_own) ||
      (order->event && order->event->id.contingency >= layout_.contingency_sites.size())) {
    return false;
  }
  if (now > order->expires_at || now < order->issued_at - timing::trip_deadline) {
    count_drop(DropCause::expired);
  } else if (order->action == BreakerAction::close) {
    execute_close_order(*order, now);
  } else {
    execute_trip_order(*order, now);
  }
  return true;
}

void SubstationNode::process_samples(std::span<const PointSample> samples, TimePoint received_at,
                                     TimePoint now) {
  bool has_changed = false;
  for (const PointSample& sample : samples) {
    has_changed |= breakers_.observe(sample, now);
    if (sample.point.kind != PointKind::frequency) {
      continue;
    }
    PointSample frequency = sample;
    frequency.is_valid = sample.is_valid && now - received_at <= max_frequency_age;
    for (const FeederId feeder : underfrequency_relay_.observe(frequency, now)) {
      // Opening a feeder that exports would deepen the deficit.
      if (breakers_.get_load_mw(feeder) >= 0) {
        breakers_.trip({.feeder = feeder,
                        .cause = TripCause::underfrequency,
                        .expires_at = now + timing::event_life},
                       std::nullopt, now, actions_.commands);
      }
    }
  }
  breakers_.withdraw_failed_commands(now, actions_.withdrawals);
  send_telemetry(samples, has_changed);
}

void SubstationNode::process_timer(TimePoint now) {
  evaluate_events(now);
  if (now >= close_at_) {
    retry_close_order(now);
  }
  for (const CommandedTrip& trip : breakers_.take_outcomes(now)) {
    confirmations_.add_trip(trip.record, trip.event, now);
    journal_state_.mark_changed(now + journal_delay);
  }
  write_files(now);
}

std::vector<Restoration> SubstationNode::list_restorations() const {
  const auto restorations = std::views::keys(known_restorations_);
  return {restorations.begin(), restorations.end()};
}

void SubstationNode::write_files(TimePoint now) {
  if (journal_state_.start_write(now)) {
    journal_being_written_ = {covered_counts_, confirmations_.get_items(), list_restorations()};
    actions_.writes.push_back({StoredFile::journal, encode_journal(journal_being_written_)});
  }
  if (default_state_.start_write(now)) {
    actions_.writes.push_back({StoredFile::default_table, local_default_file_});
  }
}

void SubstationNode::handle_write_result(StoredFile file, bool is_durable, Duration monotonic) {
  const TimePoint now = get_time(monotonic);
  (file == StoredFile::journal ? journal_state_ : default_state_).finish_write(is_durable, now);
  set_alarm(FieldAlarm::disk_failure, journal_state_.has_failed() || default_state_.has_failed());
  if (file == StoredFile::journal && is_durable) {
    durable_journal_ = std::move(journal_being_written_);
    retry_close_order(now);
  }
}

TimePoint SubstationNode::get_role_deadline() const {
  return std::min({release_at_, close_at_, breakers_.get_deadline(), journal_state_.get_deadline(),
                   default_state_.get_deadline()});
}

void SubstationNode::restart_role_timers(TimePoint now) {
  for (auto& [restoration, known_since] : known_restorations_) {
    known_since = std::min(known_since, now);
  }
  breakers_.restart_timers(now);
  journal_state_.restart_timer(now);
  default_state_.restart_timer(now);
}

}  // namespace ras
