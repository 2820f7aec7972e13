// Runs a leader's and a follower's computations on the test bed's grid, with its drift, losses and
// restorations. Only the times differ between two runs. journal/kept-plan.md has the results.

#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "arming/ac/ac_check.hpp"
#include "arming/local_default/compute_default.hpp"
#include "arming/reporting/explain.hpp"
#include "base/codec.hpp"
#include "base/parallel_for.hpp"
#include "benchmarks/arming/live_grid.hpp"
#include "benchmarks/arming/phase_times.hpp"
#include "benchmarks/arming/table_quality.hpp"
#include "benchmarks/multihost/push_meter.hpp"
#include "controller/tables/table_calculator.hpp"
#include "grid/grid_file.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

constexpr TimePoint start_time{1h};
/// From the first period after a loss.
constexpr std::size_t restoration_period_count = 2;
constexpr std::size_t reclose_period_count = 4;
constexpr std::size_t disturbed_period_count = 7;
/// From the start of a background computation to its result.
constexpr Duration import_probe_time = 250ms;
constexpr Duration search_time = 3s;
/// From the snapshot of the follower to that of the leader.
constexpr Duration follower_skew = 100ms;

struct KeptArguments {
  std::string grid_file;
  std::size_t period_count = 20;
  std::size_t thread_count = 7;
  std::uint32_t seed = 1;
  double untrusted_percent = 0;
  /// Every so many periods, a table is checked by power flows; 0 for none.
  std::size_t check_interval = 5;
  std::size_t sample_count = 1000;
  /// Until then the lines take their units, and the first background results arrive.
  std::size_t warmup_count = 12;
  /// Each is a period, followed by the contingencies that are lost before its snapshot.
  std::vector<std::vector<std::uint32_t>> trips;
  int trip_lead_ms = 1200;
  bool compares_fresh = false;
  bool compares_singles = false;
  bool freezes_background = false;
  bool runs_follower = false;
  int verbosity = 0;
};

std::string_view get_kind_name(ComputationKind kind) {
  return kind == ComputationKind::ac_check       ? "ac_check"
         : kind == ComputationKind::import_limit ? "import_probe"
         : kind == ComputationKind::unit_search  ? "unit_search"
                                                 : "triple_search";
}

class KeptTablesRun {
 public:
  explicit KeptTablesRun(const KeptArguments& arguments)
      : arguments_(arguments),
        model_(load_grid(arguments.grid_file)),
        settings_(make_default_settings(model_)),
        random_(arguments.seed),
        grid_(model_, arguments.seed, arguments.untrusted_percent, start_time - 6s) {
    history_.format_level = newest_format_level;
    history_.models.push_back(std::make_shared<const ModelRevision>());
    history_.settings.push_back(
        std::make_shared<const SettingsRevision>(SettingsRevision{.settings = settings_}));
    record_time("default", [&] {
      history_.default_table = std::make_shared<const StoredTable>(make_stored_table(
          compute_default_table(model_, settings_, arguments_.thread_count), {}, {}, 0));
    });
  }

  void run_period(std::size_t period) {
    const TimePoint now = start_time + period * timing::table_period;
    const bool is_disturbed = advance_grid(period, now);
    starts_background_ = period < arguments_.warmup_count || !arguments_.freezes_background;
    is_steady_ = period >= arguments_.warmup_count && !is_disturbed;
    finish_background(now);
    TableCalculator::TableInputs inputs{nullptr, history_};
    record_time("snapshot", [&] {
      inputs.snapshot =
          std::make_shared<const GridSnapshot>(grid_.take_snapshot(previous_.details.zone_drifts));
    });
    const std::size_t remaining_count = arguments_.period_count - 1 - period;
    if (remaining_count == 0) {
      TableCalculator successor(model_);
      compute_leader_table("new_leader", successor, inputs);
    }
    const std::string_view name = period == 0    ? "cold"
                                  : is_disturbed ? "disturbed"
                                  : is_steady_   ? "steady"
                                                 : "warmup";
    const ComputationResult result = compute_leader_table(name, leader_, inputs);
    const auto stored =
        std::make_shared<const StoredTable>(std::get<CommitTable>(*result.command).table);
    ComputedTable computed = decode_stored_table(*stored);
    if (arguments_.verbosity > 0 && period > 0) {
      print_table(period, *inputs.snapshot, computed);
    }
    if (is_steady_) {
      add_steady_table(*stored, computed);
    }
    if (is_disturbed && arguments_.compares_singles) {
      compare_singles(*inputs.snapshot, computed);
    }
    if (period > 0 && arguments_.runs_follower) {
      compare_with_follower(computed.details);
    }
    for (const Computation& computation : leader_.handle_leader_table(result, inputs, now)) {
      start_background(computation, now);
    }
    detector_meter_.add_table(stored->image, is_steady_);
    substation_meter_.add_table(stored->image, is_steady_);
    history_.tables = {{stored->image.id, stored}};
    if (const std::size_t interval = arguments_.check_interval;
        period >= arguments_.warmup_count && interval > 0 && remaining_count % interval == 0) {
      check_table(*inputs.snapshot, computed);
    }
    previous_ = std::move(computed);
  }

