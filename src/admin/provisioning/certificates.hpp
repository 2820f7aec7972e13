#pragma once

#include <optional>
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

/// The certificate in a PEM bundle that belongs to private_key.
std::optional<std::string> find_certificate(const std::string& bundle,
                                            const std::string& private_key);
/// The host of a result of issue_server_certificate; nullopt if another authority has issued it.
std::optional<std::string> find_issued_host(const std::string& authority_certificate,
                                            const std::string& certificate);

}  // namespace ras
