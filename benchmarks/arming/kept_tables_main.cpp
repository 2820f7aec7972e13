// Follows a drifting grid as a leader does, and compares its tables with fresh ones.
// journal/kept-plan.md has the results.

#include <fmt/format.h>
#include <sys/resource.h>

#include "arming/reporting/explain.hpp"
#include "arming/table_plan.hpp"
#include "benchmarks/arming/drifting_grid.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

using Contingencies = std::vector<ContingencyId>;

struct KeptArguments : DriftArguments {
  /// Every so many periods have a fresh table too; 0 for none.
  std::size_t comparison_interval = 5;
  std::size_t sample_count = 1000;
  /// From the start of one background search for triples to that of the next.
  std::size_t search_interval = 30;
  std::uint64_t max_triple_work_count = max_prompt_triple_work_count;
  std::optional<ContingencyId> opened_contingency;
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

  void add_sets(const GridModel& model, const ComputedTable& computed,
                const std::vector<Contingencies>& sets) {
    for (const Contingencies& set : sets) {
      const std::vector<FeederId> entry = get_entry(computed.table, set);
      ++count;
      load_mw += get_total_mw(computed.details, entry);
      const EntrySecurity security = assess_entry(model, computed.details, set, entry,
                                                  get_unit_entry(computed.table.common, set));
      if (!security.is_secure()) {
        ++insecure_count;
        wrong_claim_count += is_wrong_claim(computed.details, set, security) ? 1 : 0;
      }
    }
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
  fmt::print("{0}_wall_ms {1:.0f} {0}_max_wall_ms {2:.0f} {0}_cpu_ms {3:.0f}\n", name, mean.wall_ms,
             std::ranges::max(times, {}, &ElapsedTime::wall_ms).wall_ms, mean.cpu_ms);
}

class KeptTablesRun {
 public:
  explicit KeptTablesRun(const KeptArguments& arguments)
      : arguments_(arguments),
        model_(load_grid(arguments.grid_file)),
        settings_(make_default_settings(model_)),
        random_(arguments.seed) {}

