#pragma once

#include <unistd.h>

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "base/time.hpp"

namespace ras {

/// A log of JSON lines, each {"node": ..., "event": ..., "monotonic_us": ..., fields...}. Any
/// thread may write. The time is that of the call, since a line can be emitted and read much later.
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
  /// monotonic is the time at which the alarm changed.
  void write_alarm(std::string_view alarm, bool is_active, std::string_view detail = {},
                   Duration monotonic = read_monotonic_clock());

 private:
  struct Output;

  void submit_line(std::string_view event, nlohmann::json fields, Duration monotonic);

  std::unique_ptr<Output> output_;
};

}  // namespace ras
