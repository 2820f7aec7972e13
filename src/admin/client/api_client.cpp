#include "admin/client/api_client.hpp"

#include <httplib.h>

#include <csignal>

#include "admin/client/event_stream_parser.hpp"
#include "base/errors.hpp"

namespace ras {

struct ApiClient::State {
  explicit State(const ApiClientOptions& client_options)
      : options(client_options), client(client_options.url) {}

  [[noreturn]] void throw_connection_error(httplib::Error error) const {
    using httplib::Error;
    const bool is_request_sent = error != Error::Connection && error != Error::ConnectionTimeout &&
                                 error != Error::SSLConnection && error != Error::SSLLoadingCerts &&
                                 error != Error::SSLServerVerification;
    throw ApiConnectionError(
        fmt::format("request to {} failed: {} error", options.url, httplib::to_string(error)),
        is_request_sent);
  }

  /// httplib does not notice that the server has closed an idle TLS connection, and fails the next
  /// request on it. So a connection is reused only well within the server's idle timeout.
  void close_if_idle() {
    if (read_monotonic_clock() - last_response_time > 1s) {
      client.stop();
    }
  }

  ApiClientOptions options;
  httplib::Client client;
  Duration last_response_time{};
};

std::string ApiResponse::get_error_message() const {
  const auto document = nlohmann::json::parse(body, nullptr, false);
  if (document.contains("error") && document["error"].is_string()) {
    return document["error"];
  }
  return fmt::format("HTTP status {}", status);
}

ApiClient::ApiClient(const ApiClientOptions& options) {
  if (!options.url.starts_with("https://")) {
    throw InputError("controller URL '{}' must have the form https://HOST:PORT", options.url);
  }
  // OpenSSL writes without MSG_NOSIGNAL, so a closed connection would end the process.
  std::signal(SIGPIPE, SIG_IGN);
  state_ = std::make_unique<State>(options);
  httplib::Client& client = state_->client;
  client.set_ca_cert_path(options.ca_file.string());
  client.enable_server_certificate_verification(true);
  client.set_keep_alive(true);
  client.set_tcp_nodelay(true);
  client.set_url_encode(false);
  client.set_connection_timeout(options.connect_timeout);
  client.set_read_timeout(options.read_timeout);
  if (!options.token.empty()) {
    client.set_bearer_token_auth(options.token);
  }
}

ApiClient::ApiClient(ApiClient&&) noexcept = default;
ApiClient& ApiClient::operator=(ApiClient&&) noexcept = default;
ApiClient::~ApiClient() = default;

ApiResponse ApiClient::send_request(const std::string& method, const std::string& path,
                                    const std::string& json_body, const HttpHeaders& headers) {
  httplib::Request request;
  request.method = method;
  request.path = path;
  request.headers.insert(headers.begin(), headers.end());
  if (!json_body.empty()) {
    request.body = json_body;
    request.set_header("Content-Type", "application/json");
  }
  state_->close_if_idle();
  httplib::Result result = state_->client.send(request);
  state_->last_response_time = read_monotonic_clock();
  if (!result) {
    state_->throw_connection_error(result.error());
  }
  return {result->status, std::move(result->body), result->has_header("RAS-Stale")};
}

ApiResponse ApiClient::read_stream(const std::string& last_event_id,
                                   const std::function<bool(const StreamEvent&)>& handle_event) {
  httplib::Headers headers;
  if (!last_event_id.empty()) {
    headers.emplace("Last-Event-ID", last_event_id);
  }
  ApiResponse response;
  EventStreamParser parser;
  bool is_finished = false;
  const auto handle_header = [&](const httplib::Response& header) {
    response.status = header.status;
    return true;
  };
  const auto handle_content = [&](const char* data, std::size_t size) {
    if (!response.is_success()) {
      response.body.append(data, size);
      return true;
    }
    is_finished = !std::ranges::all_of(parser.parse({data, size}), std::cref(handle_event));
    return !is_finished;
  };
  state_->close_if_idle();
  state_->client.set_read_timeout(state_->options.stream_timeout);
  const httplib::Result result =
      state_->client.Get("/api/v1/stream", headers, handle_header, handle_content);
  state_->client.set_read_timeout(state_->options.read_timeout);
  if (!result && !is_finished) {
    state_->throw_connection_error(result.error());
  }
  return response;
}

void ApiClient::stop() {
  state_->client.stop();
}

}  // namespace ras
