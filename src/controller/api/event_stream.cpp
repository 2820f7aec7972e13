#include "controller/api/event_stream.hpp"

#include <charconv>

#include "controller/api/api_parameters.hpp"
#include "controller/api/json_values.hpp"

namespace ras::api {
namespace {

struct FormattedEvent {
  std::string_view type;
  std::string data;
};

/// Every stream formats every batch, of up to thousands of targets, so this builds no document.
/// No member needs escaping.
template <typename Item>
std::string format_batch(const std::vector<Item>& items, const auto& append_members) {
  std::string data = "[";
  std::string prefix;
  for (std::size_t index = 0; index < items.size(); ++index) {
    if (index == 0 || items[index].event != items[index - 1].event) {
      prefix = fmt::format(R"({{"event_id":"{}","feeder":)", to_string(items[index].event));
    }
    data.append(index == 0 ? "" : ",").append(prefix);
    append_members(items[index], data);
  }
  return data + "]";
}

/// Appends the value of the member feeder, and for a unit the member unit.
void append_actuator(ActuatorId actuator, std::string& data) {
  data.append(actuator.is_unit() ? R"(null,"unit":)" : "").append(std::to_string(actuator.index));
}

FormattedEvent format_content(const GridModel& /*grid*/, const ReportBatch& batch) {
  return {"report", format_batch(batch.reports, [](const TargetReport& report, std::string& data) {
            append_actuator(report.actuator, data);
            data.append(R"(,"status":")")
                .append(get_status_name(report.event, report.status))
                .append("\"}");
          })};
}

FormattedEvent format_content(const GridModel& /*grid*/, const AcknowledgementBatch& batch) {
  return {"acknowledgement",
          format_batch(batch.items, [](const AcknowledgedItem& item, std::string& data) {
            if (item.actuator) {
              append_actuator(*item.actuator, data);
            }
            data.append(item.actuator ? "}" : "null}");
          })};
}

FormattedEvent format_content(const GridModel& grid, const AlarmBatch& batch) {
  Json alarms = Json::array();
  std::ranges::transform(batch.alarms, std::back_inserter(alarms),
                         std::bind_front(convert_alarm, std::cref(grid)));
  return {"alarm", serialize_json(alarms)};
}

FormattedEvent format_content(const GridModel& /*grid*/, const EventHeard& heard) {
  return {"event", serialize_json(convert_event_record(heard.event))};
}

FormattedEvent format_content(const GridModel& /*grid*/, const VersionCommitted& version) {
  return {"version", serialize_json(convert_version(version))};
}

FormattedEvent format_content(const GridModel& /*grid*/, const FeedGap& /*gap*/) {
  return {"reset", R"({"reason":"gap"})"};
}

std::optional<std::uint64_t> find_resume_sequence(const Feed& feed, std::string_view event_id) {
  const std::string prefix = fmt::format("{}-", feed.get_stream_id());
  if (!event_id.starts_with(prefix)) {
    return std::nullopt;
  }
  std::uint64_t sequence = 0;
  const auto [end, error] =
      std::from_chars(event_id.begin() + prefix.size(), event_id.end(), sequence);
  const bool is_valid =
      error == std::errc{} && end == event_id.end() && sequence <= feed.get_last_sequence();
  return is_valid ? std::optional(sequence) : std::nullopt;
}

}  // namespace

EventStream::EventStream(const Context& context, const std::string& last_event_id)
    : context_(context), feed_(context.service.get_feed()), sequence_(feed_.get_last_sequence()) {
  if (const auto sequence = find_resume_sequence(feed_, last_event_id)) {
    sequence_ = *sequence;
  } else if (!last_event_id.empty()) {
    is_reset_due_ = true;
    sequence_ = feed_.find_sequence_before(ApiParameters::replay_duration);
  }
}

void EventStream::append_event(std::string_view type, std::string_view data,
                               std::string& text) const {
  text += fmt::format("id: {}-{}\nevent: {}\ndata: ", feed_.get_stream_id(), sequence_, type);
  text.append(data).append("\n\n");
}

std::string EventStream::read_text(Duration timeout) {
  std::string text;
  if (std::exchange(is_reset_due_, false)) {
    append_event("reset", R"({"reason":"other_stream"})", text);
  }
  const Duration until_status = next_status_time_ - read_monotonic_clock();
  const FeedPage page = feed_.read_after(sequence_, std::clamp(until_status, Duration{}, timeout));
  if (page.has_gap && !page.items.empty()) {
    sequence_ = page.items.front()->sequence - 1;
    append_event("reset", R"({"reason":"gap"})", text);
  }
  const ModelPointer model = context_.service.get_view()->history->models.back();
  for (const auto& item : page.items) {
    sequence_ = item->sequence;
    const FormattedEvent event = std::visit(
        [&](const auto& content) { return format_content(*model->grid, content); }, item->content);
    append_event(event.type, event.data, text);
  }
  if (const Duration now = read_monotonic_clock(); now >= next_status_time_) {
    next_status_time_ = now + ApiParameters::status_period;
    append_event("status",
                 serialize_json(make_status_document(context_, *context_.service.get_view())),
                 text);
  }
  return text;
}

}  // namespace ras::api
