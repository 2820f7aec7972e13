#include "controller/types/feed.hpp"

#include <algorithm>

namespace ras {

void Feed::publish(std::vector<FeedContent> contents, TimePoint time) {
  for (FeedContent& content : contents) {
    // Only the writer changes last_sequence_. Allocation and release stay outside the lock.
    auto item =
        std::make_shared<const FeedItem>(FeedItem{last_sequence_ + 1, time, std::move(content)});
    std::shared_ptr<const FeedItem> evicted;
    const std::scoped_lock lock(mutex_);
    if (items_.size() == capacity_) {
      evicted = std::move(items_.front());
      items_.pop_front();
    }
    items_.push_back(std::move(item));
    ++last_sequence_;
  }
  if (!contents.empty()) {
    has_items_.notify_all();
  }
}

std::uint64_t Feed::get_last_sequence() const {
  const std::scoped_lock lock(mutex_);
  return last_sequence_;
}

std::uint64_t Feed::find_sequence_before(Duration duration) const {
  const std::scoped_lock lock(mutex_);
  const auto first = std::ranges::partition_point(
      items_, [&](const auto& item) { return item->time < items_.back()->time - duration; });
  return last_sequence_ - static_cast<std::uint64_t>(items_.end() - first);
}

FeedPage Feed::read_after(std::uint64_t sequence, Duration timeout) const {
  FeedPage page;
  page.items.reserve(max_page_size);
  if (const std::uint32_t count = has_items_.get_count(); get_last_sequence() <= sequence) {
    has_items_.wait_for_change(count, timeout);
  }
  const std::scoped_lock lock(mutex_);
  if (last_sequence_ <= sequence) {
    return page;
  }
  page.has_gap = last_sequence_ - sequence > items_.size();
  const std::size_t first = page.has_gap ? 0 : items_.size() - (last_sequence_ - sequence);
  for (std::size_t index = first; index < std::min(items_.size(), first + max_page_size); ++index) {
    page.items.push_back(items_[index]);
  }
  return page;
}

}  // namespace ras
