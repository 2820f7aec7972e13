#include "sim/equipment/equipment_config.hpp"

#include "admin/provisioning/deployment_directory.hpp"
#include "base/codec.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
#include "config/file_names.hpp"
#include "net/goose/station_lan_file.hpp"

namespace ras::sim {

void save_equipment_config(const std::filesystem::path& path, const EquipmentConfig& config) {
  write_file_durably(path, encode(config));
}

EquipmentConfig load_equipment_config(const std::filesystem::path& path) {
  auto config = decode<EquipmentConfig>(as_byte_view(read_file(path)));
  if (!config) {
    throw InputError("{}: not an equipment configuration", path.string());
  }
  timing::configure(config->timing);
  return std::move(*config);
}

StationLanConfig load_equipment_side(const EquipmentConfig& config, NodeId node) {
  const auto path = get_node_directory(config.deployment_directory, node) / file_names::station_lan;
  StationLanConfig station_lan = load_station_lan_config(path);
  auto* link = std::get_if<UdpLink>(&station_lan.link);
  if (link == nullptr) {
    throw InputError("{}: simulated equipment requires a [udp] link", path.string());
  }
  std::swap(link->listen, link->destination);
  if (station_lan.publications.empty()) {
    link->listen = {.address = link->destination.address};
  }
  return station_lan;
}

}  // namespace ras::sim
