#include "controller/api/tls_identity.hpp"

#include <openssl/err.h>

#include <utility>

#include "base/errors.hpp"
#include "base/files.hpp"

namespace ras::api {

TlsIdentity::TlsIdentity(const ApiConfig& config)
    : certificate_path_(config.certificate_path), private_key_path_(config.private_key_path) {
  if (!get_context()) {
    throw InputError("{} and {} are not a certificate and its private key",
                     certificate_path_.string(), private_key_path_.string());
  }
}

std::shared_ptr<SSL_CTX> TlsIdentity::get_context() {
  const std::scoped_lock lock(mutex_);
  try {
    const std::string text = read_file(certificate_path_) + read_file(private_key_path_);
    if (std::exchange(file_text_, text) == text) {
      return context_;
    }
  } catch (const InputError&) {
    return context_;
  }
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  if (SSL_CTX_use_certificate_chain_file(context.get(), certificate_path_.c_str()) == 1 &&
      SSL_CTX_use_PrivateKey_file(context.get(), private_key_path_.c_str(), SSL_FILETYPE_PEM) ==
          1 &&
      SSL_CTX_check_private_key(context.get()) == 1) {
    SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
    SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION);
    context_ = context;
  }
  // SSL_get_error would attribute a queued error to this thread's connection.
  ERR_clear_error();
  return context_;
}

}  // namespace ras::api
