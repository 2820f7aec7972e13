#pragma once

#include <unistd.h>

#include <atomic>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "base/background_worker.hpp"

namespace ras {

/// A log of JSON lines, each {"node": ..., "event": ..., fields...}. Any thread may write.
///
/// A background thread emits each line with one write() of at most PIPE_BUF bytes, so processes
/// can share a pipe and a stalled reader blocks no caller. When the queue is full the line is
/// dropped, and the next line reports the number in "dropped_line_count". A line that is too long
/// has its fields replaced by "truncated": true.
class Log {
 public:
  explicit Log(std::string node_name, int descriptor = STDOUT_FILENO);

  void write(std::string_view event);
  /// fields is a JSON object.
  void write(std::string_view event, nlohmann::json fields);
  void write_alarm(std::string_view alarm, bool is_active, std::string_view detail = {});

 private:
  void emit_line(const std::string& event, nlohmann::json fields);

  std::string node_name_;
  int descriptor_;
  std::atomic<std::uint64_t> dropped_line_count_ = 0;
  BackgroundWorker worker_;
};

}  // namespace ras
