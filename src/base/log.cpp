#include "base/log.hpp"

#include <climits>
#include <nlohmann/json.hpp>

namespace ras {
namespace {

constexpr std::size_t max_queued_lines = 4096;

std::string format_line(const nlohmann::json& fields) {
  return fields.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
}

}  // namespace

Log::Log(std::string node_name, int descriptor)
    : node_name_(std::move(node_name)), descriptor_(descriptor), worker_(max_queued_lines) {}

void Log::write(std::string_view event) {
  write(event, nlohmann::json::object());
}

void Log::write(std::string_view event, nlohmann::json fields) {
  if (!worker_.try_submit([this, name = std::string(event), fields = std::move(fields)]() mutable {
        emit_line(name, std::move(fields));
      })) {
    ++dropped_line_count_;
  }
}

void Log::write_alarm(std::string_view alarm, bool is_active, std::string_view detail) {
  constexpr std::size_t max_detail_size = 600;
  nlohmann::json fields = {{"alarm", alarm}, {"active", is_active}};
  if (!detail.empty()) {
    // JSON escapes take up to 6 bytes a character, so the alarm itself is never truncated.
    fields["detail"] = detail.substr(0, max_detail_size);
  }
  write("alarm", std::move(fields));
}

void Log::emit_line(const std::string& event, nlohmann::json fields) {
  nlohmann::json header = {{"node", node_name_}, {"event", event}};
  const std::uint64_t dropped_count = dropped_line_count_.exchange(0);
  if (dropped_count > 0) {
    header["dropped_line_count"] = dropped_count;
  }
  fields.update(header);
  std::string line = format_line(fields);
  if (line.size() > PIPE_BUF) {
    header["truncated"] = true;
    line = format_line(header);
  }
  if (::write(descriptor_, line.data(), line.size()) < 0) {
    dropped_line_count_ += dropped_count + 1;
  }
}

}  // namespace ras
