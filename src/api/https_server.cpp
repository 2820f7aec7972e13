#include "api/https_server.hpp"

#include <csignal>
#include <future>

#include "api/request.hpp"
#include "common/file_descriptor.hpp"

namespace ras::api {
namespace {

/// These also bound how long the destructor waits for an idle or stalled client.
constexpr time_t idle_timeout_s = 2;
constexpr time_t transfer_timeout_s = 3;
constexpr std::size_t max_requests_per_connection = 1000;

/// A stream occupies its thread for hours, so a fixed pool would starve the other requests.
class ThreadPerConnection : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> serve_connection) override {
    for (remove_finished(); connections_.size() >= HttpsServer::max_connection_count;
         remove_finished()) {
      connections_.front().wait_for(10ms);
    }
    try {
      connections_.push_back(std::async(std::launch::async, serve_connection));
    } catch (const std::system_error&) {
      // No thread is available. Only the task can close its socket.
      serve_connection();
    }
  }

  /// The destructor of each future joins its thread.
  void shutdown() override { connections_.clear(); }

 private:
  void remove_finished() {
    std::erase_if(connections_, [](const std::future<void>& connection) {
      return connection.wait_for(0s) == std::future_status::ready;
    });
  }

  std::vector<std::future<void>> connections_;
};

/// Runs before the body is read.
httplib::Server::HandlerResponse prepare_request(const httplib::Request& received,
                                                 httplib::Response& response) {
  // The library offers no setting for these, and its Request object is not const.
  auto& request = const_cast<httplib::Request&>(received);
  // It would compress with Brotli at its slowest level, and return parts of documents.
  request.headers.erase("Accept-Encoding");
  request.ranges.clear();
  // It limits the size of neither a chunked nor a compressed body.
  if (request.has_header("Transfer-Encoding") || request.has_header("Content-Encoding")) {
    set_error(response, http_status::bad_request,
              "a request body must have a Content-Length and no encoding");
    return httplib::Server::HandlerResponse::Handled;
  }
  // It would wait for a body until the client closes the connection.
  if (!request.has_header("Content-Length")) {
    request.set_header("Content-Length", "0");
  }
  return httplib::Server::HandlerResponse::Unhandled;
}

void describe_library_error(const httplib::Request& /*request*/, httplib::Response& response) {
  if (response.body.empty()) {
    set_error(response, response.status,
              response.status == http_status::content_too_large
                  ? fmt::format("the request body exceeds {} bytes", HttpsServer::max_body_size)
                  : "the HTTP request is malformed");
  }
}

}  // namespace

void set_error(httplib::Response& response, int status, std::string_view message) {
  response.status = status;
  response.set_content(serialize_json({{"error", message}}), json_content_type);
}

HttpsServer::HttpsServer(const ApiConfig& config, const httplib::Headers& headers,
                         const Handler& handle_request)
    : SSLServer(config.certificate_path.c_str(), config.private_key_path.c_str()) {
  if (!SSLServer::is_valid()) {
    throw InputError("{} and {} are not a certificate and its private key",
                     config.certificate_path.string(), config.private_key_path.string());
  }
  // OpenSSL writes without MSG_NOSIGNAL, so a closed connection would end the process.
  std::signal(SIGPIPE, SIG_IGN);
  SSL_CTX_set_min_proto_version(ssl_context(), TLS1_2_VERSION);
  new_task_queue = [] { return new ThreadPerConnection; };
  set_tcp_nodelay(true);
  // The default, SO_REUSEPORT, would let a second controller share the port unnoticed.
  set_socket_options([](socket_t socket) {
    const int enable = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enable, sizeof enable);
  });
  set_keep_alive_timeout(idle_timeout_s);
  set_keep_alive_max_count(max_requests_per_connection);
  set_read_timeout(transfer_timeout_s);
  set_write_timeout(transfer_timeout_s);
  set_payload_max_length(max_body_size);
  set_default_headers(headers);
  set_pre_routing_handler(prepare_request);
  set_error_handler(Handler(describe_library_error));
  // std::regex recurses once for each character, so the pattern bounds the length.
  const std::string any_path = "/.{0,200}";
  Get(any_path, handle_request);
  Post(any_path, handle_request);
  Put(any_path, handle_request);
  Patch(any_path, handle_request);
  Delete(any_path, handle_request);

  const ApiEndpoint& endpoint = config.endpoints.at(config.controller_index);
  const std::string description = "listen on " + endpoint.get_url();
  check_system_call(bind_to_port(endpoint.host, endpoint.port) ? 0 : -1, description);
  // The library's backlog of 5 overflows when the consoles reconnect together.
  check_system_call(::listen(svr_sock_, SOMAXCONN), description);
  listener_ = std::thread([this] { listen_after_bind(); });
  // stop has no effect before this.
  while (!is_running()) {
    std::this_thread::sleep_for(100us);
  }
}

HttpsServer::~HttpsServer() {
  stop();
  listener_.join();
}

}  // namespace ras::api