  void print_results() {
    for (const auto& [name, times] : times_) {
      times.print_totals(name);
      if (name == "steady" || name == "disturbed") {
        times.print_phase_means();
      }
    }
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-union-access): as the C library declares it.
    const double peak_mb = double(usage.ru_maxrss) / 1024;
    const auto steady_count = double(times_["steady"].get_count());
    fmt::print("singles_mw {:.0f} changed_entries_percent {:.1f} new_mw_percent {:.2f}\n",
               changes_.total_mw / steady_count,
               100 * changes_.changed_count / changes_.nonempty_count,
               100 * changes_.new_mw / changes_.total_mw);
    fmt::print("verified_sets {:.0f} alarmed_by_size {:.1f} {:.0f} {:.0f}\n",
               verified_count_ / steady_count, alarmed_counts_[0] / steady_count,
               alarmed_counts_[1] / steady_count, alarmed_counts_[2] / steady_count);
    fmt::print("background_cpu_ms_per_period {:.0f} table_kb {:.0f} peak_mb {:.0f}\n",
               background_cpu_ms_ / steady_count, table_bytes_ / steady_count / 1000, peak_mb);
    detector_meter_.print_results("detector");
    substation_meter_.print_results("substation");
    for (std::size_t index = 0; index < totals_.size() && totals_[0].first.count > 0; ++index) {
      const auto& [kept, fresh] = totals_.at(index);
      fmt::print(
          "size {} mean_mw {:.1f} insecure_percent {:.2f} wrong_claims {} ac_failures {} large {} "
          "of {}\n",
          index + 1, kept.load_mw / kept.count, 100 * kept.insecure_count / kept.count,
          kept.wrong_claim_count, kept.ac_failure_count, kept.large_ac_failure_count, kept.count);
      if (arguments_.compares_fresh) {
        fmt::print("  fresh: mean_mw {:.1f} insecure_percent {:.2f}\n", fresh.load_mw / fresh.count,
                   100 * fresh.insecure_count / fresh.count);
      }
    }
  }

 private:
  ElapsedTime record_time(std::string_view name, const auto& function) {
    const ElapsedTime time = times_[name].measure_time(function, arguments_.verbosity > 1);
    if (arguments_.verbosity > 0 && name != "snapshot" && name != "deallocation" &&
        name != "import_probe") {
      fmt::print("{} {:.0f} ms, CPU {:.0f} ms\n", name, time.wall_ms, time.cpu_ms);
    }
    return time;
  }

  /// Returns whether the period follows a loss or its restoration.
  bool advance_grid(std::size_t period, TimePoint now) {
    grid_.advance_to(now - 1ms * arguments_.trip_lead_ms);
    bool is_disturbed = false;
    for (const std::vector<std::uint32_t>& trip : arguments_.trips) {
      if (period == trip[0]) {
        Contingencies ids(trip.begin() + 1, trip.end());
        std::ranges::sort(ids);
        grid_.trip_elements(ids, previous_.table);
      } else if (period == trip[0] + restoration_period_count) {
        grid_.restore_elements();
      } else if (period == trip[0] + reclose_period_count) {
        grid_.close_feeders();
      }
      is_disturbed |= period >= trip[0] && period < trip[0] + disturbed_period_count;
    }
    if (arguments_.runs_follower) {
      grid_.advance_to(now - follower_skew);
      follower_snapshot_ =
          std::make_shared<const GridSnapshot>(grid_.take_snapshot(previous_.details.zone_drifts));
    }
    grid_.advance_to(now);
    return is_disturbed;
  }

  void print_table(std::size_t period, const GridSnapshot& snapshot,
                   const ComputedTable& computed) const {
    EntryChanges changes;
    changes.add_tables(previous_, computed);
    std::array<std::size_t, ContingencySet::max_size> alarmed_counts{};
    for (const ContingencySet& set : computed.details.alarmed_cases.list_cases()) {
      ++alarmed_counts.at(set.size() - 1);
    }
    fmt::print(
        "period {}: {:.3f} Hz, singles {:.0f} MW, new {:.0f} MW, changed {}, verified {}, alarmed "
        "{} by size {}, assured {}, base overloads {}\n",
        period, snapshot.frequency_hz, changes.total_mw, changes.new_mw, changes.changed_count,
        computed.details.verified_case_count, computed.details.alarmed_cases.size(),
        fmt::join(alarmed_counts, " "), computed.table.common.storm.assured_count,
        computed.details.base_overloads.size());
  }

  /// Against a plan with no predecessor and no bound on its work, and with units for this snapshot.
  void compare_singles(const GridSnapshot& snapshot, const ComputedTable& computed) const {
    ComputeOptions options{.thread_count = arguments_.thread_count,
                           .includes_combinations = false,
                           .max_excess_work_count = UINT64_MAX};
    const UnitCandidates candidates =
        search_checked_candidates(model_, snapshot, settings_, options);
    options.unit_candidates = &candidates;
    const ComputedTable fresh = compute_checked_table(model_, snapshot, settings_, options);
    Contingencies only_kept;
    Contingencies only_fresh;
    for (ContingencyId id = 0; id < model_.contingencies.size(); ++id) {
      if (const bool is_kept_alarmed = is_alarmed(computed.details, {&id, 1});
          is_kept_alarmed != is_alarmed(fresh.details, {&id, 1})) {
        (is_kept_alarmed ? only_fresh : only_kept).push_back(id);
      }
    }
    fmt::print("secured only by the kept table: [{}]; only by a fresh one: [{}]\n",
               fmt::join(only_kept, " "), fmt::join(only_fresh, " "));
  }

  /// A controller checks only every few tables of a large grid, whereas this checks each.
  void compare_with_follower(const TableDetails& details) {
    std::optional<Computation> check;
    while (!check) {
      check = follower_.make_follower_table({follower_snapshot_, history_});
    }
    ComputationResult result;
    record_time("follower", [&] { result = check->run(1); });
    if (const auto difference = compare_tables(details, *result.details)) {
      fmt::print("disagreement: {}\n", *difference);
    }
  }

  void add_steady_table(const StoredTable& stored, const ComputedTable& computed) {
    changes_.add_tables(previous_, computed);
    verified_count_ += double(computed.details.verified_case_count);
    for (const ContingencySet& set : computed.details.alarmed_cases.list_cases()) {
      ++alarmed_counts_.at(set.size() - 1);
    }
    table_bytes_ += double(encode(stored).size());
  }

  ComputationResult compute_leader_table(std::string_view name, TableCalculator& calculator,
                                         const TableCalculator::TableInputs& inputs) {
    const TableId id{inputs.snapshot->time, history_.get_newest_version() + 1};
    TableHeader header;
    header.format_level = history_.format_level;
    const TableDetails* const newest = history_.tables.empty() ? nullptr : &previous_.details;
    ComputationResult result;
    record_time(name, [&] {
      result =
          calculator.make_leader_table(inputs, {id, header, newest}).run(arguments_.thread_count);
    });
    record_time("deallocation", [&] { result.working_memory.clear(); });
    return result;
  }

  /// It runs at once, and its result waits for the time at which it would have ended.
  void start_background(const Computation& computation, TimePoint now) {
    if (!starts_background_) {
      return;
    }
    ComputationResult result;
    const double cpu_ms = record_time(get_kind_name(computation.kind), [&] {
                            result = computation.run(arguments_.thread_count);
                          }).cpu_ms;
    background_cpu_ms_ += is_steady_ ? cpu_ms : 0;
    const bool is_probe = computation.kind == ComputationKind::import_limit;
    background_.emplace(now + (is_probe ? import_probe_time : search_time), std::move(result));
  }

  void finish_background(TimePoint now) {
    while (!background_.empty() && background_.begin()->first <= now) {
      auto node = background_.extract(background_.begin());
      if (const auto next =
              leader_.handle_background_result(std::move(node.mapped()), node.key())) {
        start_background(*next, node.key());
      }
    }
  }

  ComputedTable compute_fresh_table(const GridSnapshot& snapshot) {
    ComputeOptions options{.thread_count = arguments_.thread_count};
    if (!candidates_) {
      candidates_ = search_checked_candidates(model_, snapshot, settings_, options);
    }
    options.unit_candidates = &*candidates_;
    return compute_checked_table(model_, snapshot, settings_, options);
  }

  void check_table(const GridSnapshot& snapshot, const ComputedTable& computed) {
    const std::optional<ComputedTable> fresh =
        arguments_.compares_fresh ? std::optional(compute_fresh_table(snapshot)) : std::nullopt;
    std::array<std::vector<Contingencies>, ContingencySet::max_size> sets;
    for (std::size_t index = 0; index < sets.size(); ++index) {
      sets.at(index) = draw_sets(model_, index + 1, arguments_.sample_count, random_);
    }
    run_parallel_for(sets.size(), arguments_.thread_count, [&](std::size_t index) {
      totals_.at(index).first.add_sets(model_, computed, sets.at(index));
      if (fresh) {
        totals_.at(index).second.add_sets(model_, *fresh, sets.at(index));
      }
    });
  }

  const KeptArguments& arguments_;
  GridModel model_;
  Settings settings_;
  std::mt19937 random_;
  LiveGrid grid_;
  History history_;
  TableCalculator leader_{model_};
  TableCalculator follower_{model_};
  std::shared_ptr<const GridSnapshot> follower_snapshot_;
  std::multimap<TimePoint, ComputationResult> background_;
  bool is_steady_ = false;
  bool starts_background_ = true;
  /// For the fresh tables.
  std::optional<UnitCandidates> candidates_;
  ComputedTable previous_;
  std::map<std::string_view, PhaseTimes> times_;
  // Sums over the steady periods.
  double background_cpu_ms_ = 0;
  double verified_count_ = 0;
  double table_bytes_ = 0;
  PushMeter detector_meter_{std::nullopt};
  PushMeter substation_meter_{find_largest_zone(model_)};
  std::array<double, ContingencySet::max_size> alarmed_counts_{};
  EntryChanges changes_;
  /// By size less 1: for the kept tables, and for the fresh ones.
  std::array<std::pair<SetTotals, SetTotals>, ContingencySet::max_size> totals_;
};

}  // namespace
}  // namespace ras

