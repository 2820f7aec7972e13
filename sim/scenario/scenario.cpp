#include "sim/scenario/scenario.hpp"

#include "base/csv/csv_table.hpp"
#include "base/time_units.hpp"
#include "config/scheme_file.hpp"
#include "config/timing_keys.hpp"
#include "sim/scenario/commissioned_scheme.hpp"
#include "sim/scenario/step_parser.hpp"

namespace ras::sim {
namespace {

template <typename Integer>
void read_count(const TomlValue& table, std::string_view key, Integer max, Integer& count) {
  if (const auto value = table.find(key)) {
    count = value->as_integer<Integer>(1, max);
  }
}

bool is_grid_file(const std::filesystem::path& path) {
  return fold_name(path.extension().string()) == ".json";
}

/// Also gives the scenario the defaults that suit the scheme. given_deployment replaces the keys.
void load_scheme(const std::optional<TomlValue>& table,
                 const std::filesystem::path& given_deployment, Scenario& scenario) {
  const auto find_key = [&](std::string_view key) {
    return table ? table->find(key) : std::nullopt;
  };
  const auto find_path = [&](std::string_view key) {
    const auto value = find_key(key);
    return value ? value->as_path() : std::filesystem::path();
  };
  const auto deployment = given_deployment.empty() ? find_path("deployment") : given_deployment;
  const auto grid_file = is_grid_file(find_path("case")) ? find_path("case") : "";
  if (deployment.empty() && grid_file.empty()) {
    if (const auto settings = find_key("settings")) {
      settings->throw_error("applies only with deployment, or with a grid file as case");
    }
    return;
  }
  if (given_deployment.empty() && scenario.case_path && grid_file.empty()) {
    find_key("case")->throw_error("must be a .json grid file with deployment");
  }
  scenario.scheme = std::make_shared<const CommissionedScheme>(
      load_commissioned_scheme(deployment, grid_file, find_path("settings")));
  constexpr double rated_feeder_rate_per_s = 10;
  scenario.grid_size.feeder_count = static_cast<std::uint32_t>(
      std::ranges::count(scenario.scheme->grid.feeders, false, &Feeder::is_retired));
  scenario.telemetry_per_s =
      std::min(scenario.telemetry_per_s, rated_feeder_rate_per_s * scenario.grid_size.feeder_count);
  scenario.controller_count = scenario.scheme->controller_count.value_or(scenario.controller_count);
  if (const auto& timing = scenario.scheme->timing) {
    scenario.timing = *timing;
    scenario.network.max_delay_ms = to_milliseconds(timing->max_delay);
    scenario.network.min_delay_ms =
        std::min(scenario.network.min_delay_ms, scenario.network.max_delay_ms);
  }
}

void parse_grid_table(const TomlValue& table, Scenario& scenario) {
  table.check_keys({"substations", "zones", "feeders", "contingencies", "radial_ties",
                    "export_plants", "area_import_percent", "load_drift_percent_per_s",
                    "dispatched_pickup", "case", "stressed", "nominal_hz", "dynamics",
                    "case_encoding", "substation_register", "deployment", "settings",
                    "trippable_units", "max_generation_trip_mw"});
  scenario.grid_location = table.get_location();
  read_count(table, "substations", 30'000U, scenario.grid_size.substation_count);
  read_count(table, "zones", 1'000U, scenario.grid_size.zone_count);
  read_count(table, "feeders", 300'000U, scenario.grid_size.feeder_count);
  read_count(table, "contingencies", 10'000U, scenario.grid_size.contingency_count);
  if (const auto ties = table.find("radial_ties")) {
    scenario.grid_size.radial_tie_count = ties->as_integer<std::uint32_t>(0, 4);
  }
  if (const auto plants = table.find("export_plants")) {
    scenario.grid_size.export_plant_count = plants->as_integer<std::uint32_t>(0, 12);
  }
  if (const auto percent = table.find("area_import_percent")) {
    scenario.grid_size.area_import_share = percent->as_number(0, 99) / 100;
  }
  if (const auto drift = table.find("load_drift_percent_per_s")) {
    scenario.load_drift_percent_per_s = drift->as_number(0, 100);
  }
  if (const auto value = table.find("dispatched_pickup")) {
    scenario.is_pickup_dispatched = value->as_bool();
  }
  if (const auto units = table.find("trippable_units")) {
    const std::string value = units->as_string();
    if (value != "none" && value != "all") {
      units->throw_error(R"(must be "none" or "all")");
    }
    scenario.unit_registration.registers_all = value == "all";
  }
  if (const auto cap = table.find("max_generation_trip_mw")) {
    scenario.unit_registration.max_generation_trip_mw =
        cap->as_number(0, UnitRegistration::max_cap_mw);
  }
  if (const auto case_file = table.find("case")) {
    scenario.case_path = case_file->as_path();
    if (std::error_code error; !std::filesystem::is_regular_file(*scenario.case_path, error)) {
      case_file->throw_error(
          fmt::format("names {}, which is not a file", scenario.case_path->string()));
    }
  }
  const auto find_case_key = [&](std::string_view key) {
    auto value = table.find(key);
    if (value && (!scenario.case_path || is_grid_file(*scenario.case_path))) {
      value->throw_error("applies only with case, and not to a grid file");
    }
    return value;
  };
  if (const auto stressed = find_case_key("stressed")) {
    scenario.is_case_stressed = stressed->as_bool();
  }
  if (const auto nominal = find_case_key("nominal_hz")) {
    scenario.case_overrides.nominal_hz =
        nominal->as_number(CaseOverrides::min_nominal_hz, CaseOverrides::max_nominal_hz);
  }
  if (const auto dynamics = find_case_key("dynamics")) {
    scenario.case_overrides.dynamics_file = dynamics->as_path();
  }
  if (const auto substations = find_case_key("substation_register")) {
    scenario.case_overrides.substations_file = substations->as_path();
  }
  if (const auto encoding = find_case_key("case_encoding")) {
    scenario.case_overrides.encoding = encoding->as_string();
  }
}

void parse_system_table(const TomlValue& table, Scenario& scenario) {
  if (scenario.scheme && scenario.scheme->timing) {
    // The others are the deployment's.
    table.check_keys({"telemetry_per_s", "telemetry_skew"});
  } else {
    scenario.timing =
        parse_timing_keys(table, {"controllers", "telemetry_per_s", "telemetry_skew"});
  }
  read_count(table, "controllers", max_controller_count, scenario.controller_count);
  if (const auto rate = table.find("telemetry_per_s")) {
    scenario.telemetry_per_s = parse_telemetry_rate(*rate);
  }
  if (const auto skew = table.find("telemetry_skew")) {
    scenario.telemetry_skew = skew->as_number(0, 10);
  }
}

Expectations parse_expect_table(const TomlValue& table) {
  const std::vector<std::string> keys = list_expectation_keys();
  table.check_keys({keys.begin(), keys.end()});
  Expectations limits;
  for (const std::string& key : keys) {
    if (const auto value = table.find(key)) {
      limits[key] = key.ends_with("_mw") || key.ends_with("_hz")
                        ? value->as_number(0, 1e9)
                        : static_cast<double>(value->as_integer<std::uint64_t>());
    }
  }
  return limits;
}

/// Checks what a step requires of the steps before and after it.
void check_step_order(const std::vector<Step>& steps) {
  const auto is_trip = [](const Step& step) {
    return std::holds_alternative<action::Trip>(step.action);
  };
  std::size_t trip_count = 0;
  bool has_snapshot = false;
  for (auto step = steps.begin(); step != steps.end(); ++step) {
    if (step->has_selector(NodeSelector::Kind::targets) &&
        std::none_of(step, steps.end(), is_trip)) {
      throw InputError("{}: the selector 'targets' needs a later trip step", step->location);
    }
    has_snapshot = has_snapshot || std::holds_alternative<action::SnapshotDisk>(step->action);
    const auto* restart = std::get_if<action::Restart>(&step->action);
    if (restart != nullptr && restart->disk == action::Restart::Disk::old && !has_snapshot) {
      throw InputError("{}: disk = \"old\" needs an earlier snapshot_disk step", step->location);
    }
    const auto* trip = std::get_if<action::Trip>(&step->action);
    if (trip == nullptr) {
      continue;
    }
    if (trip->selection != TripSelection::previous) {
      trip_count = trip->count;
    } else if (trip_count == 0) {
      throw InputError("{}: select = \"previous\" needs an earlier trip step",
                       step->key_locations.at("select"));
    }
    if (!trip->offsets.empty() && trip->offsets.size() != trip_count) {
      throw InputError("{}: offsets_ms has {} value(s), but the step trips {} element(s)",
                       step->key_locations.at("offsets_ms"), trip->offsets.size(), trip_count);
    }
  }
}

void parse_steps(const TomlValue& root, Scenario& scenario) {
  for (const TomlValue& table : root.find_array("step")) {
    scenario.steps.push_back(parse_step(table));
    if (scenario.steps.back().time > scenario.duration) {
      table.get("at_s").throw_error("is later than duration_s");
    }
  }
  std::ranges::stable_sort(scenario.steps, {}, &Step::time);
  check_step_order(scenario.steps);
}

Scenario parse_root(const TomlValue& root, const std::filesystem::path& path,
                    const std::filesystem::path& deployment = {}) {
  root.check_keys({"duration_s", "seed", "grid", "system", "network", "expect", "step"});

  Scenario scenario;
  scenario.path = path;
  scenario.grid_location = root.get_location();
  scenario.duration = parse_seconds(root.get("duration_s"));
  if (scenario.duration == 0s) {
    root.get("duration_s").throw_error("must be more than 0");
  }
  if (const auto seed = root.find("seed")) {
    scenario.seed = seed->as_integer<std::uint64_t>();
  }
  if (const auto table = root.find("grid")) {
    parse_grid_table(*table, scenario);
  }
  load_scheme(root.find("grid"), deployment, scenario);
  if (const auto table = root.find("system")) {
    parse_system_table(*table, scenario);
  }
  if (scenario.timing.telemetry_period > 1s) {
    scenario.telemetry_per_s = scenario.grid_size.feeder_count *
                               static_cast<double>(1.0s / scenario.timing.telemetry_period);
  }
  if (const auto table = root.find("network")) {
    parse_network_keys(table->check_keys(get_network_keys())).apply_to(scenario.network);
  }
  if (const auto table = root.find("expect")) {
    scenario.expectations = parse_expect_table(*table);
  }
  parse_steps(root, scenario);
  return scenario;
}

}  // namespace

Scenario load_scenario(const std::filesystem::path& path, const std::filesystem::path& deployment) {
  if (path.empty()) {
    const toml::table root{{"duration_s", 1}};
    return parse_root({root, "the default scenario"}, "scenario", deployment);
  }
  return parse_root(TomlFile(path).get_root(), path, deployment);
}

Scenario parse_scenario(std::string_view text, const std::filesystem::path& path) {
  const toml::table root = toml::parse(text, path.string());
  return parse_root({root, "the file"}, path);
}

bool Scenario::has_multicast_throughout() const {
  return !find_unicast_rate_mbit_s();
}

std::optional<double> Scenario::find_unicast_rate_mbit_s() const {
  std::optional<double> lowest_rate;
  NetworkSettings settings = network;
  const auto observe_settings = [&] {
    if (!settings.multicast) {
      const double rate = settings.get_detector_link_mbit_s();
      lowest_rate = std::min(rate, lowest_rate.value_or(rate));
    }
  };
  observe_settings();
  for (const Step& step : steps) {
    if (const auto* const change = std::get_if<action::SetNetwork>(&step.action)) {
      change->apply_to(settings);
      observe_settings();
    }
  }
  return lowest_rate;
}

void check_step_ids(const Step& step, const GridModel& grid, std::uint32_t controller_count) {
  const auto check_ids = [&](std::string_view key, const std::vector<std::uint32_t>& ids,
                             std::size_t count) {
    for (const std::uint32_t id : ids) {
      if (id >= count) {
        throw InputError("{}: {} has the ID {}, but the highest is {}",
                         step.key_locations.find(key)->second, key, id, count - 1);
      }
    }
  };
  const NodeResolver resolver(grid, controller_count, 0);
  const auto check_selectors = [&](std::string_view key, const NodeSelectors& selectors) {
    for (const NodeSelector& selector : selectors) {
      if (selector.kind == NodeSelector::Kind::node) {
        check_ids(key, {selector.index}, resolver.get_count(selector.role));
      } else if (selector.kind == NodeSelector::Kind::zone) {
        check_ids(key, {selector.index}, grid.zones.size());
      }
    }
  };
  const auto check_supplies = [&](const std::vector<ContingencyId>& ids) {
    check_ids("contingencies", ids, grid.contingencies.size());
    for (const ContingencyId id : ids) {
      if (grid.contingencies[id].kind == ContingencyKind::line) {
        throw InputError("{}: contingencies has the ID {}, which is a line and not a supply",
                         step.key_locations.at("contingencies"), id);
      }
    }
  };
  check_selectors("nodes", step.nodes);
  if (const auto* partition = std::get_if<action::Partition>(&step.action)) {
    check_selectors("from", partition->from);
  } else if (const auto* trip = std::get_if<action::Trip>(&step.action)) {
    check_ids("contingencies", trip->contingencies, grid.contingencies.size());
    if (trip->count > grid.contingencies.size()) {
      throw InputError("{}: count is {}, but the grid has {} contingencies", step.location,
                       trip->count, grid.contingencies.size());
    }
    if (trip->run_down_time > 0s) {
      check_supplies(trip->contingencies);
    }
  } else if (const auto* supply = std::get_if<action::ReturnSupply>(&step.action)) {
    check_supplies(supply->contingencies);
  } else if (const auto* meters = std::get_if<action::ChangeMeters>(&step.action)) {
    if (const auto* jump = std::get_if<PhaseJump>(&meters->change); jump != nullptr && jump->zone) {
      check_ids("zone", {*jump->zone}, grid.zones.size());
    }
  } else if (const auto* signal = std::get_if<action::FalseSignal>(&step.action)) {
    check_ids("contingencies", signal->contingencies, grid.contingencies.size());
  } else if (const auto* failure = std::get_if<action::FailRelay>(&step.action)) {
    check_ids("contingencies", failure->contingencies, grid.contingencies.size());
  } else if (const auto* test = std::get_if<action::TestBreaker>(&step.action)) {
    check_ids("contingencies", test->contingencies, grid.contingencies.size());
  } else if (const auto* jam = std::get_if<action::JamBreakers>(&step.action)) {
    check_ids("feeders", jam->feeders, grid.feeders.size());
    for (const UnitId unit : jam->units) {
      check_ids("units", {get_generator_index(unit)}, grid.generators.size());
    }
  } else if (const auto* change = std::get_if<action::SetSettings>(&step.action)) {
    check_ids("protected_feeders", change->protected_feeders, grid.feeders.size());
  }
}

}  // namespace ras::sim
