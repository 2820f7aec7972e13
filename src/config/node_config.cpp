#include "config/node_config.hpp"

#include "config/file_names.hpp"
#include "config/key_files.hpp"
#include "config/node_file.hpp"
#include "config/scheme_file.hpp"
#include "goose/station_lan_file.hpp"

namespace ras {
namespace {

void check_consistency(const NodeConfig& config, const std::filesystem::path& path) {
  const NodeId node = config.node;
  if ((node.role == Role::controller && node.index >= config.layout.controller_count) ||
      (node.role == Role::detector && node.index >= config.layout.detector_count)) {
    throw InputError("{}: node {} is not in {}", path.string(), to_string(node),
                     file_names::scheme);
  }
  for (const FeederConfig& feeder : config.feeders) {
    if (feeder.feeder >= config.layout.feeder_count) {
      throw InputError("{}: feeder id {} is not below feeder_count {} of {}", path.string(),
                       feeder.feeder, config.layout.feeder_count, file_names::scheme);
    }
  }
}

}  // namespace

NodeConfig load_node_config(const std::filesystem::path& path) {
  const std::filesystem::path directory = path.parent_path();
  NodeFile file = load_node_file(path);
  SchemeFile scheme = load_scheme_file(directory / file_names::scheme);

  NodeConfig config;
  config.node = file.node;
  config.layout = std::move(scheme.layout);
  config.wan = std::move(scheme.wan);
  config.wan.listen = file.listen;
  config.keys = load_key_ring(directory, file.node);
  config.data_directory = file.data_directory;
  config.default_table_path = directory / file_names::default_table;
  if (file.node.role != Role::controller) {
    config.station_lan = load_station_lan_config(directory / file_names::station_lan);
  }
  config.zone = file.zone;
  config.feeders = std::move(file.feeders);
  check_consistency(config, path);
  return config;
}

}  // namespace ras
