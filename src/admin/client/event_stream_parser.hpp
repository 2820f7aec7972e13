#pragma once

#include <string_view>
#include <vector>

#include "admin/client/api_client.hpp"

namespace ras {

/// Splits a text/event-stream with LF line ends into events, wherever the reads divide it.
class EventStreamParser {
 public:
  /// Returns the events that this text completes.
  std::vector<StreamEvent> parse(std::string_view text);

 private:
  void parse_line(std::string_view line, std::vector<StreamEvent>& events);

  std::string partial_line_;
  StreamEvent event_;
};

}  // namespace ras
