#include "admin/client/event_stream_parser.hpp"

namespace ras {

std::vector<StreamEvent> EventStreamParser::parse(std::string_view text) {
  std::vector<StreamEvent> events;
  for (auto end = text.find('\n'); end != std::string_view::npos; end = text.find('\n')) {
    partial_line_ += text.substr(0, end);
    parse_line(partial_line_, events);
    partial_line_.clear();
    text.remove_prefix(end + 1);
  }
  partial_line_ += text;
  return events;
}

void EventStreamParser::parse_line(std::string_view line, std::vector<StreamEvent>& events) {
  if (line.empty()) {
    if (!event_.data.empty()) {
      events.push_back(std::move(event_));
    }
    event_ = {};
  } else if (line.starts_with("id: ")) {
    event_.id = line.substr(4);
  } else if (line.starts_with("event: ")) {
    event_.type = line.substr(7);
  } else if (line.starts_with("data: ")) {
    event_.data = line.substr(6);
  }
}

}  // namespace ras
