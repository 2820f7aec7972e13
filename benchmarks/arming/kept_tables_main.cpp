// Runs a leader's and a follower's computations on a drifting grid, and compares the leader's
// tables with fresh ones. journal/kept-plan.md has the results.

#include <fmt/format.h>
#include <sys/resource.h>

#include "arming/ac/ac_check.hpp"
#include "arming/analysis/entry_physics.hpp"
#include "arming/local_default/compute_default.hpp"
#include "arming/network/ac_study.hpp"
#include "arming/reporting/explain.hpp"
#include "arming/reporting/generator_advice.hpp"
#include "benchmarks/arming/drifting_grid.hpp"
#include "controller/tables/table_calculator.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

using Contingencies = std::vector<ContingencyId>;

struct KeptArguments : DriftArguments {
  /// Every so many periods have a fresh table too; 0 for none.
  std::size_t comparison_interval = 5;
  std::size_t sample_count = 1000;
  /// Until then the lines take their units, and the first background results arrive.
  std::size_t warmup_count = 12;
  /// A background computation ends after its CPU time divided by this.
  double background_core_count = 4;
  std::optional<ContingencyId> opened_contingency;
  bool omits_fresh = false;
  bool prints_periods = false;
};

/// Every single, or sample_count random sets.
std::vector<Contingencies> draw_sets(const GridModel& model, std::size_t size,
                                     std::size_t sample_count, std::mt19937& random) {
  Contingencies ids(model.contingencies.size());
  std::iota(ids.begin(), ids.end(), 0);
  std::vector<Contingencies> sets(size == 1 ? ids.size() : sample_count);
  for (std::size_t index = 0; index < sets.size(); ++index) {
    if (size == 1) {
      sets[index] = {ids[index]};
    } else {
      std::ranges::sample(ids, std::back_inserter(sets[index]), std::ptrdiff_t(size), random);
    }
  }
  return sets;
}

/// How the single entries of consecutive tables differ.
struct EntryChanges {
  double changed_count = 0;
  double nonempty_count = 0;
  /// Of the later table's entries: all of their load, and that which the earlier ones lack.
  double total_mw = 0;
  double new_mw = 0;

  void add_tables(const ComputedTable& earlier, const ComputedTable& later) {
    for (ContingencyId id = 0; id < later.details.contingencies.size(); ++id) {
      const std::vector<FeederId> before = get_test_entry(earlier.table, id);
      const std::vector<FeederId> after = get_test_entry(later.table, id);
      std::vector<FeederId> added;
      std::ranges::set_difference(after, before, std::back_inserter(added));
      const UnitSet units = get_test_units(later.table.common, id);
      changed_count += before != after || units != get_test_units(earlier.table.common, id) ? 1 : 0;
      nonempty_count += before.empty() && after.empty() && units.empty() ? 0 : 1;
      total_mw += get_total_mw(later.details, after);
      new_mw += get_total_mw(later.details, added);
    }
  }
};

/// Sums over the sampled sets of one size, in one kind of table.
struct SetTotals {
  double count = 0;
  double load_mw = 0;
  /// By a power flow of each set, with no margin.
  double insecure_count = 0;
  double wrong_claim_count = 0;
  /// The verified sets that fail in AC, and those of them that are not within 2% of every rating.
  double ac_failure_count = 0;
  double large_ac_failure_count = 0;

  void add_sets(const GridModel& model, const ComputedTable& computed,
                const std::vector<Contingencies>& sets) {
    // A branch that is overloaded with no contingency has a higher limit than its rating.
    std::vector<double> limits_mw = list_branch_limits_mw(model, {}, {});
    for (const BaseOverload& overload : computed.details.base_overloads) {
      limits_mw[overload.branch] = std::max<double>(limits_mw[overload.branch], overload.limit_mw);
    }
    std::optional<AcStudy> study;
    if (model.ac) {
      study.emplace(model, make_operating_point(model, computed.details));
    }
    for (const Contingencies& set : sets) {
      const std::vector<FeederId> entry = get_entry(computed.table, set);
      ++count;
      load_mw += get_total_mw(computed.details, entry);
      const UnitSet units = get_unit_entry(computed.table.common, set);
      if (study && get_assurance(computed.details, set) == Assurance::verified) {
        add_ac_result(study->solve_case(set, entry, units).result);
      }
      EntrySecurity security = assess_entry(model, computed.details, set, entry, units);
      if (security.max_loading_percent > 100 && !computed.details.base_overloads.empty()) {
        const EntryPhysics physics(model, computed.details, set, units);
        security.max_loading_percent =
            list_branch_overloads(physics.solve_after_shed(entry).branch_flow_mw, limits_mw).empty()
                ? 100
                : security.max_loading_percent;
      }
      if (!security.is_secure()) {
        ++insecure_count;
        wrong_claim_count += is_wrong_claim(computed.details, set, security) ? 1 : 0;
      }
    }
  }

