#pragma once

// cpp-httplib, set up to run inside a protection controller; journal/operator-api.md gives the
// reason for each departure from its defaults.

#include <httplib.h>

#include <thread>

#include "config/controller_config.hpp"

namespace ras::api {

/// Serves each connection on a thread of its own, from construction to destruction.
class HttpsServer : private httplib::SSLServer {
 public:
  /// Further connections wait in the listen queue.
  static constexpr std::size_t max_connection_count = 512;
  static constexpr std::size_t max_body_size = 1 << 20;

  /// Passes every request to handle_request, and adds the headers to every response. Throws
  /// InputError if the certificate cannot be loaded, and std::system_error if the port is taken.
  HttpsServer(const ApiConfig& config, const httplib::Headers& headers,
              const Handler& handle_request);
  ~HttpsServer() override;

 private:
  std::thread listener_;
};

/// Sets the status, and the body {"error": message}.
void set_error(httplib::Response& response, int status, std::string_view message);

}  // namespace ras::api
