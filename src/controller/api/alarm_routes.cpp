#include "controller/alarms/alarm_severity.hpp"
#include "controller/api/embedded_files.hpp"
#include "controller/api/json_values.hpp"
#include "controller/api/routes.hpp"
#include "grid/element_names.hpp"

namespace ras::api {
namespace {

constexpr std::size_t max_listed_element_count = 200;

/// The alarm's section of docs/alarms.md; empty if there is none.
std::string_view find_runbook(std::string_view alarm_name) {
  const auto files = get_embedded_files();
  std::string_view text = std::ranges::find(files, "/alarms.md", &EmbeddedFile::path)->content;
  const std::string heading = fmt::format("\n### {}\n\n", alarm_name);
  const std::size_t start = text.find(heading);
  text.remove_prefix(start == std::string_view::npos ? text.size() : start + heading.size());
  return text.substr(0, text.find("\n#"));
}

}  // namespace

Json convert_alarm(const GridModel& grid, const Alarm& alarm) {
  Json elements = Json::array();
  for (const ElementId element :
       std::span(alarm.elements).first(std::min(alarm.elements.size(), max_listed_element_count))) {
    elements.push_back({{"kind", element_kind_names.at(static_cast<std::size_t>(element.kind))},
                        {"id", element.index},
                        {"name", get_element_name(grid, element)}});
  }
  return {
      {"key", alarm.get_key()},
      {"name", alarm.name},
      {"severity", alarm_severity_names.at(static_cast<std::size_t>(get_alarm_severity(alarm)))},
      {"subject", alarm.subject},
      {"detail", alarm.detail},
      {"elements", std::move(elements)},
      {"element_count", alarm.elements.size()},
      {"runbook", find_runbook(alarm.name)},
      {"is_active", alarm.is_active},
      {"is_intermittent", alarm.is_intermittent},
      {"raised_at_us", to_microseconds(alarm.raised_at)},
      {"acknowledgement",
       alarm.acknowledgement ? convert_attribution(*alarm.acknowledgement) : Json()}};
}

Reply get_alarms(Context& context, const Request& request) {
  std::vector<Alarm> alarms = *request.view->alarms;
  std::ranges::stable_sort(alarms, {}, [](const Alarm& alarm) {
    return std::pair(get_alarm_severity(alarm), !alarm.name.ends_with("_lost"));
  });
  Json items = Json::array();
  for (const Alarm& alarm : alarms) {
    items.push_back(convert_alarm(context.grid, alarm));
  }
  return Json{{"items", std::move(items)}};
}

Reply acknowledge_alarm(Context& context, const Request& request) {
  request.check_members({"key", "raised_at_us", "comment"});
  const std::string key = request.get_text_member("key");
  const auto alarm = std::ranges::find(*request.view->alarms, key, &Alarm::get_key);
  std::string rejection;
  if (request.has_member("raised_at_us") && alarm != request.view->alarms->end() &&
      std::cmp_not_equal(request.get_integer_member("raised_at_us"),
                         to_microseconds(alarm->raised_at))) {
    rejection =
        fmt::format("alarm {} has been raised again since raised_at_us: {}", key, alarm->detail);
  }
  execute_command(context, request, AcknowledgeAlarm{key}, rejection);
  return Json{{"key", key}};
}

}  // namespace ras::api
