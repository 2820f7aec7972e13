#pragma once

// The client of the operator API; docs/reference/api.md describes the routes.

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <string>

#include "admin/client/http_status.hpp"
#include "base/time.hpp"

namespace ras {

struct ApiClientOptions {
  /// "https://HOST:PORT".
  std::string url;
  /// The certificate authority that signed the controller's certificate.
  std::filesystem::path ca_file;
  /// Sent as a bearer token unless empty.
  std::string token;
  Duration connect_timeout = 2s;
  /// The longest silence within a response.
  Duration read_timeout = 15s;
  /// The same for a stream, which sends a status event each second.
  Duration stream_timeout = read_timeout;
};

/// No HTTP response arrived. A write may or may not have been committed.
class ApiConnectionError : public std::runtime_error {
 public:
  ApiConnectionError(const std::string& message, bool is_request_sent)
      : std::runtime_error(message), is_request_sent_(is_request_sent) {}

  /// False if the connection was never established, so that a retry cannot repeat a write.
  bool is_request_sent() const { return is_request_sent_; }

 private:
  bool is_request_sent_;
};

struct ApiResponse {
  int status = 0;
  std::string body;
  /// The controller has no quorum, and has answered from its own copy.
  bool is_stale = false;

  bool is_success() const { return status >= 200 && status < 300; }
  nlohmann::json parse_json() const { return nlohmann::json::parse(body); }
  /// The message of an error response.
  std::string get_error_message() const;
};

using HttpHeaders = std::map<std::string, std::string>;

/// One server-sent event.
struct StreamEvent {
  /// Pass the last one to read_stream to resume. Empty for events that are not replayed.
  std::string id;
  std::string type;
  /// JSON text.
  std::string data;
};

/// One persistent connection to one controller. Use it from one thread at a time, apart from stop.
/// Paths start with "/api/v1/". Every request throws ApiConnectionError if it gets no response.
class ApiClient {
 public:
  explicit ApiClient(const ApiClientOptions& options);
  ApiClient(ApiClient&&) noexcept;
  ApiClient& operator=(ApiClient&&) noexcept;
  ~ApiClient();

  ApiResponse send_request(const std::string& method, const std::string& path,
                           const std::string& json_body = {}, const HttpHeaders& headers = {});
  ApiResponse get(const std::string& path) { return send_request("GET", path); }
  ApiResponse post(const std::string& path, const nlohmann::json& body) {
    return send_request("POST", path, body.dump());
  }
  ApiResponse patch(const std::string& path, const nlohmann::json& body) {
    return send_request("PATCH", path, body.dump());
  }

  /// Passes the events of /api/v1/stream to handle_event until it returns false, or the server
  /// ends or refuses the stream. Without last_event_id the stream starts at the present.
  ApiResponse read_stream(const std::string& last_event_id,
                          const std::function<bool(const StreamEvent&)>& handle_event);

  /// Makes a request that is in progress on another thread throw ApiConnectionError.
  void stop();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ras
