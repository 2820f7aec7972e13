#include "sim/audit/host_stalls.hpp"

#include <algorithm>

namespace ras::sim::audit {
namespace {

constexpr Duration min_long_stall = 250ms;

}  // namespace

void HostStalls::add_stall(Interval stall) {
  longest_duration_ = std::max(longest_duration_, stall.to - stall.from);
  if (stall.to - stall.from >= min_long_stall) {
    long_stalls_.push_back({stall.from, stall.to + (stall.to - stall.from)});
  }
  auto next = merged_stalls_.upper_bound(stall.to);
  while (next != merged_stalls_.begin() && std::prev(next)->second >= stall.from) {
    const auto [from, to] = *std::prev(next);
    stall = {std::min(stall.from, from), std::max(stall.to, to)};
    merged_stalls_.erase(from);
  }
  merged_stalls_.emplace(stall.from, stall.to);
}

bool HostStalls::has_long_stall(Interval interval) const {
  return std::ranges::any_of(long_stalls_,
                             [&](Interval stall) { return stall.overlaps(interval); });
}

bool HostStalls::explains_miss(TimePoint start, Duration deadline,
                               std::optional<Duration> latency) const {
  return has_long_stall({start, start + deadline}) ||
         (latency && compute_stalled_time({start, start + *latency}) >= *latency - deadline);
}

Duration HostStalls::compute_stalled_time(Interval interval) const {
  Duration total{};
  for (auto next = merged_stalls_.upper_bound(interval.to);
       next != merged_stalls_.begin() && std::prev(next)->second > interval.from; --next) {
    const auto [from, to] = *std::prev(next);
    total += std::min(to, interval.to) - std::max(from, interval.from);
  }
  return total;
}

}  // namespace ras::sim::audit
