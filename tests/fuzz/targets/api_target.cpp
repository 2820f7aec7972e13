// Feeds one request to the API's routes, behind the HTTP library, and on into a controller.

#include <sstream>

#include "controller/api/event_stream.hpp"
#include "controller/api/http_request.hpp"
#include "grid/grid_file.hpp"
#include "tests/fuzz/targets/controller_driver.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"

namespace ras::fuzz {
namespace {

constexpr std::string_view headers = "Bearer token\na=b; __Host-ras_session=c\nkey\n1-1\n";

/// The input is the method, the path and the query, then four header values, then the body.
httplib::Request parse_request(ByteView input) {
  std::istringstream text{std::string(input.begin(), input.end())};
  httplib::Request http;
  std::string line;
  std::getline(text >> http.method >> http.path, line);
  httplib::detail::parse_query_text(line.substr(line.empty() ? 0 : 1), http.params);
  for (const char* name : {"Authorization", "Cookie", "Idempotency-Key", "Last-Event-ID"}) {
    std::getline(text, line);
    http.headers.emplace(name, line);
  }
  http.headers.emplace("Content-Type", api::json_content_type);
  http.body.assign(std::istreambuf_iterator<char>(text), {});
  return http;
}

void call_route(const httplib::Request& http) {
  api::get_credentials(http);
  const api::RouteMatch match = api::match_route(http.method, http.path);
  api::Request request{"user", match.parameter, api::get_query(http, match.route.query_names),
                       api::get_body(http), http.get_header_value("Idempotency-Key")};
  ControllerDriver driver;
  for (const auto& [sender, message] : driver.make_event_messages()) {
    driver.deliver_message(sender, message);
  }
  driver.advance_time(200ms);
  request.view = driver.get_view();
  api::Context context{driver, request.view->history->models.back(), {{"host", 443}}};
  match.route.handle(context, request);
  api::EventStream(context, http.get_header_value("Last-Event-ID")).read_text({});
  if (!api::is_read(http)) {
    driver.finish_run();
  }
}

bool run_api(ByteView input) {
  try {
    call_route(parse_request(input));
    return true;
  } catch (const api::HttpError& error) {
    // A conflict is the controller's answer to a valid request.
    return error.get_status() == http_status::conflict;
  }
}

std::vector<Bytes> make_api_seeds() {
  std::vector<std::pair<std::string, std::string_view>> requests = {
      {"GET /tables/0", ""},
      {"GET /zones version=0", ""},
      {"GET /entry contingencies=0,1&version=1", ""},
      {"GET /settings/history/0", ""},
      {"GET /events/0-1", ""},
      {"GET /events/0-1/sequence.csv", ""},
      {"GET /trips limit=1&feeder=0&cursor=99999999-1", ""},
      {"PATCH /settings", R"({"expected_revision": 0, "changes": {"gains": {"1": 1.2}}})"},
      // Mutation seldom reaches the limits of a number.
      {"PATCH /settings",
       R"({"expected_revision": 0, "changes": {"gain_scale": 3, "branch_margin_percent": 20, "zone_priorities": [4294967295, 0]}})"},
      {"POST /settings/preview", R"({"changes": {"modes": {"0": "test"}}})"},
      {"POST /settings/rollback", R"({"expected_revision": 0, "target_revision": 0})"},
      {"POST /functional-tests", R"({"contingency": 1, "comment": "text"})"},
      {"POST /manual-sheds", R"({"load_mw": 1.5, "zone": 1})"},
      {"POST /restorations", R"({"zone": 0})"},
      {"POST /upgrade/hold", R"({"comment": "text"})"},
      {"POST /upgrade/finish", R"({"ignore_silent_nodes": true})"},
      {"POST /recovery-overrides", R"({"controller": 0, "comment": "text"})"}};
  const std::string settings_change =
      api::Json{{"expected_revision", 0},
                {"changes", convert_settings_to_json(make_default_settings(get_sample_grid()))}}
          .dump();
  requests.emplace_back("PATCH /settings", settings_change);
  GridModel changed = get_sample_grid();
  changed.feeders.front().name = "Added";
  const std::string model_change =
      api::Json{{"expected_revision", 0}, {"grid", convert_grid_to_json(changed)}}.dump();
  requests.emplace_back("PUT /model", model_change);
  for (const api::Route& route : api::get_routes()) {
    if (route.method == "GET" && route.path.find('{') == std::string_view::npos &&
        route.path != "/entry") {
      requests.emplace_back(fmt::format("GET {}", route.path), "");
    }
  }
  std::vector<Bytes> seeds;
  for (const auto& [line, body] : requests) {
    const std::string text = fmt::format("{}\n{}{}", line, headers, body);
    seeds.emplace_back(text.begin(), text.end());
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> list_api_targets() {
  return {{"api", run_api, make_api_seeds}};
}

}  // namespace ras::fuzz
