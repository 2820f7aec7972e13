#include "admin/rasctl/connection.hpp"

#include <sstream>

#include "admin/accounts/secrets.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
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

bool is_write(std::string_view method, std::string_view path) {
  return method != "GET" && !path.ends_with("/preview");
}

/// A command that has failed in the field was still committed.
bool is_committed(const ApiResponse& response) {
  return response.is_success() || response.status == http_status::bad_gateway;
}

/// Only the log's decision, a commit or 409, also holds for an earlier copy of a write.
bool is_outcome_known(const ApiResponse& response, bool has_earlier_copy) {
  return is_committed(response) || response.status == http_status::conflict ||
         (!has_earlier_copy && response.status < http_status::internal_error);
}

}  // namespace

Connection::Connection(const GlobalOptions& options) : allows_stale_(!options.is_json) {
  const ClientProfile profile = resolve_profile(options);
  for (const std::string& url : profile.urls) {
    // The next controller replays only the last 10 s of a stream, so a hung one is left early.
    clients_.emplace_back(ApiClientOptions{
        .url = url, .ca_file = profile.ca_file, .token = profile.token, .stream_timeout = 3s});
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
  std::optional<std::pair<std::size_t, ApiResponse>> first_stale;
  for (std::size_t attempt = 0; attempt < clients_.size(); ++attempt) {
    try {
      ApiResponse response =
          clients_[preferred_client_].send_request(method, "/api/v1" + path, body, headers);
      if (response.status == http_status::unavailable ||
          (is_write(method, path) && !is_outcome_known(response, may_commit))) {
        message += "\n  " + response.get_error_message();
        may_commit = true;
      } else if (!response.is_stale || is_stale_) {
        return response;
      } else if (!first_stale) {
        first_stale.emplace(preferred_client_, std::move(response));
      }
    } catch (const ApiConnectionError& error) {
      message += fmt::format("\n  {}", error.what());
      may_commit |= error.is_request_sent();
    }
    skip_client();
  }
  if (first_stale) {
    // The status says so itself, and is polled while the controllers start.
    if (path != "/status" && !std::exchange(has_warned_, true)) {
      fmt::print(stderr, "warning: STALE DATA: no controller in reach has a quorum\n");
    }
    preferred_client_ = first_stale->first;
    return std::move(first_stale->second);
  }
  if (may_commit && is_write(method, path)) {
    message +=
        "\nThe outcome is unknown. The command may still take effect: check `rasctl actions` "
        "before repeating it.";
  }
  throw CommandError(ExitStatus::unavailable, message);
}

ApiResponse Connection::send_read(const std::string& path) {
  const std::string stale_path =
      path + (path.find('?') == std::string::npos ? '?' : '&') + "allow_stale=true";
  try {
    return send_with_failover("GET", is_stale_ ? stale_path : path, {});
  } catch (const CommandError&) {
    if (!allows_stale_ || is_stale_) {
      throw;
    }
  }
  ApiResponse response = send_with_failover("GET", stale_path, {});
  is_stale_ = response.is_stale;
  return response;
}

std::string Connection::fetch_text(const std::string& path) {
  ApiResponse response = send_read(path);
  if (!response.is_success()) {
    throw_response_error(response);
  }
  return std::move(response.body);
}

ApiClient& Connection::choose_client() {
  fetch_text("/status");
  return clients_[preferred_client_];
}

std::optional<Json> Connection::find_json(const std::string& path) {
  const ApiResponse response = send_read(path);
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
  if (!is_committed(response)) {
    throw_response_error(response);
  }
  committed_count_ += is_write(method, path) ? 1 : 0;
  return response.parse_json();
}

std::vector<Json> Connection::fetch_from_every_controller(const std::string& path) {
  std::vector<Json> documents;
  for (ApiClient& client : clients_) {
    try {
      const ApiResponse response = client.get("/api/v1" + path);
      documents.push_back(response.is_success() ? response.parse_json() : Json());
    } catch (const ApiConnectionError&) {
      documents.emplace_back();
    }
  }
  return documents;
}

const GridModel& Connection::get_grid() {
  if (!grid_) {
    grid_ = parse_grid(fetch_text("/grid/model"), "the controller's grid model");
  }
  return *grid_;
}

}  // namespace ras::rasctl
