#include "admin/provisioning/deployment_directory.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cstring>

#include "admin/provisioning/file_writer.hpp"
#include "base/toml_file/toml_file.hpp"

namespace ras {
namespace {

constexpr int file_format = 1;
constexpr const char* file_name = "deployment.toml";

}  // namespace

std::filesystem::path get_node_directory(const std::filesystem::path& deployment, NodeId node) {
  std::string name = to_string(node);
  std::ranges::replace(name, ':', '-');
  return deployment / "nodes" / name;
}

std::filesystem::path get_authority_directory(const std::filesystem::path& deployment) {
  return deployment / "authority";
}

FileDescriptor lock_deployment(const std::filesystem::path& deployment) {
  const std::string path = get_authority_directory(deployment) / file_name;
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0) {
    throw InputError("{}: cannot read: {}", path, std::strerror(errno));
  }
  check_system_call(::flock(file.get(), LOCK_EX), "lock " + path);
  return file;
}

std::vector<NodeId> NodeCounts::list_nodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [role, count] :
       {std::pair(Role::controller, controllers), std::pair(Role::detector, detectors),
        std::pair(Role::substation, substations)}) {
    for (std::uint32_t index = 0; index < count; ++index) {
      nodes.push_back({role, index});
    }
  }
  return nodes;
}

NodeCounts load_node_counts(const std::filesystem::path& deployment) {
  const TomlFile file(get_authority_directory(deployment) / file_name);
  file.check_format(file_format);
  const TomlValue root =
      file.get_root().check_keys({"format", "controllers", "detectors", "substations"});
  return {root.get("controllers").as_integer<std::uint16_t>(),
          root.get("detectors").as_integer<std::uint16_t>(),
          root.get("substations").as_integer<std::uint16_t>()};
}

void save_node_counts(const std::filesystem::path& deployment, const NodeCounts& counts) {
  FileWriter::write(
      get_authority_directory(deployment) / file_name,
      fmt::format("format = {}\ncontrollers = {}\ndetectors = {}\nsubstations = {}\n", file_format,
                  counts.controllers, counts.detectors, counts.substations));
}

}  // namespace ras
