#include "sim/scenario/step_parser.hpp"

#include <fmt/format.h>

#include <cmath>
#include <functional>
#include <set>
#include <sstream>

#include "sim/scenario/disturbance_parser.hpp"

namespace ras::sim {
namespace {

constexpr double min_alignment_offset_ms = -500;
constexpr double max_offset_ms = 1000 * max_duration_s;
constexpr double max_clock_skew_ms = 1e12;

Duration parse_milliseconds(const TomlValue& value, double min_ms, double max_ms) {
  return Duration(std::llround(1000 * value.as_number(min_ms, max_ms)));
}

template <typename Value>
Value parse_choice(const TomlValue& value,
                   const std::vector<std::pair<std::string_view, Value>>& choices) {
  std::vector<std::string_view> names;
  for (const auto& [name, choice] : choices) {
    if (name == value.as_string()) {
      return choice;
    }
    names.push_back(name);
  }
  value.throw_error(
      fmt::format("is '{}', but must be one of {}", value.as_string(), fmt::join(names, ", ")));
}

std::vector<TomlValue> get_value_or_elements(const TomlValue& value) {
  return value.get_node().is_array() ? value.as_array() : std::vector{value};
}

NodeSelectors parse_selectors(const TomlValue& value) {
  NodeSelectors selectors;
  for (const TomlValue& element : get_value_or_elements(value)) {
    const auto selector = parse_node_selector(element.as_string());
    if (!selector) {
      element.throw_error(fmt::format(
          "has the unknown selector '{}'; examples are all, controllers, controller:2, leader, "
          "followers, substations, substation:17, substations:30%, zone:3, detectors, "
          "detectors:A, detectors:50%, targets:10% and down",
          element.as_string()));
    }
    selectors.push_back(*selector);
  }
  return selectors;
}

void require_exactly_one(const TomlValue& table, std::string_view first, std::string_view second) {
  if (table.find(first).has_value() == table.find(second).has_value()) {
    table.throw_error(fmt::format("needs either '{}' or '{}'", first, second));
  }
}

Action parse_trip(const TomlValue& table) {
  require_exactly_one(table, "contingencies", "select");
  action::Trip trip;
  if (const auto count = table.find("count")) {
    trip.count = count->as_integer<std::uint32_t>(1);
  }
  if (const auto listed = table.find("contingencies")) {
    trip.contingencies = parse_ids(*listed);
    if (trip.contingencies.empty() ||
        (table.find("count") && trip.count != trip.contingencies.size())) {
      listed->throw_error(fmt::format("must list {} ID(s)", trip.count));
    }
    trip.count = trip.contingencies.size();
  } else {
    trip.selection = parse_choice<TripSelection>(table.get("select"),
                                                 {{"largest", TripSelection::largest},
                                                  {"overlapping", TripSelection::overlapping},
                                                  {"random", TripSelection::random},
                                                  {"previous", TripSelection::previous}});
  }
  for (const TomlValue& offset : table.find_array("offsets_ms")) {
    trip.offsets.push_back(parse_milliseconds(offset, 0, max_offset_ms));
  }
  if (const auto mode = table.find("mode")) {
    using enum TripMode;
    trip.mode = parse_choice<TripMode>(*mode, {{"both_ends", both_ends},
                                               {"from_end", from_end},
                                               {"to_end", to_end},
                                               {"blocked", blocked},
                                               {"failed_reclose", failed_reclose}});
  }
  return trip;
}

Action parse_set_settings(const TomlValue& table) {
  action::SetSettings settings;
  if (const auto scale = table.find("gain_scale")) {
    settings.gain_scale = scale->as_number(0.1, 3);
  }
  if (const auto priorities = table.find("zone_priorities")) {
    using enum action::SetSettings::Priorities;
    settings.priorities = parse_choice<action::SetSettings::Priorities>(
        *priorities, {{"reverse", reverse}, {"shuffle", shuffle}});
  }
  if (const auto feeders = table.find("protected_feeders")) {
    settings.protected_feeders = parse_ids(*feeders);
  } else if (!settings.gain_scale && !settings.priorities) {
    table.throw_error("needs 'gain_scale', 'zone_priorities' or 'protected_feeders'");
  }
  return settings;
}

Action parse_restore(const TomlValue& table) {
  const auto repeat = table.find("repeat");
  return action::Restore{!repeat || repeat->as_bool()};
}

Action parse_power_loss(const TomlValue& table) {
  const auto torn_writes = table.find("torn_writes");
  return action::PowerLoss{torn_writes && torn_writes->as_bool()};
}

Action parse_restart(const TomlValue& table) {
  using enum action::Restart::Disk;
  const auto disk = table.find("disk");
  return action::Restart{disk ? parse_choice<action::Restart::Disk>(
                                    *disk, {{"intact", intact}, {"empty", empty}, {"old", old}})
                              : intact};
}

Action parse_partition(const TomlValue& table) {
  action::Partition partition;
  if (const auto from = table.find("from")) {
    partition.from = parse_selectors(*from);
  }
  if (const auto planes = table.find("planes")) {
    std::set<Planes> listed;
    for (const TomlValue& plane : get_value_or_elements(*planes)) {
      listed.insert(parse_choice<Planes>(plane, {{"A", Planes::a}, {"B", Planes::b}}));
    }
    if (listed.empty()) {
      planes->throw_error("must name at least one plane");
    }
    partition.planes = listed.size() == 1 ? *listed.begin() : Planes::both;
  }
  if (const auto one_way = table.find("one_way")) {
    partition.is_one_way = one_way->as_bool();
  }
  return partition;
}

Action parse_jam_breakers(const TomlValue& table) {
  action::JamBreakers jam;
  const auto units = table.find("units");
  if (!units || (table.find("percent") && table.find("feeders"))) {
    require_exactly_one(table, "percent", "feeders");
  }
  if (const auto percent = table.find("percent")) {
    jam.percent = percent->as_number(0, 100);
  } else if (const auto feeders = table.find("feeders")) {
    jam.feeders = parse_ids(*feeders);
  }
  if (units) {
    const std::vector<std::uint32_t> ids = parse_ids(*units);
    for (const std::uint32_t id : std::set(ids.begin(), ids.end())) {
      jam.units.push_back(UnitId{id});
    }
  }
  return jam;
}

Action parse_false_signal(const TomlValue& table) {
  using enum FalseSignal;
  const auto kind = table.find("kind");
  return action::FalseSignal{
      parse_ids(table.get("contingencies")),
      kind ? parse_choice<FalseSignal>(*kind, {{"contact", contact}, {"chatter", chatter}})
           : contact};
}

Action parse_fail_relay(const TomlValue& table) {
  action::FailRelay failure{parse_ids(table.get("contingencies"))};
  if (const auto relay = table.find("relay")) {
    failure.relay = relay->as_integer<std::uint32_t>(0, relays_per_element - 1);
  }
  if (const auto kind = table.find("kind")) {
    using enum RelayFailure;
    failure.kind = parse_choice<RelayFailure>(*kind, {{"false_trip", false_trip},
                                                      {"stuck", stuck},
                                                      {"silent", silent},
                                                      {"counter_reset", counter_reset},
                                                      {"wrong_clock", wrong_clock}});
  }
  return failure;
}

Action parse_test_breaker(const TomlValue& table) {
  return action::TestBreaker{parse_ids(table.get("contingencies"))};
}

Action parse_corrupt_telemetry(const TomlValue& table) {
  const auto kind = table.find("kind");
  return action::CorruptTelemetry{
      table.get("percent").as_number(0, 100),
      kind ? parse_choice<Corruption>(*kind, {{"frozen", Corruption::frozen},
                                              {"spike", Corruption::spike},
                                              {"nan", Corruption::nan}})
           : Corruption::frozen};
}

Action parse_step_load(const TomlValue& table) {
  return action::StepLoad{table.get("percent").as_number(-99, 1000)};
}

Action parse_starve(const TomlValue& table) {
  const auto slowdown = table.find("slowdown");
  return action::Starve{parse_seconds(table.get("duration_s")),
                        parse_milliseconds(table.get("max_stall_ms"), 10, 60e3),
                        slowdown ? slowdown->as_number(1, 1e4) : 1};
}

Action parse_slow_disk(const TomlValue& table) {
  return action::SlowDisk{parse_milliseconds(table.get("sync_ms"), 0, 3.6e6)};
}

Action parse_set_telemetry(const TomlValue& table) {
  return action::SetTelemetry{parse_telemetry_rate(table.get("telemetry_per_s"))};
}

Action parse_skew_clock(const TomlValue& table) {
  return action::SkewClock{
      parse_milliseconds(table.get("offset_ms"), -max_clock_skew_ms, max_clock_skew_ms)};
}

Action parse_scale_inputs(const TomlValue& table) {
  return action::ScaleInputs{table.get("scale").as_number(-1e6, 1e6)};
}

Action parse_replay_packets(const TomlValue& table) {
  return action::ReplayPackets{parse_seconds(table.get("age_s"))};
}

template <typename Keyless>
Action make_action(const TomlValue& /*table*/) {
  return Keyless{};
}

struct ActionSyntax {
  std::vector<std::string_view> keys;
  std::function<Action(const TomlValue&)> parse;
};

ActionSyntax find_syntax(const TomlValue& name) {
  return parse_choice<ActionSyntax>(
      name,
      {{"trip", {{"contingencies", "select", "count", "offsets_ms", "mode"}, parse_trip}},
       {"run_down", {{"contingencies", "duration_s"}, parse_run_down}},
       {"return_supply", {{"contingencies", "ramp_s"}, parse_return_supply}},
       {"set_meters",
        {{"frequency_filter_ms", "power_filter_ms", "frequency_noise_hz", "power_noise_percent"},
         parse_set_meters}},
       {"oscillate",
        {{"amplitude_hz", "power_percent", "period_s", "duration_s"}, parse_oscillate}},
       {"phase_jump", {{"degrees", "window_ms", "zone"}, parse_phase_jump}},
       {"restore", {{"repeat"}, parse_restore}},
       {"set_settings",
        {{"gain_scale", "zone_priorities", "protected_feeders"}, parse_set_settings}},
       {"step_load", {{"percent"}, parse_step_load}},
       {"kill", {{"nodes"}, make_action<action::Kill>}},
       {"pause", {{"nodes"}, make_action<action::Pause>}},
       {"resume", {{"nodes"}, make_action<action::Resume>}},
       {"starve", {{"nodes", "duration_s", "max_stall_ms", "slowdown"}, parse_starve}},
       {"power_loss", {{"nodes", "torn_writes"}, parse_power_loss}},
       {"slow_disk", {{"nodes", "sync_ms"}, parse_slow_disk}},
       {"fill_disk", {{"nodes", "sync_ms"}, make_action<action::FillDisk>}},
       {"snapshot_disk", {{"nodes"}, make_action<action::SnapshotDisk>}},
       {"restart", {{"nodes", "disk"}, parse_restart}},
       {"partition", {{"nodes", "from", "planes", "one_way"}, parse_partition}},
       {"heal", {{}, make_action<action::Heal>}},
       {"set_network", {get_network_keys(), parse_network_keys}},
       {"set_telemetry", {{"telemetry_per_s"}, parse_set_telemetry}},
       {"skew_clock", {{"nodes"}, parse_skew_clock}},
       {"scale_inputs", {{"nodes", "scale"}, parse_scale_inputs}},
       {"jam_breakers", {{"percent", "feeders", "units"}, parse_jam_breakers}},
       {"false_signal", {{"contingencies", "kind"}, parse_false_signal}},
       {"fail_relay", {{"contingencies", "relay", "kind"}, parse_fail_relay}},
       {"test_breaker", {{"contingencies"}, parse_test_breaker}},
       {"close_by_hand", {{}, make_action<action::CloseByHand>}},
       {"corrupt_telemetry", {{"percent", "kind"}, parse_corrupt_telemetry}},
       {"replay_packets", {{"age_s"}, parse_replay_packets}}});
}

void parse_alignment(const TomlValue& table, Step& step) {
  if (const auto align = table.find("align")) {
    step.alignment = parse_choice<Alignment>(
        *align, {{"table_switch", Alignment::table_switch}, {"table_push", Alignment::table_push}});
  }
  const auto offset = table.find("offset_ms");
  // In a skew_clock step, offset_ms is the error of the clock.
  if (!offset || std::holds_alternative<action::SkewClock>(step.action)) {
    return;
  }
  if (step.alignment == Alignment::none) {
    offset->throw_error("needs 'align'");
  }
  step.alignment_offset = parse_milliseconds(*offset, min_alignment_offset_ms, max_offset_ms);
}

}  // namespace

Step parse_step(const TomlValue& table) {
  ActionSyntax syntax = find_syntax(table.get("action"));
  syntax.keys.insert(syntax.keys.end(), {"at_s", "action", "align", "offset_ms"});
  table.check_keys(syntax.keys);

  Step step;
  step.time = parse_seconds(table.get("at_s"));
  step.action = syntax.parse(table);
  if (syntax.keys.front() == "nodes") {
    step.nodes = parse_selectors(table.get("nodes"));
  }
  parse_alignment(table, step);

  std::stringstream json_text;
  json_text << toml::json_formatter(table.get_node());
  step.keys = nlohmann::json::parse(json_text);
  step.location = table.get_location();
  for (const auto& [key, value] : *table.get_node().as_table()) {
    step.key_locations.emplace(key.str(), table.get(key.str()).get_location());
  }
  return step;
}

std::vector<std::uint32_t> parse_ids(const TomlValue& value) {
  std::vector<std::uint32_t> ids;
  for (const TomlValue& element : value.as_array()) {
    ids.push_back(element.as_integer<std::uint32_t>());
  }
  return ids;
}

double parse_telemetry_rate(const TomlValue& value) {
  return value.as_number(0, 1e7);
}

Duration parse_seconds(const TomlValue& value) {
  return Duration(std::llround(1e6 * value.as_number(0, max_duration_s)));
}

void action::SetSettings::reorder_priorities(std::vector<std::uint32_t>& zone_priorities,
                                             std::mt19937_64& random) const {
  if (priorities == Priorities::shuffle) {
    std::ranges::shuffle(zone_priorities, random);
  } else if (priorities == Priorities::reverse) {
    const auto [lowest, highest] = std::ranges::minmax(zone_priorities);
    for (std::uint32_t& priority : zone_priorities) {
      priority = lowest + highest - priority;
    }
  }
}

bool Step::has_selector(NodeSelector::Kind kind) const {
  const auto contains_kind = [kind](const NodeSelectors& selectors) {
    return std::ranges::count(selectors, kind, &NodeSelector::kind) > 0;
  };
  const auto* partition = std::get_if<action::Partition>(&action);
  return contains_kind(nodes) || (partition != nullptr && contains_kind(partition->from));
}

}  // namespace ras::sim