  void run_period(std::size_t period) {
    GridSnapshot snapshot = make_drifted_snapshot(model_, arguments_, period);
    snapshot.time = TimePoint{period * timing::table_period};
    const std::size_t change_period = arguments_.period_count - 1;
    const bool has_change = arguments_.opened_contingency && period == change_period;
    if (has_change) {
      const Contingency& opened = model_.contingencies.at(*arguments_.opened_contingency);
      (opened.kind == ContingencyKind::line ? snapshot.branches : snapshot.generators)
          .at(opened.element) = {.is_closed = false};
    }
    TablePlan plan;
    ComputedTable computed;
    ComputeOptions options = make_options();
    options.next_plan = &plan;
    const ElapsedTime time = measure_time([&] {
      computed = compute_table(model_, snapshot, settings_, options);
      byte_count_ = encode_table(computed);
    });
    const bool is_steady = period >= get_warmup_count() && !has_change;
    times_[period == 0  ? "cold"
           : has_change ? "change"
           : is_steady  ? "steady"
                        : "warmup"]
        .push_back(time);
    if (is_steady) {
      changes_.add_tables(previous_, computed);
      triple_count_ += computed.details.max_verified_size == ContingencySet::max_size ? 1 : 0;
      times_["follower"].push_back(measure_time([&] { check_as_follower(snapshot); }));
    }
    plan_ = std::move(plan);
    triples_ = plan_->triples ? plan_->triples : triples_;
    run_background(period, snapshot);
    if (const std::size_t interval = arguments_.comparison_interval;
        (is_steady || has_change) && interval > 0 && (change_period - period) % interval == 0) {
      compare_with_fresh(snapshot, computed);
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
    fmt::print(
        "changed_entries_percent {:.1f} new_mw_percent {:.2f} triples_proved_percent {:.0f} "
        "triple_work {} table_kb {} peak_mb {:.0f}\n",
        100 * changes_.changed_count / changes_.nonempty_count,
        100 * changes_.new_mw / changes_.total_mw,
        100 * triple_count_ / double(times_["steady"].size()), triples_ ? triples_->work_count : 0,
        byte_count_ / 1000, peak_mb);
    for (std::size_t index = 0; index < totals_.size() && totals_[0].first.count > 0; ++index) {
      const auto& [kept, fresh] = totals_.at(index);
      fmt::print(
          "size {} extra_mw_percent {:+.1f} insecure_percent {:.2f} fresh {:.2f} wrong_claims {}\n",
          index + 1, 100 * (kept.load_mw / fresh.load_mw - 1),
          100 * kept.insecure_count / kept.count, 100 * fresh.insecure_count / fresh.count,
          kept.wrong_claim_count);
    }
  }

 private:
  /// The lines take their units over one round of reviews.
  std::size_t get_warmup_count() const { return model_.trippable_units.empty() ? 2 : 9; }

  ComputeOptions make_options() const {
    return {.thread_count = arguments_.thread_count,
            .unit_candidates = &candidates_,
            .kept_plan = plan_ ? &*plan_ : nullptr,
            .max_triple_work_count = arguments_.max_triple_work_count,
            .kept_triples = triples_.get()};
  }

  void check_as_follower(const GridSnapshot& snapshot) const {
    const TablePlan plan = extract_single_plan(previous_, settings_);
    compute_table(model_, snapshot, settings_,
                  {.includes_combinations = false, .kept_plan = &plan});
  }

  /// A search takes about one period, so its result serves the tables from the second after it.
  void run_background(std::size_t period, const GridSnapshot& snapshot) {
    triples_ = searched_triples_ ? std::exchange(searched_triples_, nullptr) : triples_;
    if (period == 0 && !model_.trippable_units.empty()) {
      times_["unit_search"].push_back(measure_time([&] {
        candidates_ = search_unit_candidates(model_, snapshot, settings_,
                                             {.thread_count = arguments_.thread_count});
      }));
    }
    if (plan_->defers_triples && period % arguments_.search_interval ==
                                     (get_warmup_count() - 2) % arguments_.search_interval) {
      times_["triple_search"].push_back(measure_time([&] {
        searched_triples_ = search_triple_plan(model_, snapshot, settings_, make_options());
      }));
    }
  }

  void compare_with_fresh(const GridSnapshot& snapshot, const ComputedTable& computed) {
    ComputedTable fresh;
    times_["fresh"].push_back(measure_time([&] {
      fresh =
          compute_table(model_, snapshot, settings_,
                        {.thread_count = arguments_.thread_count, .unit_candidates = &candidates_});
      encode_table(fresh);
    }));
    for (std::size_t index = 0; index < totals_.size(); ++index) {
      const auto sets = draw_sets(model_, index + 1, arguments_.sample_count, random_);
      totals_.at(index).first.add_sets(model_, computed, sets);
      totals_.at(index).second.add_sets(model_, fresh, sets);
    }
  }

  const KeptArguments& arguments_;
  GridModel model_;
  Settings settings_;
  std::mt19937 random_;
  UnitCandidates candidates_;
  std::optional<TablePlan> plan_;
  std::shared_ptr<const TriplePlan> triples_;
  std::shared_ptr<const TriplePlan> searched_triples_;
  ComputedTable previous_;
  std::map<std::string_view, std::vector<ElapsedTime>> times_;
  EntryChanges changes_;
  double triple_count_ = 0;
  std::size_t byte_count_ = 0;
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
  app.add_option("--search-every", arguments.search_interval,
                 "Periods between searches for triples")
      ->check(CLI::PositiveNumber);
  app.add_option("--max-triple-work", arguments.max_triple_work_count);
  app.add_option("--open", arguments.opened_contingency, "Opens this element in the last period");
  CLI11_PARSE(app, argc, argv);
  ras::KeptTablesRun run(arguments);
  for (std::size_t period = 0; period < arguments.period_count; ++period) {
    run.run_period(period);
  }
  run.print_results();
}
