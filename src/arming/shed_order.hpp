#pragma once

// The feeders that a table may arm, in the order of the balance list. The rest of the calculation
// names a feeder by its rank in that order, so that a depth into the list is a run of bits.

#include "arming/outage_model.hpp"
#include "arming/rank_set.hpp"

namespace ras {

struct RankedFeeder {
  FeederId feeder = 0;
  BusIndex bus = 0;
  ZoneId zone = 0;
  float load_mw = 0;
  bool is_estimated = false;
  std::uint32_t segment = 0;
};

/// The measured or the estimated feeders of one bus, which all have the same effect for each MW.
struct BusGroup {
  BusIndex bus = 0;
  /// Of 1 MW: the zone's cost, plus a trace of the rank, which breaks ties the same way each time.
  double cost = 1;
  /// From 0 to 1 through each zone. As a cost, it makes the entries of nearby contingencies prefer
  /// the same feeders, so that their union is smaller.
  double position = 0;
  ZoneId zone = 0;
  double load_mw = 0;
  std::vector<Rank> ranks;
};

enum class FeederUse : std::uint8_t {
  unavailable,
  available,
  /// Its load is not measured: used only where measured feeders cannot do the job.
  estimated,
  /// At a degraded substation: armed only where the local default sheds it anyway.
  credited,
};

inline bool is_available(FeederUse use) {
  return use == FeederUse::available || use == FeederUse::estimated;
}

struct ShedOrder {
  /// The available and estimated feeders, available_count in all, and then the credited ones.
  std::vector<RankedFeeder> feeders;
  std::size_t available_count = 0;
  /// By FeederId.
  std::vector<std::optional<Rank>> ranks;
  std::vector<BusGroup> groups;
  double available_mw = 0;
  /// The MW of one balance unit.
  double unit_mw = 1;
  /// By available rank: the load of all lower ranks, in balance units.
  std::vector<std::uint32_t> thresholds;
  std::vector<std::uint32_t> segment_sizes;

  double compute_load_mw(std::span<const Rank> shed_ranks) const;
  /// Replaces loads with those of the members. Consecutive ranks at one bus are merged.
  void list_shed_loads(const RankSet& members, std::vector<ShedLoad>& loads) const;
  /// How many ranks a balance level selects.
  std::size_t get_depth(std::uint64_t level) const;
};

/// The cost of a MW in each zone, from 1 for the first priority upwards.
std::vector<float> compute_zone_costs(const Settings& settings);

/// Orders by zone priority and then by bus, with the estimated feeders last. Within the first
/// max_depth_mw, a feeder whose shed would push a heavily loaded branch further is moved to the
/// end.
ShedOrder make_shed_order(const GridModel& model, const OutageModel& outages,
                          const Settings& settings, std::span<const double> feeder_mw,
                          std::span<const FeederUse> uses, double max_depth_mw);

/// A set of shed feeders and its effect on the flows.
struct Shed {
  Shed() = default;
  Shed(const OutageModel& outages, const ShedOrder& order)
      : members(order.feeders.size()), effect(outages.make_zero_vector()) {}

  /// Ignores the ranks that are members already.
  void add_feeders(const OutageModel& outages, const ShedOrder& order, std::span<const Rank> ranks);
  /// add_feeders, except that the caller adds the effect of the returned injections.
  std::vector<BusInjection> add_members(const ShedOrder& order, std::span<const Rank> ranks);

  RankSet members;
  FlowVector effect;
};

}  // namespace ras
