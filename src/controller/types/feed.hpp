#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "base/realtime_sync.hpp"
#include "controller/types/feed_item.hpp"

namespace ras {

struct FeedItem {
  /// Consecutive from 1, within one Feed::get_stream_id.
  std::uint64_t sequence = 0;
  TimePoint time{};
  FeedContent content;
};

struct FeedPage {
  std::vector<std::shared_ptr<const FeedItem>> items;
  /// Items between the requested sequence and the first of items are no longer held.
  bool has_gap = false;
};

/// A bounded buffer of the latest items, with one writer and any number of readers. It keeps no
/// state for a reader, so a stalled one costs nothing. Thread-safe.
class Feed {
 public:
  static constexpr std::size_t max_page_size = 64;

  explicit Feed(std::uint64_t stream_id, std::size_t capacity = 16'384)
      : stream_id_(stream_id), capacity_(capacity) {}

  void publish(std::vector<FeedContent> contents, TimePoint time);

  /// Differs between controllers, and at each start.
  std::uint64_t get_stream_id() const { return stream_id_; }
  std::uint64_t get_last_sequence() const;
  /// The sequence after which every item is within the duration of the newest.
  std::uint64_t find_sequence_before(Duration duration) const;
  /// Returns the items after the sequence, waiting no longer than the timeout for the first.
  FeedPage read_after(std::uint64_t sequence, Duration timeout) const;

 private:
  const std::uint64_t stream_id_;
  const std::size_t capacity_;
  mutable InheritingMutex mutex_;
  EventCount has_items_;
  std::deque<std::shared_ptr<const FeedItem>> items_;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace ras
