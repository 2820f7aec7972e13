#pragma once

// A second implementation of the entry rule, written from docs/table-format.md alone. It must
// share no code with src/table or src/arming.

#include <nlohmann/json_fwd.hpp>
#include <set>
#include <vector>

#include "common/ids.hpp"
#include "common/time.hpp"

namespace ras::sim {

using FeederSet = std::set<FeederId>;
/// A contingency is a member once for each of its trips.
using ContingencySet = std::multiset<ContingencyId>;

/// Each contingency as often as in the argument that has it more often.
ContingencySet unite_trips(const ContingencySet& first, const ContingencySet& second);

class ReferenceTable {
 public:
  explicit ReferenceTable(const nlohmann::json& table);

  FeederSet compute_entry(const ContingencySet& contingencies) const;
  double get_feeder_mw(FeederId feeder) const;
  bool is_alarmed(const ContingencySet& contingencies) const;
  /// Members outside the rule, if the file has them.
  const std::optional<std::string>& get_digest() const { return digest_; }
  std::optional<TimePoint> get_snapshot_time() const { return snapshot_time_; }

 private:
  struct Contingency {
    bool is_armed = false;
    std::int64_t loss = 0;
    std::map<std::size_t, std::int64_t> credits;
  };
  struct Term {
    ContingencySet contingencies;
    std::int64_t weight = 0;
  };
  /// Pairs of a feeder and its threshold.
  using FeederList = std::vector<std::pair<FeederId, std::int64_t>>;
  struct Constraint {
    std::vector<Term> terms;
    FeederList feeders;
  };

  std::int64_t compute_balance_level(const ContingencySet& armed) const;
  bool exceeds_cascade_limit(const ContingencySet& contingencies) const;

  std::int64_t balance_headroom_;
  std::vector<std::int64_t> segment_sizes_;
  std::vector<Contingency> contingencies_;
  FeederList balance_feeders_;
  std::vector<Constraint> constraints_;
  std::vector<std::int64_t> feeder_kw_;
  std::vector<ContingencySet> alarmed_cases_;
  std::vector<std::int64_t> cascade_losses_kw_;
  std::vector<std::int64_t> response_permilles_;
  std::vector<std::int64_t> max_cascade_totals_kw_;
  std::optional<std::string> digest_;
  std::optional<TimePoint> snapshot_time_;
};

}  // namespace ras::sim
