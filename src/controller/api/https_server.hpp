#pragma once

// cpp-httplib, set up to run inside a protection controller; journal/operator-api.md gives the
// reason for each departure from its defaults.

#include <httplib.h>

#include <thread>

#include "config/controller_config.hpp"
#include "controller/api/cpu_quota.hpp"
#include "controller/api/tls_connection.hpp"
#include "controller/api/tls_identity.hpp"

namespace ras::api {

/// Serves each connection on a thread of its own, from construction to destruction.
class HttpsServer : private httplib::Server {
 public:
  /// One more closes the connection that has waited longest for a complete request.
  static constexpr std::size_t max_connection_count = 2048;
  /// The thread of a closed connection ends only after it has had a core of the quota.
  static constexpr std::size_t max_thread_count = max_connection_count + 256;
  static constexpr std::size_t max_body_size = 32 << 20;
  /// A larger body is stored only if check_large_request accepts the request's header.
  static constexpr std::size_t max_unchecked_body_size = 8 << 10;

  /// Passes every request to handle_request, and adds the headers to every response.
  /// check_large_request refuses a request by setting the response's body. Throws
  /// InputError if the certificate cannot be loaded, and std::system_error if the port is taken.
  HttpsServer(const ApiConfig& config, const httplib::Headers& headers, Handler check_large_request,
              const Handler& handle_request);
  ~HttpsServer() override;

 private:
  bool process_and_close_socket(socket_t descriptor) override;
  /// Returns false if the limit is reached and every connection is being served.
  bool register_connection(TlsConnection& connection);
  /// Runs before the body is read.
  HandlerResponse prepare_request(const httplib::Request& received, httplib::Response& response);

  TlsIdentity tls_identity_;
  Handler check_large_request_;
  /// For handshakes and headers. A handler moves its thread to another quota for any longer work.
  CpuQuota quota_;
  std::mutex connections_mutex_;
  std::set<TlsConnection*> connections_;
  std::thread listener_;
};

/// Sets the status, and the body {"error": message}.
void set_error(httplib::Response& response, int status, std::string_view message);

}  // namespace ras::api
