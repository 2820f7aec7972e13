#include "base/log.hpp"

#include <climits>
#include <future>
#include <nlohmann/json.hpp>

#include "base/background_worker.hpp"

namespace ras {
namespace {

constexpr std::size_t max_queued_lines = 4096;
constexpr std::chrono::seconds flush_timeout{1};

std::string format_line(const nlohmann::json& fields) {
  return fields.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
}

}  // namespace

struct Log::Output {
  Output(std::string name, int output_descriptor)
      : node_name(std::move(name)), descriptor(output_descriptor) {}

  void emit_line(const std::string& event, nlohmann::json fields, Duration monotonic);

  std::string node_name;
  int descriptor;
  std::atomic<std::uint64_t> dropped_line_count = 0;
  BackgroundWorker worker{max_queued_lines};
};

Log::Log(std::string node_name, int descriptor)
    : output_(std::make_unique<Output>(std::move(node_name), descriptor)) {}

Log::~Log() {
  // The worker may be blocked in write() for good, so another thread joins it.
  std::packaged_task<void()> flush([output = std::move(output_)]() mutable { output.reset(); });
  const std::future<void> completion = flush.get_future();
  std::thread thread(std::move(flush));
  if (completion.wait_for(flush_timeout) == std::future_status::ready) {
    thread.join();
  } else {
    thread.detach();
  }
}

void Log::write(std::string_view event) {
  write(event, nlohmann::json::object());
}

void Log::write(std::string_view event, nlohmann::json fields) {
  submit_line(event, std::move(fields), read_monotonic_clock());
}

void Log::submit_line(std::string_view event, nlohmann::json fields, Duration monotonic) {
  if (!output_->worker.try_submit(
          [output = output_.get(), name = std::string(event), fields = std::move(fields),
           monotonic]() mutable { output->emit_line(name, std::move(fields), monotonic); })) {
    ++output_->dropped_line_count;
  }
}

void Log::write_alarm(std::string_view alarm, bool is_active, std::string_view detail,
                      Duration monotonic) {
  constexpr std::size_t max_detail_size = 600;
  nlohmann::json fields = {{"alarm", alarm}, {"active", is_active}};
  if (!detail.empty()) {
    // JSON escapes take up to 6 bytes a character, so the alarm itself is never truncated.
    fields["detail"] = detail.substr(0, max_detail_size);
  }
  submit_line("alarm", std::move(fields), monotonic);
}

void Log::Output::emit_line(const std::string& event, nlohmann::json fields, Duration monotonic) {
  nlohmann::json header = {
      {"node", node_name}, {"event", event}, {"monotonic_us", monotonic.count()}};
  const std::uint64_t dropped_count = dropped_line_count.exchange(0);
  if (dropped_count > 0) {
    header["dropped_line_count"] = dropped_count;
  }
  fields.update(header);
  std::string line = format_line(fields);
  if (line.size() > PIPE_BUF) {
    header["truncated"] = true;
    line = format_line(header);
  }
  if (::write(descriptor, line.data(), line.size()) < 0) {
    dropped_line_count += dropped_count + 1;
  }
}

}  // namespace ras
