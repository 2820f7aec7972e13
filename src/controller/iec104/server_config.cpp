#include "controller/iec104/server_config.hpp"

#include "controller/iec104/asdu.hpp"
#include "controller/iec104/link_config.hpp"
#include "net/transport/toml_endpoints.hpp"

namespace ras::iec104 {
namespace {

constexpr int file_format = 1;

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
