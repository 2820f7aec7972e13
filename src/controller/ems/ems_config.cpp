#include "controller/ems/ems_config.hpp"

#include "controller/iec104/asdu.hpp"
#include "controller/iec104/link_config.hpp"
#include "net/transport/toml_endpoints.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras::ems {
namespace {

constexpr int file_format = 1;
constexpr std::size_t max_server_count = 2;
constexpr std::int64_t max_period_s = 86'400;
constexpr std::array<std::string_view, 3> time_tag_zone_names = {"utc", "local", "ignored"};

}  // namespace

Config load_config(const std::filesystem::path& path) {
  const TomlFile file(path);
  file.check_format(file_format);
  const TomlValue root = file.get_root().check_keys(
      {"format", "servers", "common_address", "point_map", "encoding", "time_tags",
       "stale_timeout_s", "interrogation_period_s", "k", "w", "t1_s", "t2_s"});
  Config config{.link = iec104::read_link_parameters(root),
                .max_delay = timing::scale_to_telemetry(Config{}.max_delay),
                .stale_timeout = timing::scale_to_telemetry(Config{}.stale_timeout)};
  for (const TomlValue& server : root.get("servers").as_array()) {
    if (std::ranges::count(config.servers, read_endpoint(server)) > 0) {
      server.throw_error("is listed twice");
    }
    config.servers.push_back(read_endpoint(server));
  }
  if (config.servers.empty() || config.servers.size() > max_server_count) {
    root.get("servers").throw_error("must list one or two servers");
  }
  if (const auto value = root.find("time_tags")) {
    const auto* const name = std::ranges::find(time_tag_zone_names, fold_name(value->as_string()));
    if (name == time_tag_zone_names.end()) {
      value->throw_error(R"(must be "utc", "local" or "ignored")");
    }
    config.time_tag_zone = static_cast<TimeTagZone>(name - time_tag_zone_names.begin());
  }
  for (const auto& [key, period] : {std::pair("stale_timeout_s", &config.stale_timeout),
                                    {"interrogation_period_s", &config.interrogation_period}}) {
    if (const auto value = root.find(key)) {
      *period = std::chrono::seconds(value->as_integer<std::int64_t>(2, max_period_s));
    }
  }
  const auto encoding = root.find("encoding");
  config.points = load_ems_point_map(
      path.parent_path() / root.get("point_map").as_string(),
      encoding ? encoding->as_string() : "UTF-8",
      root.get("common_address").as_integer<std::uint16_t>(1, iec104::broadcast_address - 1));
  return config;
}

}  // namespace ras::ems
