#include "rasctl/connection.hpp"

#include <sstream>

#include "accounts/secrets.hpp"
#include "common/errors.hpp"
#include "common/files.hpp"
#include "config/client_profile.hpp"
#include "grid/grid_file.hpp"

namespace ras::rasctl {
namespace {

constexpr std::size_t max_page_size = 1000;

ClientProfile resolve_profile(const GlobalOptions& options) {
  ClientProfile profile =
      options.profile.empty() ? ClientProfile{} : load_client_profile(options.profile);
  if (!options.urls.empty()) {
    profile.urls = options.urls;
  }
  if (!options.ca_file.empty()) {
    profile.ca_file = options.ca_file;
  }
  // A token is never an argument: other users can read those.
  if (!options.token_file.empty()) {
    std::istringstream(read_file(options.token_file)) >> (profile.token = "");
  } else if (const char* const token = std::getenv("RASCTL_TOKEN")) {
    profile.token = token;
  }
  if (profile.urls.empty() || profile.ca_file.empty()) {
    throw InputError("give --profile or RASCTL_PROFILE, or both --url and --ca-file");
  }
  if (!std::filesystem::is_regular_file(profile.ca_file)) {
    throw InputError("{}: the CA file does not exist", profile.ca_file.string());
  }
  if (options.controller) {
    if (*options.controller >= profile.urls.size()) {
      throw InputError("--controller is {}, but there are {} URLs", *options.controller,
                       profile.urls.size());
    }
    profile.urls = {profile.urls[*options.controller]};
  }
  return profile;
}

}  // namespace

Connection::Connection(const GlobalOptions& options) {
  const ClientProfile profile = resolve_profile(options);
  for (const std::string& url : profile.urls) {
    clients_.emplace_back(ApiClientOptions{url, profile.ca_file, profile.token});
  }
}

void Connection::throw_response_error(const ApiResponse& response) {
  ExitStatus status = ExitStatus::invalid_input;
  if (response.status == http_status::unauthorized || response.status == http_status::forbidden) {
    status = ExitStatus::unauthorized;
  } else if (response.status == http_status::unavailable) {
    status = ExitStatus::unavailable;
  } else if (response.status == http_status::conflict ||
             response.status == http_status::internal_error) {
    status = ExitStatus::failure;
  }
  throw CommandError(status, response.get_error_message());
}

ApiResponse Connection::send_with_failover(const std::string& method, const std::string& path,
                                           const std::string& body) {
  const HttpHeaders headers{{"Idempotency-Key", generate_secret(16)}};
  std::string message = "no controller could answer";
  bool may_commit = false;
  for (std::size_t attempt = 0; attempt < clients_.size(); ++attempt) {
    try {
      ApiResponse response =
          clients_[preferred_client_].send_request(method, "/api/v1" + path, body, headers);
      if (response.status != http_status::unavailable) {
        return response;
      }
      message += "\n  " + response.get_error_message();
      may_commit = true;
    } catch (const ApiConnectionError& error) {
      message += fmt::format("\n  {}", error.what());
      may_commit |= error.is_request_sent();
    }
    preferred_client_ = (preferred_client_ + 1) % clients_.size();
  }
  if (may_commit && method != "GET") {
    message += "\nThe command may still take effect: check `rasctl actions` before repeating it.";
  }
  throw CommandError(ExitStatus::unavailable, message);
}

std::string Connection::fetch_text(const std::string& path) {
  ApiResponse response = send_with_failover("GET", path, {});
  if (!response.is_success()) {
    throw_response_error(response);
  }
  return std::move(response.body);
}

Json Connection::fetch_status() {
  Json status = fetch_json("/status");
  for (std::size_t count = 1; count < clients_.size() && status.at("is_caught_up") == false;
       ++count) {
    preferred_client_ = (preferred_client_ + 1) % clients_.size();
    status = fetch_json("/status");
  }
  return status;
}

std::optional<Json> Connection::find_json(const std::string& path) {
  const ApiResponse response = send_with_failover("GET", path, {});
  if (!response.is_success() && response.status != http_status::not_found) {
    throw_response_error(response);
  }
  return response.is_success() ? std::optional(response.parse_json()) : std::nullopt;
}

Json Connection::fetch_items(const std::string& path, std::size_t count) {
  const char separator = path.find('?') == std::string::npos ? '?' : '&';
  Json items = Json::array();
  std::string cursor;
  while (items.size() < count) {
    const Json page = fetch_json(fmt::format(
        "{}{}limit={}{}", path, separator, std::min(count - items.size(), max_page_size), cursor));
    items.insert(items.end(), page.at("items").begin(), page.at("items").end());
    if (page.at("next_cursor").is_null()) {
      break;
    }
    cursor = "&cursor=" + page.at("next_cursor").get<std::string>();
  }
  return items;
}

Json Connection::send_json(const std::string& method, const std::string& path, const Json& body) {
  const ApiResponse response =
      send_with_failover(method, path, body.dump(-1, ' ', false, Json::error_handler_t::replace));
  if (!response.is_success()) {
    throw_response_error(response);
  }
  return response.parse_json();
}

const GridModel& Connection::get_grid() {
  if (!grid_) {
    grid_ = parse_grid(fetch_text("/grid/model"), "the controller's grid model");
  }
  return *grid_;
}

}  // namespace ras::rasctl