  void add_ac_result(const AcResult& result) {
    const bool is_small = result.verdict == AcVerdict::overload && result.loading_percent <= 102;
    ac_failure_count += result.has_failed() ? 1 : 0;
    large_ac_failure_count += result.has_failed() && !is_small ? 1 : 0;
  }

  /// A radial line with no load behind it splits the grid, and can be verified.
  static bool is_wrong_claim(const TableDetails& details, const Contingencies& set,
                             const EntrySecurity& security) {
    return !security.is_main_island_secure() && get_assurance(details, set) == Assurance::verified;
  }
};

void print_times(std::string_view name, std::vector<ElapsedTime> times) {
  if (times.empty()) {
    return;
  }
  ElapsedTime mean;
  for (const ElapsedTime& time : times) {
    mean = {mean.wall_ms + time.wall_ms / double(times.size()),
            mean.cpu_ms + time.cpu_ms / double(times.size())};
  }
  fmt::print("{0}_wall_ms {1:.0f} max {2:.0f} {0}_cpu_ms {3:.0f} count {4}\n", name, mean.wall_ms,
             std::ranges::max(times, {}, &ElapsedTime::wall_ms).wall_ms, mean.cpu_ms, times.size());
}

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
        random_(arguments.seed) {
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
    const std::size_t last_period = arguments_.period_count - 1;
    const bool has_change = arguments_.opened_contingency && period == last_period;
    const TableCalculator::TableInputs inputs{take_snapshot(period, has_change), history_};
    const TimePoint now = inputs.snapshot->time;
    finish_background(now);
    is_steady_ = period >= arguments_.warmup_count && !has_change;
    if (period == last_period) {
      TableCalculator successor(model_);
      compute_leader_table("new_leader", successor, inputs);
    }
    const ComputationResult result = compute_leader_table(period == 0  ? "cold"
                                                          : has_change ? "change"
                                                          : is_steady_ ? "steady"
                                                                       : "warmup",
                                                          leader_, inputs);
    const auto stored =
        std::make_shared<const StoredTable>(std::get<CommitTable>(*result.command).table);
    ComputedTable computed = decode_stored_table(*stored);
    if (arguments_.prints_periods && period > 0) {
      EntryChanges changes;
      changes.add_tables(previous_, computed);
      fmt::print(
          "singles {:.0f} MW, new {:.0f} MW, changed {}, alarmed sets {}, base overloads {}\n",
          changes.total_mw, changes.new_mw, changes.changed_count,
          computed.details.alarmed_cases.size(), computed.details.base_overloads.size());
    }
    if (is_steady_) {
      changes_.add_tables(previous_, computed);
      triple_count_ += computed.details.max_verified_size == ContingencySet::max_size ? 1 : 0;
      record_time("follower", [&] {
        if (const auto check = follower_.make_follower_table(inputs)) {
          check->run(1);
        }
      });
    }
    for (const Computation& computation : leader_.handle_leader_table(result, inputs, now)) {
      start_background(computation, now);
    }
    history_.tables = {{stored->image.id, stored}};
    if (const std::size_t interval = arguments_.comparison_interval;
        (is_steady_ || has_change) && interval > 0 && (last_period - period) % interval == 0) {
      compare_with_fresh(*inputs.snapshot, computed);
    }
    previous_ = std::move(computed);
  }

  void print_results() {
    for (const auto& [name, times] : times_) {
      print_times(name, times);
    }
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-union-access): as the C library declares it.
    const double peak_mb = double(usage.ru_maxrss) / 1024;
    const auto steady_count = double(times_["steady"].size());
    fmt::print(
        "changed_entries_percent {:.1f} new_mw_percent {:.2f} triples_proved_percent {:.0f} "
        "background_cpu_ms_per_period {:.0f} table_kb {} peak_mb {:.0f}\n",
        100 * changes_.changed_count / changes_.nonempty_count,
        100 * changes_.new_mw / changes_.total_mw, 100 * triple_count_ / steady_count,
        background_cpu_ms_ / steady_count, encode_table(previous_) / 1000, peak_mb);
    for (std::size_t index = 0; index < totals_.size() && totals_[0].first.count > 0; ++index) {
      const auto& [kept, fresh] = totals_.at(index);
      fmt::print(
          "size {} extra_mw_percent {:+.1f} insecure_percent {:.2f} fresh {:.2f} wrong_claims {} "
          "ac_failures {} large {} of {}\n",
          index + 1, 100 * (kept.load_mw / fresh.load_mw - 1),
          100 * kept.insecure_count / kept.count, 100 * fresh.insecure_count / fresh.count,
          kept.wrong_claim_count, kept.ac_failure_count, kept.large_ac_failure_count, kept.count);
    }
  }

 private:
  ElapsedTime record_time(std::string_view name, const auto& function) {
    const ElapsedTime time = times_[name].emplace_back(measure_time(function));
    if (arguments_.prints_periods) {
      fmt::print("{} {:.0f} ms, CPU {:.0f} ms\n", name, time.wall_ms, time.cpu_ms);
    }
    return time;
  }

  std::shared_ptr<const GridSnapshot> take_snapshot(std::size_t period, bool has_change) const {
    GridSnapshot snapshot = make_drifted_snapshot(model_, arguments_, period);
    snapshot.time = TimePoint{1h + period * timing::table_period};
    if (has_change) {
      const Contingency& opened = model_.contingencies.at(*arguments_.opened_contingency);
      (opened.kind == ContingencyKind::line ? snapshot.branches : snapshot.generators)
          .at(opened.element) = {.is_closed = false};
    }
    return std::make_shared<const GridSnapshot>(std::move(snapshot));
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
    return result;
  }

  /// It runs at once, and its result waits for the time at which it would have ended.
  void start_background(const Computation& computation, TimePoint now) {
    ComputationResult result;
    const double cpu_ms = record_time(get_kind_name(computation.kind), [&] {
                            result = computation.run(arguments_.thread_count);
                          }).cpu_ms;
    background_cpu_ms_ += is_steady_ ? cpu_ms : 0;
    const double core_count =
        computation.kind == ComputationKind::import_limit ? 1 : arguments_.background_core_count;
    background_.emplace(now + 1us * std::lround(1000 * cpu_ms / core_count), std::move(result));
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

  void compare_with_fresh(const GridSnapshot& snapshot, const ComputedTable& computed) {
    const std::optional<ComputedTable> fresh =
        arguments_.omits_fresh ? std::nullopt : std::optional(compute_fresh_table(snapshot));
    for (std::size_t index = 0; index < totals_.size(); ++index) {
      const auto sets = draw_sets(model_, index + 1, arguments_.sample_count, random_);
      totals_.at(index).first.add_sets(model_, computed, sets);
      if (fresh) {
        totals_.at(index).second.add_sets(model_, *fresh, sets);
      }
    }
  }

  const KeptArguments& arguments_;
  GridModel model_;
  Settings settings_;
  std::mt19937 random_;
  History history_;
  TableCalculator leader_{model_};
  TableCalculator follower_{model_};
  std::multimap<TimePoint, ComputationResult> background_;
  bool is_steady_ = false;
  /// Of the computations that have started in steady periods.
  double background_cpu_ms_ = 0;
  /// For the fresh tables.
  std::optional<UnitCandidates> candidates_;
  ComputedTable previous_;
  std::map<std::string_view, std::vector<ElapsedTime>> times_;
  EntryChanges changes_;
  double triple_count_ = 0;
  /// By size less 1: for the kept tables, and for the fresh ones.
  std::array<std::pair<SetTotals, SetTotals>, ContingencySet::max_size> totals_;
};

}  // namespace
}  // namespace ras

int main(int argc, char** argv) {
  ras::KeptArguments arguments;
  CLI::App app("Times the tables of a kept plan on drifting snapshots.", "kept-tables-benchmark");
  arguments.add_options(app);
  app.add_option("--compare-every", arguments.comparison_interval, "Periods; 0 for no fresh table");
  app.add_option("--samples", arguments.sample_count, "Pairs and triples in each comparison");
  app.add_option("--warmup", arguments.warmup_count, "Periods that do not count as steady")
      ->check(CLI::PositiveNumber);
  app.add_option("--background-cores", arguments.background_core_count)->check(CLI::PositiveNumber);
  app.add_flag("--no-fresh", arguments.omits_fresh, "A comparison checks only the kept table");
  app.add_flag("--verbose", arguments.prints_periods, "Prints the time of each computation");
  app.add_option("--open", arguments.opened_contingency, "Opens this element in the last period");
  CLI11_PARSE(app, argc, argv);
  ras::KeptTablesRun run(arguments);
  for (std::size_t period = 0; period < arguments.period_count; ++period) {
    run.run_period(period);
  }
  run.print_results();
}
