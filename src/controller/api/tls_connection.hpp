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
  /// Header lines and query parameters together. Each takes about 100 bytes once it is parsed.
  static constexpr std::size_t max_field_count = 128;
  /// Well above a client's polling interval: a request that crosses the close fails.
  static constexpr std::chrono::seconds idle_timeout{60};

  TlsConnection(FileDescriptor descriptor, SSL_CTX& context);

  /// Returns false if the client closes the connection or stays idle.
  bool wait_for_request();
  /// Ends the header: the request may have this many more bytes.
  void set_body_size(std::size_t size);
  /// Whether the request has been read to its end, so that the next byte starts another.
  bool is_request_complete() const { return !is_in_header_ && remaining_size_ == 0; }
  /// Ends the output, and discards the input until the client closes or the request's time is over.
  /// Closing a socket that has unread input could destroy the response.
  void drain_input();
  /// From this call until mark_waiting, get_waiting_since is Duration::max().
  void mark_serving() { waiting_since_ = Duration::max(); }
  void mark_waiting() { waiting_since_ = read_monotonic_clock(); }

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
  /// Repeats an OpenSSL call until it succeeds, and returns its result; -1 on an error, or once
  /// the waits for the client have used up timeout.
  int run_with_timeout(Duration& timeout, const auto& call_ssl);
  ssize_t read_decrypted(char* data, std::size_t size);
  /// Fills header_line_ with the next line that is not a Range field.
  bool read_header_line();

  FileDescriptor descriptor_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
  std::atomic<Duration> waiting_since_ = read_monotonic_clock();
  /// How much longer the client may take to send the request.
  Duration remaining_time_{};
  std::size_t remaining_size_ = 0;
  bool is_in_header_ = true;
  std::string header_line_;
  std::size_t header_line_offset_ = 0;
  std::size_t field_count_ = 0;
  bool has_failed_ = false;
};

}  // namespace ras::api
