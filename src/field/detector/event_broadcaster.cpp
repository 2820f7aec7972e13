#include "field/detector/event_broadcaster.hpp"

#include <algorithm>

#include "field/detector/event_targets.hpp"
#include "scheme/protocol/episode_digests.hpp"
#include "scheme/protocol/frame.hpp"
#include "scheme/protocol/handover.hpp"
#include "scheme/protocol/target_bitmap.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// Which copies of a round carry the bitmap, which only a substation without the table needs.
enum class BitmapPlanes : std::uint8_t { none, own, other, both };

struct Round {
  Duration offset;
  BitmapPlanes bitmap_planes;
  /// Without multicast, the other rounds go only to the nodes that are likely to act.
  bool is_for_all_nodes;
  /// Which copies carry the earlier events in a storm, if those exceed one datagram. The others
  /// have digests. Otherwise 50 losses a second would take twice the rate of a 10 Mbit/s link.
  BitmapPlanes storm_episode_planes;
};

/// Within timing::event_life.
constexpr std::size_t min_storm_event_count = 7;

/// Three rounds fit in the 20 ms that the longest path leaves; the rest outlast a burst of loss.
/// The second follows closely, so that one lost copy costs little and one wake-up often reads both.
/// journal/event-repeats.md has the alternatives.
constexpr std::array<Round, 5> rounds = {{{0ms, BitmapPlanes::none, true, BitmapPlanes::both},
                                          {1ms, BitmapPlanes::own, false, BitmapPlanes::none},
                                          {11ms, BitmapPlanes::other, true, BitmapPlanes::other},
                                          {40ms, BitmapPlanes::both, false, BitmapPlanes::none},
                                          {160ms, BitmapPlanes::both, true, BitmapPlanes::own}}};

/// A mask of Planes, which can be empty.
unsigned get_plane_mask(BitmapPlanes selection, NodeId detector) {
  const unsigned own_mask = 1U << detector.index % plane_count;
  const std::array masks = {0U, own_mask, own_mask ^ 3U, 3U};
  return masks.at(static_cast<std::size_t>(selection));
}

bool may_send_digests(const TableStore& tables) {
  const CachedTable* const newest = tables.find_newest();
  return newest != nullptr && newest->header.format_level >= FormatLevel::level_2;
}

/// A second copy straight after the first makes a lost or delayed packet cost only its own time on
/// the link. An event that is held with no candidates would gain nothing. The first copy needs
/// only the digests of the earlier events, each of which would delay it by 0.2 ms on 10 Mbit/s
/// links.
void duplicate_unheld_notices(std::vector<OutgoingMessage>& messages, std::size_t first_index,
                              bool uses_digests) {
  for (std::size_t index = first_index, end = messages.size(); index < end; ++index) {
    if (const EventRecord& event = std::get<EventNotice>(messages[index].message).event;
        event.hold == Duration{} || event.candidate_mask != 0) {
      messages.push_back(messages[index]);
      if (uses_digests) {
        auto& first = std::get<EventNotice>(messages[index].message);
        first.episode_digests = compute_episode_digests(std::exchange(first.episode, {}));
      }
    }
  }
}

/// The prefix, and the covered events that make its version differ from an open event's table.
std::span<const EventRecord> find_relayed_events(const EventLog& log, const EventPrefix& prefix) {
  const EventRecord& first = prefix.events.front();
  if (first.id.is_test || first.table.version == default_version || first.table >= prefix.table) {
    return prefix.events;
  }
  return {std::min(&first, log.find_events_since(first.table.snapshot_time).data()),
          &prefix.events.back() + 1};
}

/// The earliest and the latest of the events before the last one.
std::vector<EventRecord> list_earlier_events(std::span<const EventRecord> events) {
  std::vector<EventRecord> earlier(events.begin(), events.end() - 1);
  if (earlier.size() > EventNotice::max_episode_size) {
    earlier.erase(earlier.begin() + 1, earlier.end() - (EventNotice::max_episode_size - 1));
  }
  return earlier;
}

/// The last of the events, with as many earlier ones as fit.
EventNotice make_notice(std::span<const EventRecord> events,
                        std::optional<std::int32_t> pre_fault_kw, const TargetBitmap& bitmap = {}) {
  EventNotice notice{events.back(), list_earlier_events(events), bitmap,
                     pre_fault_kw != events.back().power_kw ? pre_fault_kw : std::nullopt};
  trim_notice(notice);
  return notice;
}

/// Repeats the event of sent, with the earlier events that it lacks.
void send_omitted_events(std::span<const EventRecord> events, const EventNotice& sent,
                         std::vector<OutgoingMessage>& messages) {
  std::vector<EventRecord> omitted = list_earlier_events(events);
  if (omitted.size() == sent.episode.size()) {
    return;
  }
  omitted.resize(omitted.size() + 1 - sent.episode.size());
  while (!omitted.empty()) {
    EventNotice notice{sent.event, std::move(omitted), {}, sent.pre_fault_kw};
    omitted = trim_notice(notice);
    messages.push_back({Destination::to_everyone(), std::move(notice)});
  }
}

