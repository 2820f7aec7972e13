#include "sim/audit/json_records.hpp"

#include "common/errors.hpp"
#include "common/files.hpp"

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

}  // namespace ras::sim
