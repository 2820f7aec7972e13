#include "controller/iec104/server_config.hpp"

#include "controller/iec104/asdu.hpp"
#include "net/transport/toml_endpoints.hpp"

namespace ras::iec104 {
namespace {

constexpr int file_format = 1;
/// A full window must fit in the socket's send buffer.
constexpr std::uint32_t max_window = 127;
constexpr std::int64_t max_confirmation_timeout_s = 255;
constexpr std::int64_t max_idle_timeout_s = 48 * 3600;

LinkParameters read_link_parameters(const TomlValue& root) {
  LinkParameters link;
  const auto read_window = [&](std::string_view key, std::uint32_t& window) {
    if (const auto value = root.find(key)) {
      window = value->as_integer<std::uint32_t>(1, max_window);
    }
  };
  const auto read_timeout = [&](std::string_view key, std::int64_t max_s, Duration& timeout) {
    if (const auto value = root.find(key)) {
      timeout = std::chrono::seconds(value->as_integer<std::int64_t>(1, max_s));
    }
  };
  read_window("k", link.send_window);
  read_window("w", link.receive_window);
  read_timeout("t1_s", max_confirmation_timeout_s, link.confirmation_timeout);
  read_timeout("t2_s", max_confirmation_timeout_s, link.acknowledgement_delay);
  read_timeout("t3_s", max_idle_timeout_s, link.idle_timeout);
  if (link.acknowledgement_delay >= link.confirmation_timeout) {
    root.throw_error(fmt::format("has t2_s = {}, which must be below t1_s = {}",
                                 link.acknowledgement_delay / 1s, link.confirmation_timeout / 1s));
  }
  return link;
}

}  // namespace

ServerConfig load_server_config(const std::filesystem::path& path) {
  const TomlFile file(path);
  file.check_format(file_format);
  const TomlValue root = file.get_root();
  root.check_keys(
      {"format", "listen", "common_address", "masters", "k", "w", "t1_s", "t2_s", "t3_s"});
  ServerConfig config{
      .listen = read_endpoint(root.get("listen")),
      .common_address =
          root.get("common_address").as_integer<std::uint16_t>(1, broadcast_address - 1),
      .link = read_link_parameters(root)};
  for (const TomlValue& master : root.get("masters").as_array()) {
    const std::size_t group = config.master_groups.size();
    for (const TomlValue& address : master.is_array() ? master.as_array() : std::vector{master}) {
      config.master_groups.emplace(read_address(address), group);
    }
  }
  if (config.master_groups.empty()) {
    root.get("masters").throw_error("must list at least one address");
  }
  return config;
}

}  // namespace ras::iec104
