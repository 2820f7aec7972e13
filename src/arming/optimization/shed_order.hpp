#pragma once

// The feeders that a table may arm, in the order of the balance list. The rest of the calculation
// names a feeder by its rank in that order, so that a depth into the list is a run of bits.

#include "arming/network/outage_model.hpp"
#include "arming/optimization/rank_set.hpp"

namespace ras {

struct RankedFeeder {
  FeederId feeder = 0;
  BusIndex bus = 0;
  ZoneId zone = 0;
  float load_mw = 0;
  bool is_estimated = false;
  /// Silent or failed: the table cannot vouch for it.
  bool is_silent = false;
  bool is_credited = false;
  std::uint32_t segment = 0;
  bool has_failed = false;
  /// Index into ShedOrder::groups, unless it is credited.
  std::uint32_t group = 0;
};

/// A local default opens the feeder once the deficit exceeds deficit_mw, whatever the table says.
struct CreditedFeeder {
  double deficit_mw = 0;
  FeederId feeder = 0;
};

/// The feeders of one bus and one FeederUse, which all have the same effect for each MW.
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
  /// Its load is not measured, or leaves the main island with a radial line that supplies it: used
  /// only where the available feeders cannot do the job.
  estimated,
  /// At a degraded substation: armed only where the local default sheds it anyway.
  credited,
  /// At a substation that is not heard, which may or may not act: used after all of the above.
  silent,
  /// Its breaker has failed to open: the last resort.
  failed,
};

inline bool is_available(FeederUse use) {
  return use == FeederUse::available || use == FeederUse::estimated;
}

struct ShedOrder {
  /// The balance list, available_count in all, and then the credited feeders that it leaves out.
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
  /// By rank, and one more for the end: the load of all lower ranks.
  std::vector<double> cumulative_mw = {0};
  /// The ranks whose bus differs from that of the previous rank.
  RankSet bus_starts;
  /// The most by which the load that a balance level selects can exceed that level.
  double max_overshoot_mw = 0;
  /// A feeder is armed for a branch only if it relieves it by this fraction of its load.
  double min_relief = 0;

  double get_mean_load_mw() const {
    return available_mw / double(std::max<std::size_t>(1, available_count));
  }
  const BusGroup& get_group(Rank rank) const { return groups[feeders[rank].group]; }
  /// Those of the feeders that a plan may choose, in ascending order.
  std::vector<Rank> find_commanded_ranks(std::span<const FeederId> feeder_ids) const;
  std::vector<FeederId> list_feeder_ids(std::span<const Rank> shed_ranks) const;
  double compute_load_mw(std::span<const Rank> shed_ranks) const;
  double compute_load_mw(const RankSet& members) const;
  /// Faster if first is the smaller set.
  double compute_shared_load_mw(const RankSet& first, const RankSet& second) const;
  std::uint32_t round_up_to_units(double power_mw) const;
  std::uint32_t round_down_to_units(double power_mw) const;
  /// Replaces loads with those of the members. Consecutive ranks at one bus are merged.
  void list_shed_loads(const RankSet& members, std::vector<ShedLoad>& loads) const;
  /// Calls function(first_rank, load_mw) for each run of consecutive ranks at one bus, in ascending
  /// order. word has the ranks of RankSet::get_word(index). A run also starts at each bit of
  /// breaks.
  void visit_bus_runs(std::size_t index, std::uint64_t word, std::uint64_t breaks,
                      const auto& function) const {
    breaks |= bus_starts.get_word(index);
    std::uint64_t lasts = word & (~(word >> 1) | breaks >> 1);
    const std::size_t offset = index * RankSet::word_size;
    for (std::uint64_t firsts = word & (~(word << 1) | breaks); firsts != 0;
         firsts &= firsts - 1, lasts &= lasts - 1) {
      const auto first = static_cast<Rank>(offset + std::countr_zero(firsts));
      function(first, cumulative_mw[offset + std::countr_zero(lasts) + 1] - cumulative_mw[first]);
    }
  }
  /// How many ranks a balance level selects.
  std::size_t get_depth(std::uint64_t level) const;
};

/// The cost of a MW in each zone, from 1 for the first priority upwards.
std::vector<float> compute_zone_costs(const Settings& settings);

/// Orders by zone priority and then by bus, with the estimated and silent feeders last. Within the
/// first max_depth_mw, a feeder whose shed would push a heavily loaded branch further is moved to
/// the end. If previous_table is not null, the order of its balance list is kept instead. Each of
/// credited_feeders, which are in ascending order, stands at its deficit.
ShedOrder make_shed_order(const GridModel& model, const OutageModel& outages,
                          const Settings& settings, std::span<const double> feeder_mw,
                          std::span<const FeederUse> uses, double max_depth_mw,
                          const ArmingTable* previous_table = nullptr,
                          std::span<const CreditedFeeder> credited_feeders = {});

/// A set of shed feeders and its effect on the flows.
struct Shed {
  Shed() = default;
  Shed(const OutageModel& outages, const ShedOrder& order)
      : members(order.feeders.size()), effect(outages.make_zero_vector()) {}

  /// Ignores the ranks that are members already.
  void add_feeders(const OutageModel& outages, const ShedOrder& order, std::span<const Rank> ranks);
  /// The ranks must be members.
  void remove_feeders(const OutageModel& outages, const ShedOrder& order,
                      std::span<const Rank> ranks);
  /// add_feeders, except that the caller adds the effect of the returned injections.
  std::vector<BusInjection> add_members(const ShedOrder& order, std::span<const Rank> ranks);

  RankSet members;
  FlowVector effect;
};

}  // namespace ras
