#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <mutex>

#include "config/controller_config.hpp"

namespace ras::api {

/// The server's certificate and private key. It follows their files, so that a rotation needs no
/// restart. Thread-safe.
class TlsIdentity {
 public:
  /// Throws InputError.
  explicit TlsIdentity(const ApiConfig& config);

  /// For one connection. While the files are not a valid pair, as between the copies of the two, it
  /// returns the latest context that was.
  std::shared_ptr<SSL_CTX> get_context();

 private:
  const std::filesystem::path certificate_path_;
  const std::filesystem::path private_key_path_;
  std::mutex mutex_;
  /// The content of both files when they were last tried.
  std::string file_text_;
  std::shared_ptr<SSL_CTX> context_;
};

}  // namespace ras::api
