// The files that users write, and those that provisioning writes for a node.

#include <fstream>
#include <nlohmann/json.hpp>

#include "admin/accounts/users_file.hpp"
#include "admin/provisioning/inventory.hpp"
#include "admin/registers/register.hpp"
#include "base/files.hpp"
#include "config/client_profile.hpp"
#include "config/file_names.hpp"
#include "config/key_files.hpp"
#include "config/node_file.hpp"
#include "config/scheme_file.hpp"
#include "controller/iec104/server_config.hpp"
#include "grid/grid_file.hpp"
#include "grid/import/case_import.hpp"
#include "grid/import/psse/psse_record.hpp"
#include "grid/import/psse/raw_case.hpp"
#include "grid/measurement_points.hpp"
#include "net/goose/standard_mapping.hpp"
#include "net/goose/station_lan_file.hpp"
#include "scheme/protocol/digest.hpp"
#include "sim/scenario/scenario.hpp"
#include "tests/fuzz/targets/file_target.hpp"
#include "tests/fuzz/targets/sample_data.hpp"
#include "tests/support/raw_case_text.hpp"

namespace ras::fuzz {
namespace {

constexpr const char* matpower_text = R"(function mpc = sample
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 345 1 1.1 0.9; 2 2 10 0 0 0 1 1 0 345 1 1.1 0.9
  3 1 90 30 0 0 2 1 0 345 1 1.1 0.9;  % a comment
  4 1 1e2 35 0 0 2 1 0 138 1 1.1 0.9];
mpc.gen = [1 100 0 300 -300 1 100 1 250 10; 2 100 0 300 -300 1 100 1 300 10];
mpc.branch = [1 2 0 0.05 0 250 250 250 0 0 1; 2 3 0 0.09 0 250 250 250 0 0 1
  3 4 0 0.17 0 150 150 150 1.02 2 1; 4 1 0 0.06 0 300 300 300 0 0 1];
mpc.bus_name = {'A'; 'B'; 'C''s'; 'D'};
)";

constexpr const char* scenario_text = R"(duration_s = 30
seed = 2
grid = { substations = 40, zones = 4, feeders = 200, contingencies = 10 }
system = { controllers = 3, telemetry_per_s = 2000, telemetry_skew = 0.5 }
network = { delay_ms = [5, 80], jitter_ms = 1, loss_percent = 1, multicast = true }
expect = { min_events = 1 }
step = [
  { at_s = 1, action = "trip", select = "overlapping", count = 2, offsets_ms = [0, 50], align = "table_switch", offset_ms = -10 },
  { at_s = 2, action = "partition", nodes = ["zone:3", "targets:10%"], from = "leader", planes = ["A"] },
  { at_s = 3, action = "restart", nodes = "controller:2", disk = "empty" },
  { at_s = 4, action = "skew_clock", nodes = "detectors:A", offset_ms = 37000 },
  { at_s = 5, action = "set_settings", gain_scale = 1.3, zone_priorities = "reverse" },
  { at_s = 6, action = "jam_breakers", feeders = [1, 2] },
  { at_s = 7, action = "set_network", loss_burst_ms = 20 },
  { at_s = 8, action = "trip", contingencies = [1] },
]
)";

constexpr const char* iec104_text = R"(format = 1
listen = "127.0.0.1:2404"
common_address = 1
masters = ["127.0.0.1"]
k = 12
t1_s = 15
)";

FuzzTarget make_register_target(std::string_view name, const Register& kind) {
  const auto load = [&kind](const Path& path) {
    GridModel grid = get_sample_grid();
    Settings settings = make_default_settings(grid);
    const CsvTable table = CsvTable::load(path, "UTF-8", kind.columns);
    if (kind.replace_elements != nullptr) {
      kind.replace_elements(table, grid);
      validate_grid(grid);
      settings = make_default_settings(grid);
    }
    apply_register_settings(kind, table, kind.resolve_rows(table, grid), settings);
    validate_settings(grid, settings);
  };
  return make_file_target(name, load, [&kind] {
    return Texts{kind.export_csv(get_sample_grid(), make_default_settings(get_sample_grid()))};
  });
}

void load_settings(const Path& path) {
  const auto patch = nlohmann::json::parse(std::ifstream(path), nullptr, false);
  apply_settings_patch(get_sample_grid(), make_default_settings(get_sample_grid()), patch);
}

