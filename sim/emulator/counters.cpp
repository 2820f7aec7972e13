#include "sim/emulator/counters.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace ras::sim {
namespace {

using Histogram = std::array<std::uint64_t, Counters::lateness_bucket_count>;

/// A bucket is a value's four leading bits and the number of bits after them.
std::size_t get_bucket(std::uint64_t microseconds) {
  const std::size_t shift = std::max<std::size_t>(std::bit_width(microseconds), 4) - 4;
  return std::min(shift * 8 + (microseconds >> shift), Counters::lateness_bucket_count - 1);
}

Duration get_upper_bound(std::size_t bucket) {
  const std::size_t shift = std::max<std::size_t>(bucket / 8, 1) - 1;
  return Duration(((bucket - shift * 8 + 1) << shift) - 1);
}

Duration find_quantile(const Histogram& cumulative, double fraction) {
  const auto rank =
      static_cast<std::uint64_t>(std::ceil(static_cast<double>(cumulative.back()) * fraction));
  return get_upper_bound(std::ranges::lower_bound(cumulative, rank) - cumulative.begin());
}

}  // namespace

void Counters::record_lateness(Duration value) {
  lateness[get_bucket(std::max(value, 0us).count())].add();
}

ClassStatistics sum_counters(std::span<const Counters* const> threads) {
  ClassStatistics total;
  Histogram histogram{};
  for (const Counters* counters : threads) {
    total.received_count += counters->received.get();
    total.delivered_count += counters->delivered.get();
    total.lost_count += counters->lost.get();
    total.partitioned_count += counters->partitioned.get();
    total.link_queue_drop_count += counters->link_queue_drops.get();
    total.unroutable_count += counters->unroutable.get();
    total.overload_drop_count += counters->overload_drops.get();
    total.in_flight_count += counters->in_flight.get();
    for (std::size_t bucket = 0; bucket < histogram.size(); ++bucket) {
      histogram[bucket] += counters->lateness[bucket].get();
    }
  }
  std::partial_sum(histogram.begin(), histogram.end(), histogram.begin());
  total.lateness_p50 = find_quantile(histogram, 0.5);
  total.lateness_p99 = find_quantile(histogram, 0.99);
  total.lateness_max = find_quantile(histogram, 1);
  return total;
}

}  // namespace ras::sim