int main(int argc, char** argv) {
  ras::KeptArguments arguments;
  CLI::App app("Times the tables of a kept plan on live snapshots.", "kept-tables-benchmark");
  app.add_option("grid", arguments.grid_file, "Grid file (JSON)")->required();
  app.add_option("--periods", arguments.period_count)->check(CLI::Range(2, 100000));
  app.add_option("--threads", arguments.thread_count)->check(CLI::Range(1, 256));
  app.add_option("--seed", arguments.seed, "Of the drift and the noise");
  app.add_option("--untrusted-percent", arguments.untrusted_percent,
                 "The feeders whose load is estimated, drawn again in each period")
      ->check(CLI::Range(0.0, 100.0));
  app.add_option("--check-every", arguments.check_interval, "Periods; 0 for no power flow check");
  app.add_option("--samples", arguments.sample_count, "Pairs and triples in each check");
  app.add_flag("--fresh", arguments.compares_fresh, "Each check also computes a fresh table");
  app.add_flag("--fresh-singles", arguments.compares_singles,
               "After a loss, prints the singles that only a kept or only a fresh table secures");
  app.add_option("--warmup", arguments.warmup_count, "Periods that do not count as steady")
      ->check(CLI::PositiveNumber);
  app.add_flag("--freeze-background", arguments.freezes_background,
               "Starts no background computation after the warm-up");
  app.add_flag("--follower", arguments.runs_follower,
               "Compares each table with a follower's, and prints each disagreement");
  app.add_option("--trip", arguments.trips,
                 "PERIOD,CONTINGENCY...: a loss before that period. The elements return two "
                 "periods later, and the feeders four")
      ->delimiter(',');
  app.add_option("--trip-lead-ms", arguments.trip_lead_ms, "From each switching to the snapshot")
      ->check(CLI::Range(0, 1999));
  app.add_flag("-v,--verbose", arguments.verbosity, "Prints each computation; twice, its phases");
  CLI11_PARSE(app, argc, argv);
  if (std::ranges::any_of(arguments.trips,
                          [](const auto& trip) { return trip.size() < 2 || trip[0] == 0; })) {
    return app.exit(CLI::ValidationError("--trip needs a PERIOD above 0 and a CONTINGENCY"));
  }
  ras::KeptTablesRun run(arguments);
  for (std::size_t period = 0; period < arguments.period_count; ++period) {
    run.run_period(period);
  }
  run.print_results();
}
