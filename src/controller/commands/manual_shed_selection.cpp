#include "controller/commands/manual_shed_selection.hpp"

#include <fmt/format.h>

#include "arming/network/surplus_limit.hpp"
#include "arming/optimization/makeup.hpp"
#include "controller/state/committed_table.hpp"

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

/// Candidates have equal ranks if they are equally trusted and their zones have equal priority.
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

/// Empty if shed.feeders are still a selection for shed.load_mw. Loads can have changed by
/// max_shed_error since the preview.
std::string describe_outdated_selection(const GridModel& model, std::span<const double> feeder_mw,
                                        const std::vector<FeederId>& candidates,
                                        std::span<const std::size_t> ranks,
                                        const ShedManually& shed) {
  const double max_mw = (1 + max_shed_error) * shed.load_mw;
  const std::size_t needed_count = select_by_priority(feeder_mw, candidates, max_mw).size();
  double min_feeder_mw = std::numeric_limits<double>::infinity();
  for (const FeederId feeder : shed.feeders) {
    const auto position = std::ranges::find(candidates, feeder);
    if (position == candidates.end() ||
        (!shed.is_relief && ranks[static_cast<std::size_t>(position - candidates.begin())] >
                                ranks[needed_count - 1])) {
      return fmt::format("feeder {} ({}) is unavailable, or not next in priority order", feeder,
                         model.feeders[feeder].name);
    }
    min_feeder_mw = std::min(min_feeder_mw, feeder_mw[feeder]);
  }
  const double load_mw = sum_feeder_loads(feeder_mw, shed.feeders);
  if (load_mw < (1 - max_shed_error) * shed.load_mw || load_mw - min_feeder_mw > max_mw) {
    return fmt::format("load_mw is {}, but feeders now carry {:.1f} MW", shed.load_mw, load_mw);
  }
  return "";
}

}  // namespace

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

CommandResult select_manual_shed(const GridModel& model, const Settings& settings,
                                 const StoredTable& active, const GridSnapshot& state,
                                 const ShedManually& shed) {
  const std::vector<double> feeder_mw = make_operating_point(model, state).feeder_mw;
  const std::vector<FeederId> candidates =
      list_shed_candidates(model, decode_stored_details(active), settings, state, shed.zone);
  const std::vector<std::size_t> ranks = rank_candidates(model, settings, state, candidates);
  CommandResult result{.feeders = shed.feeders};
  if (!shed.feeders.empty()) {
    if (const std::string reason =
            describe_outdated_selection(model, feeder_mw, candidates, ranks, shed);
        !reason.empty()) {
      return {CommandStatus::refused, reason + "; nothing was shed, so preview the shed again"};
    }
  } else if (const double available_mw = sum_feeder_loads(feeder_mw, candidates);
             available_mw < shed.load_mw) {
    return {CommandStatus::refused, fmt::format("load_mw is {}, but only {:.1f} MW can be shed",
                                                shed.load_mw, available_mw)};
  } else {
    result.feeders = select_closest_fit(feeder_mw, candidates, ranks, shed.load_mw);
  }
  std::ranges::sort(result.feeders);
  result.load_mw = sum_feeder_loads(feeder_mw, result.feeders);
  if (const double max_mw = compute_safe_surplus_mw(model, state); result.load_mw > max_mw) {
    return {
        CommandStatus::refused,
        fmt::format("load_mw is {}, which takes {:.1f} MW of feeders, but only {:.1f} MW can be "
                    "shed now without over-frequency; shed in steps as the generators follow",
                    shed.load_mw, result.load_mw, max_mw)};
  }
  return result;
}

}  // namespace ras
