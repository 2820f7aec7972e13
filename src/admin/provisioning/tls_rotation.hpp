#pragma once

// The TLS part of a key rotation. It replaces the certificate authority too, since no client checks
// for revocation: accept adds a new one to ca.pem, send issues the controllers' certificates from
// it, and retire removes the old one. Certificates from any other authority are left unchanged.

#include "admin/provisioning/key_rotation.hpp"

namespace ras {

/// Repeating the latest step is harmless, and completes it.
void apply_tls_rotation_step(const std::filesystem::path& deployment, RotationStep step);

/// From accept to retire, this file has only the certificate of the old authority.
std::filesystem::path get_retiring_ca_path(const std::filesystem::path& deployment);

}  // namespace ras
