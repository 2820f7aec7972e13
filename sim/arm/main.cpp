// Computes an arming table offline, for checks by other implementations.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include "arming/ac/ac_check.hpp"
#include "arming/estimation/drift_meter.hpp"
#include "arming/estimation/screening_parameters.hpp"
#include "arming/import_limit/import_search.hpp"
#include "arming/local_default/compute_default.hpp"
#include "arming/local_default/load_range.hpp"
#include "arming/reporting/computed_image.hpp"
#include "arming/reporting/table_json.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
#include "grid/grid_file.hpp"
#include "scheme/table/entry.hpp"

namespace ras::sim {
namespace {

using Json = nlohmann::json;

struct Arguments {
  std::string grid_file;
  std::string settings_file;
  std::string sets_file;
  std::string history_file;
  std::string degraded_file;
  double load_scale = 1;
  bool is_default = false;
  bool is_dc_only = false;
  bool assesses_sets = false;
  bool skips_import_limit = false;
  std::size_t thread_count = 4;
};

template <typename Value>
Value load_json(const std::string& path) {
  try {
    return Json::parse(read_file(path)).get<Value>();
  } catch (const Json::exception& error) {
    throw InputError("{}: {}", path, error.what());
  }
}

Json measure_sizes(const ComputedTable& computed) {
  const TableImage image = make_table_image(computed);
  std::vector<std::size_t> zone_sizes;
  std::ranges::transform(image.zones, std::back_inserter(zone_sizes), &Bytes::size);
  return {{"common", image.common.size()},
          {"zones", zone_sizes},
          {"details", encode_table_details(computed.details).size()}};
}

std::vector<float> measure_drifts(const GridModel& model, const std::string& path) {
  DriftMeter meter(model);
  TimePoint time{};
  for (std::vector<float>& feeder_mw : load_json<std::vector<std::vector<float>>>(path)) {
    if (feeder_mw.size() != model.feeders.size()) {
      throw InputError("{}: a sample has {} loads, but the grid has {} feeders", path,
                       feeder_mw.size(), model.feeders.size());
    }
    meter.add_sample(std::move(feeder_mw), time += ScreeningParameters::drift_sample_period);
  }
  return meter.compute_zone_drifts();
}

void check_contingencies(const GridModel& model, const std::vector<ContingencyId>& set,
                         const std::string& path) {
  for (const ContingencyId id : set) {
    if (id >= model.contingencies.size()) {
      throw InputError("{}: contingency {} is not in the grid, which has {}", path, id,
                       model.contingencies.size());
    }
  }
}

void mark_degraded(const std::string& path, GridSnapshot& snapshot) {
  for (const std::int64_t id : load_json<std::vector<std::int64_t>>(path)) {
    if (id < 0 || id >= std::ssize(snapshot.substations)) {
      throw InputError("{}: substation {} is not in the grid, which has {}", path, id,
                       snapshot.substations.size());
    }
    snapshot.substations[id] = SubstationHealth::degraded;
  }
}

/// What the substations open: the default's feeders where they are degraded, and the table's
/// elsewhere. Field nodes evaluate what they have decoded, so this does too.
class FieldEvaluation {
 public:
  FieldEvaluation(const GridModel& model, const GridSnapshot& snapshot,
                  const ComputedTable& computed, const ComputedTable& default_table)
      : model_(model),
        load_(solve_studied_load(model, PowerFlow(model, Topology(model)), snapshot)),
        table_(decode_copy(computed).table),
        local_default_(decode_copy(default_table).local_default.value_or(LocalDefault{})) {}

  std::vector<FeederId> list_opened_feeders(std::vector<ContingencyId> set) const {
    const auto is_degraded = [&](FeederId feeder) {
      return load_.snapshot.substations[model_.get_feeder_substation(feeder)] ==
             SubstationHealth::degraded;
    };
    std::vector<FeederId> feeders = get_entry(table_, set);
    std::erase_if(feeders, is_degraded);
    std::erase_if(set, [&](ContingencyId id) {
      return get_contingency_state(table_.common, id) != ContingencyState::armed;
    });
    std::ranges::copy_if(load_.get_entry(local_default_, set), std::back_inserter(feeders),
                         is_degraded);
    std::ranges::sort(feeders);
    return feeders;
  }

  /// No unit is armed at a degraded substation.
  UnitSet list_tripped_units(const std::vector<ContingencyId>& set) const {
    return get_unit_entry(table_.common, set);
  }

 private:
  static ComputedTable decode_copy(const ComputedTable& computed) {
    return decode_computed_table(make_table_image(computed)).value();
  }

