#include "config/node_file.hpp"

#include <algorithm>
#include <charconv>

#include "config/scheme_file.hpp"

namespace ras {
namespace {

constexpr int node_file_format = 1;

FeederConfig parse_feeder(const TomlValue& table) {
  table.check_keys(
      {"id", "underfrequency_hz", "underfrequency_delay_ms", "allows_slow_frequency_scan"});
  FeederConfig feeder{table.get("id").as_integer<FeederId>(), {}};
  if (table.find("underfrequency_hz") || table.find("underfrequency_delay_ms")) {
    feeder.underfrequency = UnderfrequencyStage{
        static_cast<float>(table.get("underfrequency_hz").as_number(40, 60)),
        std::chrono::milliseconds(table.get("underfrequency_delay_ms").as_integer(0, 60'000))};
  }
  if (const auto waiver = table.find("allows_slow_frequency_scan")) {
    feeder.allows_slow_frequency_scan = waiver->as_bool();
  }
  return feeder;
}

std::string format_feeder(const FeederConfig& feeder) {
  std::string text = fmt::format("\n[[feeder]]\nid = {}\n", feeder.feeder);
  if (const auto& stage = feeder.underfrequency) {
    text += fmt::format("underfrequency_hz = {}\nunderfrequency_delay_ms = {}\n",
                        stage->frequency_hz, stage->delay / 1ms);
  }
  if (feeder.allows_slow_frequency_scan) {
    text += "allows_slow_frequency_scan = true\n";
  }
  return text;
}

UnitConfig parse_unit(const TomlValue& table) {
  table.check_keys({"generator", "response_ms"});
  return {UnitId{table.get("generator").as_integer<std::uint32_t>()},
          std::chrono::milliseconds(table.get("response_ms").as_integer(0, 1000))};
}

void parse_role_keys(const TomlValue& root, NodeFile& file) {
  switch (file.node.role) {
    case Role::controller:
      // dispatched_pickup has no effect. The previous release's test bed wrote it.
      root.check_keys(
          {"format", "node", "listen", "data_directory", "api_endpoints", "dispatched_pickup"});
      for (const TomlValue& endpoint : root.get("api_endpoints").as_array()) {
        file.api_endpoints.push_back(parse_api_endpoint(endpoint));
      }
      break;
    case Role::detector:
      root.check_keys({"format", "node", "listen", "data_directory", "equipment_digest"});
      break;
    case Role::substation:
      root.check_keys({"format", "node", "listen", "data_directory", "equipment_digest", "zone",
                       "feeder", "unit"});
      file.zone = root.get("zone").as_integer<ZoneId>();
      for (const TomlValue& table : root.find_array("feeder")) {
        const FeederConfig feeder = parse_feeder(table);
        if (std::ranges::count(file.feeders, feeder.feeder, &FeederConfig::feeder) > 0) {
          table.throw_error(fmt::format("{} appears twice", feeder.feeder));
        }
        file.feeders.push_back(feeder);
      }
      for (const TomlValue& table : root.find_array("unit")) {
        const UnitConfig unit = parse_unit(table);
        if (std::ranges::count(file.units, unit.unit, &UnitConfig::unit) > 0) {
          table.throw_error(fmt::format("repeats generator {}", unit.unit));
        }
        file.units.push_back(unit);
      }
      break;
  }
}

}  // namespace

ApiEndpoint parse_api_endpoint(const TomlValue& value) {
  const std::string& text = value.as_string();
  ApiEndpoint endpoint{text.substr(0, text.find(':')), 0};
  const char* const end = text.data() + text.size();
  const char* const port = text.data() + std::min(endpoint.host.size() + 1, text.size());
  const bool is_host_valid =
      !endpoint.host.empty() && std::ranges::all_of(endpoint.host, [](unsigned char character) {
        return std::isalnum(character) != 0 || character == '.' || character == '-';
      });
  if (!is_host_valid || std::from_chars(port, end, endpoint.port).ptr != end ||
      endpoint.port == 0) {
    value.throw_error(fmt::format("has '{}', not HOST:PORT", text));
  }
  return endpoint;
}

NodeFile load_node_file(const std::filesystem::path& path) {
  const TomlFile toml(path);
  toml.check_format(node_file_format);
  const TomlValue root = toml.get_root();
  NodeFile file{parse_node(root.get("node"))};
  parse_role_keys(root, file);
  file.listen = parse_plane_endpoints(root.get("listen"));
  file.data_directory = root.get("data_directory").as_path();
  if (const auto digest = root.find("equipment_digest")) {
    file.equipment_digest = digest->as_integer<std::uint32_t>();
  }
  return file;
}

std::string format_node_file(const NodeFile& file) {
  std::string text =
      fmt::format("format = {}\nnode = \"{}\"\nlisten = {}\ndata_directory = {}\n",
                  node_file_format, to_string(file.node), format_plane_endpoints(file.listen),
                  quote_toml(file.data_directory.string()));
  if (file.equipment_digest != 0) {
    text += fmt::format("equipment_digest = {}\n", file.equipment_digest);
  }
  if (file.node.role == Role::controller) {
    text += "api_endpoints = [\n";
    for (const ApiEndpoint& endpoint : file.api_endpoints) {
      text += fmt::format("  \"{}:{}\",\n", endpoint.host, endpoint.port);
    }
    text += "]\n";
  } else if (file.node.role == Role::substation) {
    text += fmt::format("zone = {}\n", file.zone);
    for (const FeederConfig& feeder : file.feeders) {
      text += format_feeder(feeder);
    }
    for (const UnitConfig& unit : file.units) {
      text += fmt::format("\n[[unit]]\ngenerator = {}\nresponse_ms = {}\n", unit.unit,
                          unit.response_time / 1ms);
    }
  }
  return text;
}

}  // namespace ras
