#include "config/controller_config.hpp"

#include "config/file_names.hpp"
#include "config/node_file.hpp"

namespace ras {

std::string ApiEndpoint::get_url() const {
  return fmt::format("https://{}:{}", host, port);
}

ControllerConfig load_controller_config(const std::filesystem::path& path) {
  const std::filesystem::path directory = path.parent_path();
  NodeConfig node = load_node_config(path);
  if (node.node.role != Role::controller) {
    throw InputError("{}: node is {}, not a controller", path.string(), to_string(node.node));
  }
  const NodeFile file = load_node_file(path);
  ApiConfig api{node.node.index, file.api_endpoints, directory / file_names::certificate,
                directory / file_names::private_key, directory / file_names::users};
  if (api.endpoints.size() != node.layout.controller_count) {
    throw InputError("{}: api_endpoints has {} elements, but controller_count is {}", path.string(),
                     api.endpoints.size(), node.layout.controller_count);
  }
  return {std::move(node), directory / file_names::grid, directory / file_names::initial_settings,
          std::move(api)};
}

}  // namespace ras
