#include "controller/api/https_server.hpp"

#include <sys/resource.h>

#include <csignal>
#include <future>

#include "base/file_descriptor.hpp"
#include "base/scheduling.hpp"
#include "controller/api/request.hpp"

namespace ras::api {
namespace {

/// The connection that this thread serves. The library does not pass it to handlers.
thread_local TlsConnection* current_connection = nullptr;

/// A stream occupies its thread for hours, so a fixed pool would starve the other requests.
class ThreadPerConnection : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> serve_connection) override {
    remove_finished();
    // Further connections wait in the listen backlog.
    while (connections_.size() >= HttpsServer::max_thread_count) {
      std::this_thread::sleep_for(1ms);
      remove_finished();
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

void raise_descriptor_limit() {
  rlimit limit{};
  check_system_call(getrlimit(RLIMIT_NOFILE, &limit), "get RLIMIT_NOFILE");
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void describe_library_error(const httplib::Request& /*request*/, httplib::Response& response) {
  if (response.body.empty()) {
    set_error(response, response.status,
              response.status == http_status::content_too_large
                  ? fmt::format("the request body exceeds {} bytes", HttpsServer::max_body_size)
                  : "the HTTP request is malformed");
  }
}

/// Whatever follows an incompletely read request would be taken for further requests.
void announce_close(const httplib::Request& /*request*/, httplib::Response& response) {
  if (!current_connection->is_request_complete()) {
    response.headers.erase("Keep-Alive");
    response.headers.erase("Connection");
    response.set_header("Connection", "close");
  }
}

/// Throws InputError unless the header says exactly where the request ends.
std::uint64_t get_body_size(const httplib::Request& request) {
  const std::size_t length_count = request.get_header_value_count("Content-Length");
  const bool takes_body =
      request.method == "POST" || request.method == "PUT" || request.method == "PATCH";
  // The library limits the size of neither a chunked nor a compressed body.
  if (request.has_header("Transfer-Encoding") || request.has_header("Content-Encoding") ||
      length_count > 1 || (length_count == 0 && takes_body)) {
    throw InputError("a request body must have a Content-Length and no encoding");
  }
  return length_count == 0 ? 0
                           : parse_integer(request.get_header_value("Content-Length"),
                                           "Content-Length", 0, UINT64_MAX);
}

}  // namespace

void set_error(httplib::Response& response, int status, std::string_view message) {
  response.status = status;
  response.set_content(serialize_json({{"error", message}}), json_content_type);
}

HttpsServer::HttpsServer(const ApiConfig& config, const httplib::Headers& headers,
                         Handler check_large_request, const Handler& handle_request)
    : tls_identity_(config),
      check_large_request_(std::move(check_large_request)),
      quota_(std::max<unsigned>(1, count_usable_cores() / 8)) {
  // OpenSSL writes without MSG_NOSIGNAL, so a closed connection would end the process.
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  new_task_queue = [] { return new ThreadPerConnection; };
  set_tcp_nodelay(true);
  set_keep_alive_timeout(TlsConnection::idle_timeout.count());
  // The default, SO_REUSEPORT, would let a second controller share the port unnoticed.
  set_socket_options([](socket_t socket) {
    const int enable = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enable, sizeof enable);
  });
  set_payload_max_length(max_body_size);
  set_default_headers(headers);
  set_pre_routing_handler(std::bind_front(&HttpsServer::prepare_request, this));
  set_post_routing_handler(announce_close);
  set_error_handler(Handler(describe_library_error));
  // std::regex recurses once for each character, so the pattern bounds the length.
  const std::string any_path = "/.{0,200}";
  const Handler serve_request = [handle_request](const httplib::Request& request,
                                                 httplib::Response& response) {
    current_connection->mark_serving();
    handle_request(request, response);
    // A client that does not read its response keeps no other client out.
    if (!response.content_provider_) {
      current_connection->mark_waiting();
    }
  };
  Get(any_path, serve_request);
  Post(any_path, serve_request);
  Put(any_path, serve_request);
  Patch(any_path, serve_request);
  Delete(any_path, serve_request);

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
  {
    const std::scoped_lock lock(connections_mutex_);
    std::ranges::for_each(connections_, &TlsConnection::shut_down);
  }
  listener_.join();
}

bool HttpsServer::process_and_close_socket(socket_t descriptor) {
  TlsConnection connection(FileDescriptor(descriptor), *tls_identity_.get_context());
  if (!register_connection(connection)) {
    return false;
  }
  current_connection = &connection;
  for (bool is_open = true; is_open;) {
    quota_.acquire_core();
    bool is_last_request = false;
    is_open = connection.wait_for_request() &&
              process_request(connection, false, is_last_request, nullptr) && !is_last_request;
    if (!connection.is_request_complete()) {
      connection.drain_input();
      is_open = false;
    }
    // A thread that has left the quota, for a stream, serves nothing more.
    is_open &= CpuQuota::release_core() != nullptr;
  }
  const std::scoped_lock lock(connections_mutex_);
  connections_.erase(std::exchange(current_connection, nullptr));
  return true;
}

bool HttpsServer::register_connection(TlsConnection& connection) {
  const std::scoped_lock lock(connections_mutex_);
  if (connections_.size() >= max_connection_count) {
    const auto oldest =
        std::ranges::min_element(connections_, {}, &TlsConnection::get_waiting_since);
    if ((*oldest)->get_waiting_since() == Duration::max()) {
      return false;
    }
    connections_.extract(oldest).value()->shut_down();
  }
  return svr_sock_ != INVALID_SOCKET && connections_.insert(&connection).second;
}

httplib::Server::HandlerResponse HttpsServer::prepare_request(const httplib::Request& received,
                                                              httplib::Response& response) {
  // The library offers no setting for these, and its Request object is not const.
  auto& request = const_cast<httplib::Request&>(received);
  // It would compress with Brotli at its slowest level.
  request.headers.erase("Accept-Encoding");
  // It would parse a form, and a multipart one with std::regex.
  if (!request.get_header_value("Content-Type").starts_with(json_content_type)) {
    request.headers.erase("Content-Type");
  }
  try {
    const std::uint64_t body_size = get_body_size(request);
    current_connection->set_body_size(body_size);
    // It would wait for a body until the client closes the connection.
    if (!request.has_header("Content-Length")) {
      request.set_header("Content-Length", "0");
    }
    if (body_size > max_unchecked_body_size) {
      check_large_request_(request, response);
    }
  } catch (const InputError& error) {
    set_error(response, http_status::bad_request, error.what());
  }
  return response.body.empty() ? HandlerResponse::Unhandled : HandlerResponse::Handled;
}

}  // namespace ras::api
