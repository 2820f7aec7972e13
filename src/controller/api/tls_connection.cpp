#include "controller/api/tls_connection.hpp"

#include <poll.h>

#include "controller/api/api_parameters.hpp"
#include "controller/api/cpu_quota.hpp"

namespace ras::api {
namespace {

/// One TLS record.
constexpr std::size_t max_transfer_size = 16 << 10;

/// Subtracts the wait for the client from timeout, and returns false if it expires. The wait for a
/// core of the quota is the server's delay, and is not subtracted.
bool wait_for_socket(int descriptor, short events, Duration& timeout) {
  const BlockingSection blocking;
  pollfd request{descriptor, events};
  const Duration start = read_monotonic_clock();
  const bool is_ready = poll(&request, 1, static_cast<int>(std::max(timeout, 0us) / 1ms)) != 0;
  timeout -= read_monotonic_clock() - start;
  return is_ready;
}

}  // namespace

TlsConnection::TlsConnection(FileDescriptor descriptor, SSL_CTX& context)
    : descriptor_(std::move(descriptor)), ssl_(SSL_new(&context), SSL_free) {
  has_failed_ = !ssl_ || fcntl(descriptor_.get(), F_SETFL, O_NONBLOCK) != 0 ||
                SSL_set_fd(ssl_.get(), descriptor_.get()) != 1;
  if (!has_failed_) {
    SSL_set_accept_state(ssl_.get());
  }
}

int TlsConnection::run_with_timeout(Duration& timeout, const auto& call_ssl) {
  while (!has_failed_) {
    const int result = call_ssl();
    if (result > 0) {
      return result;
    }
    const int error = SSL_get_error(ssl_.get(), result);
    has_failed_ = (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) ||
                  !wait_for_socket(descriptor_.get(),
                                   error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT, timeout);
  }
  return -1;
}

bool TlsConnection::wait_for_request() {
  mark_waiting();
  char first_byte = 0;
  Duration timeout = idle_timeout;
  run_with_timeout(timeout, [&] { return SSL_peek(ssl_.get(), &first_byte, 1); });
  remaining_time_ = ApiParameters::request_timeout;
  remaining_size_ = max_header_size;
  is_in_header_ = true;
  field_count_ = 0;
  return !has_failed_;
}

void TlsConnection::set_body_size(std::size_t size) {
  is_in_header_ = false;
  remaining_size_ = size;
}

void TlsConnection::drain_input() {
  constexpr std::size_t max_discarded_size = 1 << 20;
  if (has_failed_) {
    return;
  }
  SSL_shutdown(ssl_.get());
  ::shutdown(descriptor_.get(), SHUT_WR);
  const Duration deadline = read_monotonic_clock() + ApiParameters::request_timeout;
  while (wait_for_socket(descriptor_.get(), POLLIN, remaining_time_) &&
         read_monotonic_clock() < deadline &&
         ::recv(descriptor_.get(), nullptr, max_discarded_size, MSG_TRUNC) > 0) {
  }
}

void TlsConnection::shut_down() {
  mark_serving();
  ::shutdown(descriptor_.get(), SHUT_RDWR);
}

bool TlsConnection::read_header_line() {
  // The library parses this field with std::regex, which recurses once for each character.
  constexpr std::string_view range_prefix = "Range:";
  header_line_offset_ = 0;
  do {
    header_line_.clear();
    for (char byte = 0; byte != '\n'; header_line_ += byte) {
      if (read_decrypted(&byte, 1) != 1) {
        header_line_.clear();
        return false;
      }
    }
  } while (::strncasecmp(header_line_.c_str(), range_prefix.data(), range_prefix.size()) == 0);
  const bool is_request_line = field_count_ == 0;
  field_count_ += 1 + (is_request_line ? std::ranges::count(header_line_, '&') : 0);
  if (field_count_ > max_field_count) {
    has_failed_ = true;
    header_line_.clear();
  }
  return !has_failed_;
}

ssize_t TlsConnection::read(char* data, std::size_t size) {
  if (!is_in_header_) {
    return read_decrypted(data, size);
  }
  if (header_line_offset_ == header_line_.size() && !read_header_line()) {
    return -1;
  }
  const std::size_t count = header_line_.copy(data, size, header_line_offset_);
  header_line_offset_ += count;
  return static_cast<ssize_t>(count);
}

ssize_t TlsConnection::read_decrypted(char* data, std::size_t size) {
  has_failed_ |= remaining_size_ == 0 || remaining_time_ < 0us;
  const auto limit = static_cast<int>(std::min({size, remaining_size_, max_transfer_size}));
  const int count =
      run_with_timeout(remaining_time_, [&] { return SSL_read(ssl_.get(), data, limit); });
  remaining_size_ -= std::max(count, 0);
  return count;
}

ssize_t TlsConnection::write(const char* data, std::size_t size) {
  const auto limit = static_cast<int>(std::min(size, max_transfer_size));
  Duration timeout = ApiParameters::write_timeout;
  return run_with_timeout(timeout, [&] { return SSL_write(ssl_.get(), data, limit); });
}

void TlsConnection::get_remote_ip_and_port(std::string& address, int& /*port*/) const {
  sockaddr_storage peer{};
  socklen_t size = sizeof peer;
  std::array<char, NI_MAXHOST> text{};
  if (getpeername(descriptor_.get(), reinterpret_cast<sockaddr*>(&peer), &size) == 0) {
    getnameinfo(reinterpret_cast<sockaddr*>(&peer), size, text.data(), text.size(), nullptr, 0,
                NI_NUMERICHOST);
  }
  address = text.data();
}

}  // namespace ras::api
