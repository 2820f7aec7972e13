#include "sim/runner/stream_recorder.hpp"

#include "base/background_worker.hpp"
#include "base/scheduling.hpp"
#include "base/time_units.hpp"

namespace ras::sim {
namespace {

constexpr Duration reconnect_interval = 20ms;
constexpr std::size_t max_queued_batch_count = 100'000;

}  // namespace

StreamRecorder::StreamRecorder(const std::vector<ApiClientOptions>& controllers,
                               const std::filesystem::path& directory, TaskQueue& tasks)
    : tasks_(tasks),
      reports_(directory, "reports.jsonl"),
      acknowledgements_(directory, "acknowledgements.jsonl") {
  for (std::uint32_t controller = 0; controller < controllers.size(); ++controller) {
    if (!controllers[controller].url.empty()) {
      threads_.emplace_back(std::bind_front(&StreamRecorder::follow_stream, this),
                            controllers[controller], controller);
    }
  }
}

void StreamRecorder::follow_stream(const std::stop_token& stop, const ApiClientOptions& options,
                                   std::uint32_t controller) {
  // Parsing and writing one batch must not delay the receipt of the next.
  BackgroundWorker writer(max_queued_batch_count);
  request_realtime_priority(report_stream_priority);
  ApiClient client(options);
  const std::stop_callback interrupt_read(stop, [&] { client.stop(); });
  std::string last_event_id;
  bool is_connected = false;
  const auto handle_event = [&](const StreamEvent& event) {
    const TimePoint now = read_wall_clock();
    connected_count_ += std::exchange(is_connected, true) ? 0 : 1;
    if (!writer.try_submit([=, this] { record_event(event, controller, now); })) {
      return false;
    }
    last_event_id = event.id.empty() ? last_event_id : event.id;
    return !stop.stop_requested();
  };
  while (!stop.stop_requested()) {
    try {
      client.read_stream(std::string(last_event_id), handle_event);
    } catch (const ApiConnectionError&) {  // NOLINT(bugprone-empty-catch): the controller is down.
    }
    connected_count_ -= std::exchange(is_connected, false) ? 1 : 0;
    std::this_thread::sleep_for(reconnect_interval);
  }
}

void StreamRecorder::record_event(const StreamEvent& event, std::uint32_t controller,
                                  TimePoint received_at) {
  if (event.type != "report" && event.type != "acknowledgement") {
    return;
  }
  try {
    nlohmann::json items = nlohmann::json::parse(event.data);
    const std::lock_guard lock(mutex_);
    RecordFile& file = event.type == "report" ? reports_ : acknowledgements_;
    for (nlohmann::json& item : items) {
      item["time_us"] = to_microseconds(received_at);
      item["controller"] = controller;
      file.add_record(item);
    }
    file.flush_records();
  } catch (const std::exception&) {
    tasks_.post_exception();
  }
}

}  // namespace ras::sim
