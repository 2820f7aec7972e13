#pragma once

#include <string>

namespace ras {

/// An X.509 certificate and its P-256 private key, in PEM.
struct CertifiedKey {
  std::string certificate;
  std::string private_key;
};

CertifiedKey create_certificate_authority();
/// A TLS server certificate for an IPv4 address or a host name.
CertifiedKey issue_server_certificate(const CertifiedKey& authority, const std::string& host);

}  // namespace ras
