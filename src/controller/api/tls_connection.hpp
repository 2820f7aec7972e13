#pragma once

#include <httplib.h>

#include <atomic>

#include "base/file_descriptor.hpp"
#include "base/time.hpp"

namespace ras::api {

/// One accepted socket. It bounds the size of a request's header and the time that a whole request
/// may take, which the HTTP library does not.
class TlsConnection final : public httplib::Stream {
 public:
  static constexpr std::size_t max_header_size = 32 << 10;

  TlsConnection(FileDescriptor descriptor, SSL_CTX& context);

  /// Returns false if the client closes the connection or stays idle.
  bool wait_for_request();
  /// Ends the header: the request may have this many more bytes.
  void set_body_size(std::size_t size) { remaining_size_ = size; }
  void discard_body();
  /// From this call until the next wait_for_request, get_waiting_since is Duration::max().
  void mark_serving() { waiting_since_ = Duration::max(); }

  // Any thread may call these two.
  Duration get_waiting_since() const { return waiting_since_; }
  void shut_down();

  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  ssize_t read(char* data, std::size_t size) override;
  ssize_t write(const char* data, std::size_t size) override;
  void get_remote_ip_and_port(std::string& address, int& port) const override;
  /// No handler uses the local endpoint.
  void get_local_ip_and_port(std::string& /*address*/, int& /*port*/) const override {}
  socket_t socket() const override { return descriptor_.get(); }

 private:
  /// Repeats an OpenSSL call until it succeeds, and returns its result; -1 on an error or at the
  /// deadline.
  int run_until(Duration deadline, const auto& call_ssl);

  FileDescriptor descriptor_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
  std::atomic<Duration> waiting_since_ = read_monotonic_clock();
  Duration request_deadline_{};
  std::size_t remaining_size_ = 0;
  bool has_failed_ = false;
};

}  // namespace ras::api
