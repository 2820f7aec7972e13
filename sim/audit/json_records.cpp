#include "sim/audit/json_records.hpp"

#include "base/errors.hpp"
#include "base/files.hpp"

namespace ras::sim {
namespace {

void handle_text(std::string_view text, const RecordHandler& handle,
                 const std::filesystem::path& path, std::size_t line) {
  try {
    handle(nlohmann::json::parse(text));
  } catch (const std::exception& error) {
    throw InputError("{}:{}: {}", path.string(), line, error.what());
  }
}

}  // namespace

void read_json_lines(const std::filesystem::path& path, const RecordHandler& handle) {
  const std::string content = read_file(path);
  std::string_view rest = content;
  for (std::size_t line = 1; !rest.empty(); ++line) {
    const std::string_view text = rest.substr(0, rest.find('\n'));
    rest.remove_prefix(std::min(rest.size(), text.size() + 1));
    if (!text.empty()) {
      handle_text(text, handle, path, line);
    }
  }
}

void read_json_file(const std::filesystem::path& path, const RecordHandler& handle) {
  handle_text(read_file(path), handle, path, 1);
}

std::uint32_t read_index(const nlohmann::json& value, std::string_view name, std::size_t count) {
  if (!value.is_number_integer() || value < 0 || value >= count) {
    throw InputError("{} is {}, but must be an integer below {}", name, value.dump(), count);
  }
  return value;
}

NodeId read_node(const nlohmann::json& name) {
  const std::optional<NodeId> node = parse_node_id(name.get<std::string>());
  if (!node) {
    throw InputError("{} is not a resolved node", name.dump());
  }
  return *node;
}

}  // namespace ras::sim
