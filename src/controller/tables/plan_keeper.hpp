#pragma once

#include <stop_token>

#include "arming/calculation/compute_table.hpp"
#include "controller/types/computation.hpp"

namespace ras {

/// For background work that recurs while the grid is steady. With its pauses, each kind then takes
/// about one processor at most.
inline std::size_t get_periodic_thread_count(std::size_t thread_count) {
  return std::min<std::size_t>(4, (thread_count + 1) / 2);
}

/// What a table takes from earlier calculations. Any of it may be null, and any thread may use it.
struct KeptPlans {
  std::shared_ptr<const TablePlan> plan;
  std::shared_ptr<const TriplePlan> triples;
  std::shared_ptr<const UnitCandidates> unit_candidates;
  std::shared_ptr<NetworkCache> network_cache;

  /// The result refers to the same plans.
  ComputeOptions add_to(ComputeOptions options) const;
};

/// The plan of a committed table, for a controller that has not computed it.
struct CommittedPlan {
  TablePointer table;
  std::shared_ptr<const SettingsRevision> revision;

  /// Decodes the table. Null if there is none.
  std::shared_ptr<const TablePlan> extract_plan() const;
};

/// That of the newest table, if it is within a table's life of snapshot_time.
CommittedPlan find_previous_plan(const History& history, TimePoint snapshot_time);

/// Holds the leader's plan from one table to the next, and runs the searches that take too long for
/// a table: for the units of each line, and on a large grid for the triples that need more feeders.
/// No table waits for them.
class PlanKeeper {
 public:
  /// The inputs of a table that has just been computed.
  struct TableInputs {
    const GridModel& model;
    std::shared_ptr<const GridSnapshot> snapshot;
    const History& history;
  };

  PlanKeeper();

  /// With no plan until the first table, or if the last one is older than a table's life.
  KeptPlans get_plans(TimePoint snapshot_time) const;
  /// Whether the tables leave the triples to the background, however much time they have.
  bool defers_triples() const;
  /// Keeps the plan of the leader's table, and returns the searches that are due.
  std::vector<Computation> handle_table(const ComputationResult& result, const TableInputs& inputs);
  void handle_search(ComputationResult result, TimePoint now);
  /// For a follower, another model or the end of the process. Cancels the searches that are
  /// running.
  void discard_plans();

 private:
  /// One kind of search, of which one runs at a time.
  struct Search {
    bool is_running = false;
    TimePoint started_at{};
    /// Of the next search after a change, and of the next periodic one.
    TimePoint allowed_at{};
    TimePoint due_at{};
    /// Whether more than drift has changed since the last one started.
    bool is_outdated = true;
    /// A unit has returned, or a single has become insecure. The next search then starts from
    /// earliest_at on.
    bool is_requested = false;
    TimePoint earliest_at{};
    std::stop_source stop_source;

    /// Returns whether it is due, and then counts it as running.
    bool try_start(TimePoint now);
  };

  /// Whether this table can use a unit that the previous one could not.
  bool has_more_units(const TableInputs& inputs, const Settings& settings);
  Computation make_unit_search(const TableInputs& inputs) const;
  Computation make_triple_search(const TableInputs& inputs, const TableDetails& details) const;

  KeptPlans plans_;
  TimePoint plan_time_{};
  UnitSet usable_units_;
  Search unit_search_;
  Search triple_search_;
};

}  // namespace ras
