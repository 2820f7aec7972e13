#include "detector/event_broadcaster.hpp"

#include <algorithm>

#include "detector/event_targets.hpp"
#include "protocol/target_bitmap.hpp"
#include "protocol/timing.hpp"

namespace ras {
namespace {

/// Which copies of a round carry the bitmap, which only a substation without the table needs.
enum class BitmapPlanes : std::uint8_t { none, own, other, both };

struct Round {
  Duration offset;
  BitmapPlanes bitmap_planes;
  /// Without multicast, the other rounds go only to the nodes that are likely to act.
  bool is_for_all_nodes;
};

/// Three rounds fit in the 20 ms that the longest path leaves; the rest outlast a burst of loss.
/// The second follows closely, so that one lost copy costs little and one wake-up often reads both.
/// journal/event-repeats.md has the alternatives.
constexpr std::array<Round, 5> rounds = {{{0ms, BitmapPlanes::none, true},
                                          {1ms, BitmapPlanes::own, false},
                                          {11ms, BitmapPlanes::other, true},
                                          {40ms, BitmapPlanes::both, false},
                                          {160ms, BitmapPlanes::both, true}}};

// Each pair fills a datagram.
constexpr std::size_t max_bitmap_size = 750;
constexpr std::size_t max_records_with_bitmap = 4;
constexpr std::size_t max_records_without_bitmap = 16;

/// The prefix's last event, with the earliest and the latest of the others.
EventNotice make_notice(std::span<const EventRecord> prefix, std::size_t max_record_count) {
  EventNotice notice{prefix.back()};
  auto others = prefix.first(prefix.size() - 1);
  if (others.size() > max_record_count) {
    notice.episode.push_back(others.front());
    others = others.last(max_record_count - 1);
  }
  notice.episode.insert(notice.episode.end(), others.begin(), others.end());
  return notice;
}

}  // namespace

TimePoint EventBroadcaster::Broadcast::get_deadline() const {
  return start_at + rounds[round].offset;
}

void EventBroadcaster::update_targets(Broadcast& broadcast, std::span<const EventRecord> prefix,
                                      const TableStore& tables) const {
  if (std::ranges::equal(prefix, broadcast.target_prefix)) {
    return;
  }
  broadcast.target_prefix.assign(prefix.begin(), prefix.end());
  const auto entry = compute_entry(prefix, tables);
  broadcast.bitmaps =
      entry ? encode_target_bitmaps(prefix.front().pin.version, *entry, max_bitmap_size)
            : std::vector<TargetBitmap>();
  if (!has_multicast_) {
    broadcast.unicast_targets = compute_unicast_targets(prefix, tables);
  }
}

void EventBroadcaster::add_event(const EventRecord& event, TimePoint start_at) {
  broadcasts_.push_back({event, start_at});
}

void EventBroadcaster::handle_timer(const EventLog& events, const TableStore& tables, TimePoint now,
                                    std::vector<OutgoingMessage>& messages) {
  const auto is_due = [&](const Broadcast& broadcast) { return broadcast.get_deadline() <= now; };
  const bool has_first_round = std::ranges::any_of(broadcasts_, [&](const Broadcast& broadcast) {
    return broadcast.round == 0 && is_due(broadcast);
  });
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
    }
  }
  std::erase_if(broadcasts_,
                [](const Broadcast& broadcast) { return broadcast.round == rounds.size(); });
}

void EventBroadcaster::send_round(Broadcast& broadcast, const EventLog& events,
                                  const TableStore& tables,
                                  std::vector<OutgoingMessage>& messages) const {
  auto prefix = events.find_prefix(broadcast.event.id);
  if (prefix.empty()) {
    prefix = {&broadcast.event, 1};
  }
  // The partner may lack a pin that is not settled, and cannot then supply its bitmap should this
  // detector fail between two rounds.
  const BitmapPlanes selection =
      broadcast.round == 0 && broadcast.event.hold == timing::arrival_bound
          ? BitmapPlanes::own
          : rounds[broadcast.round].bitmap_planes;
  if (selection != BitmapPlanes::none || !has_multicast_) {
    update_targets(broadcast, prefix, tables);
  }
  const bool has_bitmap = selection != BitmapPlanes::none && !broadcast.bitmaps.empty();
  const bool is_bitmap_on_a = (self_.index % 2 == 0) == (selection == BitmapPlanes::own);
  if (!has_bitmap || prefix.size() > 1 + max_records_with_bitmap) {
    messages.push_back(
        {Destination::to_everyone(), make_notice(prefix, max_records_without_bitmap)});
  } else if (selection != BitmapPlanes::both) {
    messages.push_back({Destination::to_everyone(), make_notice(prefix, max_records_without_bitmap),
                        is_bitmap_on_a ? Planes::b : Planes::a});
  }
  if (!has_bitmap) {
    return;
  }
  const Planes single_plane = is_bitmap_on_a ? Planes::a : Planes::b;
  for (const TargetBitmap& bitmap : broadcast.bitmaps) {
    EventNotice notice = make_notice(prefix, max_records_with_bitmap);
    notice.targets = bitmap;
    messages.push_back({Destination::to_everyone(), std::move(notice),
                        selection == BitmapPlanes::both ? Planes::both : single_plane});
  }
}

TimePoint EventBroadcaster::get_deadline() const {
  TimePoint deadline = no_deadline;
  for (const Broadcast& broadcast : broadcasts_) {
    deadline = std::min(deadline, broadcast.get_deadline());
  }
  return deadline;
}

void EventBroadcaster::restart_timers(TimePoint now) {
  for (Broadcast& broadcast : broadcasts_) {
    broadcast.start_at = std::min(broadcast.start_at, now);
  }
}

}  // namespace ras
