#include "arming/optimization/closest_fit.hpp"

#include <limits>

#include "arming/optimization/makeup.hpp"

namespace ras {
namespace {

/// The search covers this many candidates on each side of the one that reaches the amount.
constexpr std::size_t fit_radius = 32;
constexpr std::size_t fit_bucket_count = 2048;

struct FeederSubset {
  double load_mw = 0;
  /// Bit i is set if element i of the pool is a member.
  std::uint64_t members = 0;
};

/// Subset sum, with one subset kept for each bucket of load below amount_mw, which is positive.
FeederSubset find_closest_subset(std::span<const double> feeder_mw, std::span<const FeederId> pool,
                                 double amount_mw) {
  std::vector<std::optional<FeederSubset>> buckets(fit_bucket_count + 1);
  buckets.front().emplace();
  FeederSubset best{std::numeric_limits<double>::infinity(), ~std::uint64_t{0}};
  for (std::size_t index = 0; index < pool.size(); ++index) {
    for (std::size_t bucket = buckets.size(); bucket-- > 0;) {
      const std::optional<FeederSubset> base = buckets[bucket];
      if (!base || feeder_mw[pool[index]] <= 0) {
        continue;
      }
      const FeederSubset subset{base->load_mw + feeder_mw[pool[index]],
                                base->members | std::uint64_t{1} << index};
      if (subset.load_mw >= amount_mw) {
        best = subset.load_mw < best.load_mw ? subset : best;
        continue;
      }
      auto& kept = buckets[static_cast<std::size_t>(subset.load_mw / amount_mw * fit_bucket_count)];
      kept = kept.value_or(subset);
    }
  }
  return best;
}

}  // namespace

std::vector<std::size_t> rank_candidates(const GridModel& model, const Settings& settings,
                                         const GridSnapshot& state,
                                         std::span<const FeederId> candidates) {
  const auto get_priority = [&](FeederId feeder) {
    return std::pair(state.feeders[feeder].is_trusted,
                     settings.zone_priorities[model.get_feeder_zone(feeder)]);
  };
  std::vector<std::size_t> ranks(candidates.size());
  for (std::size_t index = 1; index < candidates.size(); ++index) {
    const bool is_equal = get_priority(candidates[index]) == get_priority(candidates[index - 1]);
    ranks[index] = is_equal ? ranks[index - 1] : index;
  }
  return ranks;
}

double sum_feeder_loads(std::span<const double> feeder_mw, std::span<const FeederId> feeders) {
  double load_mw = 0;
  for (const FeederId feeder : feeders) {
    load_mw += feeder_mw[feeder];
  }
  return load_mw;
}

std::vector<FeederId> select_closest_fit(std::span<const double> feeder_mw,
                                         std::span<const FeederId> candidates,
                                         std::span<const std::size_t> ranks, double amount_mw) {
  std::vector<FeederId> feeders =
      select_by_priority(feeder_mw, {candidates.begin(), candidates.end()}, amount_mw);
  if (feeders.empty() || sum_feeder_loads(feeder_mw, feeders) <= amount_mw) {
    return feeders;
  }
  const std::size_t count = feeders.size();
  const auto peers = std::ranges::equal_range(ranks, ranks[count - 1]);
  const std::size_t first = std::max(static_cast<std::size_t>(peers.begin() - ranks.begin()),
                                     count - std::min(count, fit_radius));
  const std::size_t last =
      std::min(static_cast<std::size_t>(peers.end() - ranks.begin()), count + fit_radius);
  const auto pool = candidates.subspan(first, last - first);
  const double missing_mw = amount_mw - sum_feeder_loads(feeder_mw, candidates.first(first));
  if (missing_mw <= 0) {
    return feeders;
  }
  const FeederSubset subset = find_closest_subset(feeder_mw, pool, missing_mw);
  if (subset.load_mw < sum_feeder_loads(feeder_mw, pool.first(count - first))) {
    feeders.resize(first);
    for (std::size_t index = 0; index < pool.size(); ++index) {
      if ((subset.members >> index & 1U) != 0) {
        feeders.push_back(pool[index]);
      }
    }
  }
  return feeders;
}

std::vector<FeederId> select_nearest_fit(std::span<const double> feeder_mw,
                                         std::span<const FeederId> candidates,
                                         std::span<const std::size_t> ranks, double amount_mw,
                                         double tolerance_mw) {
  std::vector<FeederId> feeders = select_closest_fit(feeder_mw, candidates, ranks, amount_mw);
  const double excess_mw = sum_feeder_loads(feeder_mw, feeders) - amount_mw;
  if (!feeders.empty() && excess_mw > std::max(tolerance_mw, feeder_mw[feeders.back()] / 2)) {
    feeders.pop_back();
  }
  return feeders;
}

}  // namespace ras
