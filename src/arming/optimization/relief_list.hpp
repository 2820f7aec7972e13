#pragma once

#include <map>
#include <mutex>

#include "arming/optimization/single_entries.hpp"
#include "arming/optimization/table_plan.hpp"

namespace ras {

struct DraftTerm {
  Term term;
  /// The constraint's level for exactly the term's contingencies.
  std::uint64_t level = 0;
};

/// A Constraint of the table before it is split by zone.
struct DraftConstraint {
  std::vector<Rank> ranks;
  /// One for each rank, in ascending order.
  std::vector<std::uint32_t> thresholds;
  std::vector<DraftTerm> terms;
  std::vector<std::uint32_t> branches;
  /// Of a relief list.
  ReliefListKey key;

  /// How many of the ranks a level selects.
  std::size_t get_depth(std::uint64_t level) const {
    return std::ranges::lower_bound(thresholds, level) - thresholds.begin();
  }
  /// The depth that any three contingencies reach. The table cuts the list off there.
  std::size_t compute_max_depth() const;
};

/// A constraint that sheds all of the ranks when all of the contingencies have occurred.
DraftConstraint make_explicit_entry(const ContingencySet& contingencies, std::vector<Rank> ranks,
                                    std::vector<std::uint32_t> branches);

/// Lists of the feeders that relieve one branch, in one direction, beyond the entry of the
/// contingency that loads it most. Each is in order of relief for its cost, and is built on first
/// use. A list depends on its key alone, so the order of use does not matter. Thread-safe.
class ReliefLists {
 public:
  /// Every argument must outlive this.
  ReliefLists(const OutageModel& outages, const ShedOrder& order,
              const std::vector<SingleEntry>& singles)
      : outages_(outages), order_(order), singles_(singles), shards_(singles.size()) {}

  /// The list has no terms, and lives as long as this.
  const DraftConstraint& find_list(const ContingencySet& contingencies, const Loading& loading);
  /// Null if the key's branch is not monitored.
  const DraftConstraint* find_list(const ReliefListKey& key);

  /// A list then has these thresholds where they are close to its own. It must precede the first
  /// find_list, and thresholds must outlive this.
  void set_previous_thresholds(const ListThresholds& thresholds);
  /// Those of the lists that have been built. No other thread may use this object meanwhile.
  ListThresholds take_thresholds();

 private:
  struct Slot {
    std::span<const FeederThreshold> previous_thresholds;
    LazyValue<DraftConstraint> list;
    /// Written together with list.
    mutable std::vector<FeederThreshold> thresholds;
  };

  struct Shard {
    /// Those of the previous table, which are most. No thread adds one, so they take no lock.
    std::map<ReliefListKey, Slot> known_slots;
    std::mutex mutex;
    std::map<ReliefListKey, Slot> new_slots;
  };

  DraftConstraint build_list(const ReliefListKey& key, const Loading& loading) const;
  /// Returns the resulting thresholds.
  std::vector<FeederThreshold> apply_previous_thresholds(std::span<const FeederThreshold> previous,
                                                         DraftConstraint& list) const;

  const OutageModel& outages_;
  const ShedOrder& order_;
  const std::vector<SingleEntry>& singles_;
  /// By dominant contingency.
  std::vector<Shard> shards_;
};

}  // namespace ras