/// Gives the copies on the planes outside full_mask only the digests of the earlier events. The
/// messages from first_index on are one round, whose first omitted_count have only earlier events.
void shorten_round(std::span<const EventRecord> events, unsigned full_mask, std::size_t first_index,
                   std::size_t omitted_count, std::vector<OutgoingMessage>& messages) {
  const auto first = messages.begin() + static_cast<std::ptrdiff_t>(first_index);
  std::vector<OutgoingMessage> round(std::make_move_iterator(first),
                                     std::make_move_iterator(messages.end()));
  messages.erase(first, messages.end());
  for (std::size_t index = 0; index < round.size(); ++index) {
    OutgoingMessage& copy = round[index];
    const auto mask = static_cast<unsigned>(copy.planes);
    if ((mask & full_mask) != 0) {
      messages.emplace_back(copy).planes = static_cast<Planes>(mask & full_mask);
    }
    if ((mask & ~full_mask) != 0 && index >= omitted_count) {
      auto& notice = std::get<EventNotice>(copy.message);
      notice.episode.clear();
      notice.episode_digests = compute_episode_digests(list_earlier_events(events));
      copy.planes = static_cast<Planes>(mask & ~full_mask);
      messages.push_back(std::move(copy));
    }
  }
}

}  // namespace

TimePoint EventBroadcaster::Broadcast::get_deadline() const {
  return start_at + rounds[round].offset;
}

void EventBroadcaster::update_targets(Broadcast& broadcast, const EventLog& events,
                                      const EventPrefix& prefix, const TableStore& tables) const {
  if (std::ranges::equal(prefix.events, broadcast.target_prefix)) {
    return;
  }
  broadcast = {broadcast.event, broadcast.start_at, broadcast.pre_fault_kw, broadcast.round};
  const CachedTable* const table = tables.find(prefix.table);
  if (table == nullptr) {
    return;
  }
  broadcast.target_prefix.assign(prefix.events.begin(), prefix.events.end());
  const auto [targets, has_top_up, units] =
      list_targets(events, prefix, *table->content, tables.make_table_finder());
  broadcast.bitmaps = encode_target_bitmaps(prefix.table.version, targets, max_bitmap_size);
  const bool is_in_doubt =
      TargetSelector().is_relief_in_doubt(table->content->common, prefix.events);
  for (TargetBitmap& bitmap : broadcast.bitmaps) {
    bitmap.has_top_up = has_top_up;
    bitmap.doubtful_event_count =
        static_cast<std::uint16_t>(is_in_doubt ? prefix.events.size() : 0);
  }
  if (!has_multicast_) {
    broadcast.unicast_targets = {targets, list_likely_feeders(*table->content, prefix.events)};
    for (const ArmedUnit& armed : table->content->common.units) {
      if (std::ranges::count(units, armed.unit) > 0) {
        broadcast.unicast_targets->unit_substations.push_back(armed.substation);
      }
    }
  }
}

void EventBroadcaster::add_event(const EventRecord& event, TimePoint start_at,
                                 std::optional<std::int32_t> pre_fault_kw) {
  broadcasts_.push_back({event, start_at, pre_fault_kw});
}

void EventBroadcaster::review_targets(TimePoint now) {
  for (Broadcast& broadcast : broadcasts_) {
    // The second round is at most 1 ms away, and is the first that must have a bitmap.
    if (broadcast.round > 1 && !broadcast.event.id.is_test) {
      broadcast.review_at = now;
    }
  }
}

void EventBroadcaster::handle_timer(const EventLog& events, const TableStore& tables, TimePoint now,
                                    std::vector<OutgoingMessage>& messages) {
  const auto is_due = [&](const Broadcast& broadcast) { return broadcast.get_deadline() <= now; };
  const bool has_first_round = std::ranges::any_of(broadcasts_, [&](const Broadcast& broadcast) {
    return broadcast.round == 0 && is_due(broadcast);
  });
  const std::size_t initial_count = messages.size();
  for (Broadcast& broadcast : broadcasts_) {
    if (is_due(broadcast) && (broadcast.round == 0 || !has_first_round)) {
      const std::size_t first_index = messages.size();
      send_round(broadcast, events, tables, messages);
      for (std::size_t index = first_index; !has_multicast_ && index < messages.size(); ++index) {
        messages[index].unicast_round = {static_cast<int>(broadcast.round),
                                         rounds[broadcast.round].is_for_all_nodes,
                                         broadcast.unicast_targets};
      }
      ++broadcast.round;
    } else if (broadcast.review_at <= now && !has_first_round) {
      send_changed_targets(broadcast, events, tables, messages);
    }
  }
  if (has_first_round && has_multicast_) {
    duplicate_unheld_notices(messages, initial_count, may_send_digests(tables));
  }
  std::erase_if(broadcasts_,
                [](const Broadcast& broadcast) { return broadcast.round == rounds.size(); });
}