Texts make_node_texts() {
  const PlaneEndpoints listen = {Endpoint{1, 7400}, Endpoint{2, 7400}};
  NodeFile controller{.node = {}, .listen = listen, .data_directory = "data"};
  controller.api_endpoints = {{"host", 443}};
  NodeFile substation{.node = {Role::substation, 1}, .listen = listen, .data_directory = "data"};
  substation.feeders = {{3, UnderfrequencyStage{49, 100ms}}};
  return {format_node_file(controller), format_node_file(substation)};
}

Texts make_scheme_texts() {
  const PlaneEndpoints endpoints = {Endpoint{1, 7400}, Endpoint{2, 7400}};
  const WanConfig wan{
      .peers = {{{}, 1, endpoints}, {{Role::detector, 0}, 2, endpoints}},
      .groups = {{Destination::to_everyone(), endpoints}, {Destination::to_zone(1), endpoints}}};
  return {format_scheme_file({1, 2, 10, {0, 0}}, wan)};
}

Texts make_station_lan_texts() {
  const UdpLink udp{{0, 102}, {1, 102}, {make_address(239, 1, 1, 1)}, "eth1", Bytes(16, 1), 1};
  return {format_station_lan_config(
              make_substation_lan_config(0, list_substation_points(get_sample_grid())[0], udp)),
          format_station_lan_config(make_detector_lan_config(
              get_sample_grid(), 0, EthernetLink{.interface = "eth1", .vlan_id = 1}))};
}

Texts make_users_texts() {
  const std::string digest(64, 'a');
  return {format_users_file({digest, {{"name", UserRole::engineer, digest, digest}}})};
}

/// The input is the content of the file, without its checksum.
bool run_public_keys(ByteView input) {
  static const TemporaryDirectory directory;
  static const KeyRing keys = make_sample_keys({});
  static const std::uint8_t format_version = encode_public_keys(keys.epochs[0]).front();
  replace_file(directory.get_path() / file_names::secrets, format_secrets(keys, "controller:0"));
  replace_file(directory.get_path() / file_names::get_public_keys(keys.sending_epoch),
               as_text(add_checksum(format_version, input)));
  load_key_ring(directory.get_path(), {});
  return true;
}

std::vector<Bytes> make_public_keys_seeds() {
  const Bytes file = encode_public_keys(make_sample_keys({}).epochs[0]);
  const ByteView content = remove_checksum(file.front(), file).value();
  return {Bytes(content.begin(), content.end())};
}

}  // namespace

std::vector<FuzzTarget> list_file_targets() {
  return {make_file_target(
              "matpower",
              [](const Path& path) {
                import_case(path, {12, 3, 2, std::filesystem::file_size(path) % 2 == 0});
              },
              [] {
                return Texts{matpower_text, std::string(matpower_text) + "\n"};
              }),
          make_file_target(
              "raw",
              [](const Path& path) { parse_raw_case(read_psse_file(path, "UTF-8"), "case.raw"); },
              [] {
                return Texts{RawCaseText(33).format_text(), RawCaseText(35).format_text()};
              }),
          make_file_target("grid", load_grid, [] { return Texts{format_grid(get_sample_grid())}; }),
          make_file_target(
              "settings", load_settings,
              [] {
                return Texts{
                    convert_settings_to_json(make_default_settings(get_sample_grid())).dump(),
                    R"({"gains": {"1": 1.2}, "modes": {"0": "test"}})"};
              }),
          make_file_target(
              "scenario", [](const Path& path) { sim::load_scenario(path); },
              [] { return Texts{scenario_text}; }),
          make_file_target("node_file", load_node_file, make_node_texts),
          make_file_target("scheme_file", load_scheme_file, make_scheme_texts),
          make_file_target(
              "secrets_file", [](const Path& path) { load_secrets(path, "controller:0"); },
              [] { return Texts{format_secrets(make_sample_keys({}), "controller:0")}; }),
          {"public_keys", run_public_keys, make_public_keys_seeds},
          make_file_target("users_file", load_users_file, make_users_texts),
          make_file_target(
              "profile_file", load_client_profile,
              [] {
                return Texts{format_client_profile({{"https://host:443"}, "ca.pem", "token"})};
              }),
          make_file_target("station_lan_file", load_station_lan_config, make_station_lan_texts),
          make_file_target("iec104_file", iec104::load_server_config,
                           [] { return Texts{iec104_text}; }),
          make_file_target(
              "inventory",
              [](const Path& path) {
                GridModel grid = get_sample_grid();
                load_inventory(path, grid);
              },
              [] { return Texts{format_inventory_template(get_sample_grid())}; }),
          make_register_target("feeder_csv", get_feeder_register()),
          make_register_target("contingency_csv", get_contingency_register()),
          make_register_target("priority_csv", get_priority_register())};
}

}  // namespace ras::fuzz