  const GridModel& model_;
  StudiedLoad load_;
  ArmingTable table_;
  LocalDefault local_default_;
};

void print_table(const Arguments& arguments) {
  GridModel model = load_grid(arguments.grid_file);
  if (arguments.is_dc_only) {
    model.ac.reset();
  }
  Settings settings = make_default_settings(model);
  if (!arguments.settings_file.empty()) {
    settings = apply_settings_patch(model, settings, load_json<Json>(arguments.settings_file));
  }
  GridSnapshot snapshot = make_nominal_snapshot(model, arguments.load_scale);
  if (!arguments.history_file.empty()) {
    snapshot.zone_drifts = measure_drifts(model, arguments.history_file);
  }
  if (arguments.is_default) {
    std::ranges::fill(snapshot.substations, SubstationHealth::degraded);
  } else if (!arguments.degraded_file.empty()) {
    mark_degraded(arguments.degraded_file, snapshot);
  }
  const Duration start = read_monotonic_clock();
  const ComputedTable default_table =
      arguments.is_default || !arguments.degraded_file.empty()
          ? compute_default_table(model, settings, arguments.thread_count)
          : ComputedTable{};
  const ComputeOptions options{.default_table = &default_table,
                               .thread_count = arguments.thread_count};
  const Duration search_start = read_monotonic_clock();
  const UnitCandidates candidates =
      arguments.is_default ? UnitCandidates{}
                           : search_checked_candidates(model, snapshot, settings, options);
  const std::chrono::duration<double, std::milli> search_time =
      read_monotonic_clock() - search_start;
  // The import limit does not rely on units.
  ComputeOptions unit_options = options;
  unit_options.unit_candidates = &candidates;
  ComputedTable computed = arguments.is_default
                               ? default_table
                               : compute_checked_table(model, snapshot, settings, unit_options);
  const std::chrono::duration<double, std::milli> elapsed = read_monotonic_clock() - start;
  if (!arguments.is_default) {
    const ImportLimit limit = arguments.skips_import_limit
                                  ? ImportLimit{}
                                  : compute_import_limit(model, snapshot, settings, options);
    publish_import_limit(model, limit, {}, snapshot.time, computed);
  }

  Json document = {{"settings", convert_settings_to_json(settings)}};
  if (const ImportLimit& limit = computed.details.import_limit; limit.is_secure) {
    const GridSnapshot at_limit = ImportDispatch(model, snapshot).make_snapshot(limit.limit_mw);
    for (const PointState& unit : at_limit.generators) {
      document["generator_mw_at_limit"].push_back(unit.mw);
    }
  }
  document["compute_time_ms"] = (elapsed - search_time).count();
  if (!candidates.empty()) {
    document["unit_search_time_ms"] = search_time.count();
    document["unit_candidates"] = candidates;
  }
  document["encoded_bytes"] = measure_sizes(computed);
  if (!arguments.sets_file.empty()) {
    const FieldEvaluation field(model, snapshot, computed, default_table);
    // The default's own details are for nominal load.
    const TableDetails state =
        arguments.is_default && arguments.assesses_sets
            ? compute_table(model, make_nominal_snapshot(model, arguments.load_scale), settings,
                            {.includes_combinations = false})
                  .details
            : computed.details;
    document["entries"] = Json::array();
    for (const auto& set :
         load_json<std::vector<std::vector<ContingencyId>>>(arguments.sets_file)) {
      const std::vector<FeederId> entry = field.list_opened_feeders(set);
      document["entries"].push_back(entry);
      const UnitSet units = field.list_tripped_units(set);
      if (!model.trippable_units.empty()) {
        document["unit_entries"].push_back(units);
      }
      if (arguments.assesses_sets) {
        check_contingencies(model, set, arguments.sets_file);
        document["is_secure"].push_back(assess_entry(model, state, set, entry, units).is_secure());
      }
    }
  }
  std::cout << serialize_table(computed, std::move(document)) << '\n';
}

}  // namespace
}  // namespace ras::sim

int main(int argc, char** argv) {
  ras::sim::Arguments arguments;
  CLI::App app("Computes the arming table of a grid, and prints it as JSON.", "ras-arm");
  app.add_option("grid", arguments.grid_file, "Grid file (JSON)")->required();
  app.add_option("--settings", arguments.settings_file, "JSON object of the settings to change");
  app.add_option("--sets", arguments.sets_file,
                 "JSON array of arrays of contingency IDs; adds their feeders as \"entries\", and "
                 "their units as \"unit_entries\"");
  app.add_flag("--assess", arguments.assesses_sets,
               "Adds the result of a power flow of each set as \"is_secure\"")
      ->needs("--sets");
  app.add_option("--load-scale", arguments.load_scale, "Load relative to nominal")
      ->check(CLI::Range(0.1, 2.0));
  auto* history = app.add_option(
      "--load-history", arguments.history_file,
      "JSON array of samples, 0.35 s apart, of every feeder's MW; margins cover their drift");
  auto* degraded = app.add_option("--degraded", arguments.degraded_file,
                                  "JSON array of the substations that act on the local default");
  app.add_flag("--default", arguments.is_default,
               "Compute the local default; \"entries\" are what it opens at --load-scale")
      ->excludes(degraded, history);
  app.add_flag("--dc-only", arguments.is_dc_only, "Ignore the grid's AC data");
  app.add_flag("--no-import-limit", arguments.skips_import_limit,
               "Do not search for the safe import limit");
  app.add_option("--threads", arguments.thread_count, "Threads")->check(CLI::Range(1, 256));
  try {
    app.parse(argc, argv);
    ras::sim::print_table(arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const ras::InputError& error) {
    fmt::print(stderr, "ras-arm: {}\n", error.what());
    return 2;
  }
  return 0;
}