void EventBroadcaster::send_round(Broadcast& broadcast, const EventLog& events,
                                  const TableStore& tables,
                                  std::vector<OutgoingMessage>& messages) const {
  const EventRecord* const report =
      broadcast.event.id.is_test ? &broadcast.event : events.find_loss(broadcast.event);
  if (report == nullptr) {
    return;  // Its time is so far from every table's that the log has dropped it.
  }
  const EventPrefix prefix = events.find_prefix(*report);
  const auto relayed = find_relayed_events(events, prefix);
  // The partner may lack a table that is not settled, and cannot then supply its bitmap should this
  // detector fail between two rounds.
  BitmapPlanes selection = broadcast.round == 0 && broadcast.event.hold >= timing::arrival_bound
                               ? BitmapPlanes::own
                               : rounds[broadcast.round].bitmap_planes;
  if (selection != BitmapPlanes::none || !has_multicast_) {
    update_targets(broadcast, events, prefix, tables);
  }
  // Even a substation that holds the table can need a top-up's bitmap, so that takes the fastest
  // path.
  if (has_multicast_ && broadcast.round == 1 && !broadcast.bitmaps.empty() &&
      broadcast.bitmaps.front().has_top_up) {
    selection = BitmapPlanes::both;
  }
  // Before the notice, so that a substation which has missed them knows them when it acts. The
  // first round does not wait behind them.
  const std::size_t first_index = messages.size();
  if (broadcast.round > 0) {
    const bool has_only_bitmaps = selection == BitmapPlanes::both && !broadcast.bitmaps.empty();
    send_omitted_events(relayed,
                        make_notice(relayed, broadcast.pre_fault_kw,
                                    has_only_bitmaps ? broadcast.bitmaps.front() : TargetBitmap{}),
                        messages);
  }
  const std::size_t omitted_count = messages.size() - first_index;
  const unsigned bitmap_mask = broadcast.bitmaps.empty() ? 0 : get_plane_mask(selection, self_);
  if (const unsigned plain_mask = bitmap_mask ^ 3U; plain_mask != 0) {
    messages.push_back({Destination::to_everyone(), make_notice(relayed, broadcast.pre_fault_kw),
                        static_cast<Planes>(plain_mask)});
  }
  for (std::size_t index = 0; bitmap_mask != 0 && index < broadcast.bitmaps.size(); ++index) {
    messages.push_back({Destination::to_everyone(),
                        make_notice(relayed, broadcast.pre_fault_kw, broadcast.bitmaps[index]),
                        static_cast<Planes>(bitmap_mask)});
  }
  if (omitted_count > 0 && has_multicast_ && may_send_digests(tables) &&
      events.find_events_since(report->detected_at - timing::event_life).size() >=
          min_storm_event_count) {
    shorten_round(relayed, get_plane_mask(rounds[broadcast.round].storm_episode_planes, self_),
                  first_index, omitted_count, messages);
  }
}

void EventBroadcaster::send_changed_targets(Broadcast& broadcast, const EventLog& events,
                                            const TableStore& tables,
                                            std::vector<OutgoingMessage>& messages) const {
  broadcast.review_at = no_deadline;
  const EventRecord* const report = events.find_loss(broadcast.event);
  if (report == nullptr) {
    return;
  }
  const EventPrefix prefix = events.find_prefix(*report);
  const std::vector<TargetBitmap> sent_bitmaps = broadcast.bitmaps;
  update_targets(broadcast, events, prefix, tables);
  if (broadcast.bitmaps == sent_bitmaps) {
    return;
  }
  for (const TargetBitmap& bitmap : broadcast.bitmaps) {
    messages.push_back({Destination::to_everyone(), make_notice(find_relayed_events(events, prefix),
                                                                broadcast.pre_fault_kw, bitmap)});
    if (!has_multicast_) {
      messages.back().unicast_round = {static_cast<int>(broadcast.round), false,
                                       broadcast.unicast_targets};
    }
  }
}

TimePoint EventBroadcaster::get_deadline() const {
  TimePoint deadline = no_deadline;
  for (const Broadcast& broadcast : broadcasts_) {
    deadline = std::min({deadline, broadcast.get_deadline(), broadcast.review_at});
  }
  return deadline;
}

void EventBroadcaster::restart_timers(TimePoint now) {
  for (Broadcast& broadcast : broadcasts_) {
    broadcast.start_at = std::min(broadcast.start_at, now);
  }
}

}  // namespace ras
