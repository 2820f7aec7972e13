// Computes an arming table offline, for checks by other implementations.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include "arming/compute_table.hpp"
#include "arming/drift_meter.hpp"
#include "arming/table_json.hpp"
#include "common/errors.hpp"
#include "common/files.hpp"
#include "grid/grid_file.hpp"
#include "table/entry.hpp"
#include "table/table_codec.hpp"

namespace ras::sim {
namespace {

using Json = nlohmann::json;

struct Arguments {
  std::string grid_file;
  std::string settings_file;
  std::string sets_file;
  std::string history_file;
  double load_scale = 1;
  bool is_default = false;
  bool assesses_sets = false;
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
  const TableImage image = make_table_image(computed.table);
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
    meter.add_sample(std::move(feeder_mw), time += DriftMeter::sample_period);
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

void print_table(const Arguments& arguments) {
  const GridModel model = load_grid(arguments.grid_file);
  Settings settings = make_default_settings(model);
  if (!arguments.settings_file.empty()) {
    settings = apply_settings_patch(model, settings, load_json<Json>(arguments.settings_file));
  }
  GridSnapshot snapshot = make_nominal_snapshot(model, arguments.load_scale);
  if (!arguments.history_file.empty()) {
    snapshot.zone_drifts = measure_drifts(model, arguments.history_file);
  }
  const Duration start = read_monotonic_clock();
  const ComputedTable computed =
      arguments.is_default
          ? compute_default_table(model, settings, arguments.thread_count)
          : compute_table(model, snapshot, settings, {.thread_count = arguments.thread_count});
  const std::chrono::duration<double, std::milli> elapsed = read_monotonic_clock() - start;

  Json document = {{"settings", convert_settings_to_json(settings)}};
  document["compute_time_ms"] = elapsed.count();
  document["encoded_bytes"] = measure_sizes(computed);
  if (!arguments.sets_file.empty()) {
    // Field nodes evaluate the decoded table, so the entries come from that.
    const ArmingTable decoded = decode_arming_table(make_table_image(computed.table)).value();
    document["entries"] = Json::array();
    for (const auto& set :
         load_json<std::vector<std::vector<ContingencyId>>>(arguments.sets_file)) {
      const std::vector<FeederId> entry = get_entry(decoded, set);
      document["entries"].push_back(entry);
      if (arguments.assesses_sets) {
        check_contingencies(model, set, arguments.sets_file);
        document["is_secure"].push_back(
            assess_entry(model, computed.details, set, entry).is_secure());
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
                 "JSON array of arrays of contingency IDs; adds their feeders as \"entries\"");
  app.add_flag("--assess", arguments.assesses_sets,
               "Adds the result of a power flow of each set as \"is_secure\"")
      ->needs("--sets");
  auto* load_scale =
      app.add_option("--load-scale", arguments.load_scale, "Load relative to nominal")
          ->check(CLI::Range(0.1, 2.0));
  auto* history = app.add_option(
      "--load-history", arguments.history_file,
      "JSON array of samples, 0.35 s apart, of every feeder's MW; margins cover their drift");
  app.add_flag("--default", arguments.is_default, "Compute the local default")
      ->excludes(load_scale, history);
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
