#pragma once

#include <unistd.h>

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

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
  /// Waits up to a second for the queued lines.
  ~Log();

  void write(std::string_view event);
  /// fields is a JSON object.
  void write(std::string_view event, nlohmann::json fields);
  void write_alarm(std::string_view alarm, bool is_active, std::string_view detail = {});

 private:
  struct Output;

  std::unique_ptr<Output> output_;
};

}  // namespace ras
