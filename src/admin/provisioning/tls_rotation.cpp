#include "admin/provisioning/tls_rotation.hpp"

#include "admin/provisioning/certificates.hpp"
#include "admin/provisioning/file_writer.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
#include "config/file_names.hpp"

namespace ras {
namespace {

namespace fs = std::filesystem;

/// The new authority's certificate, then its private key.
fs::path get_next_authority_path(const fs::path& deployment) {
  return get_authority_directory(deployment) / "next_ca.pem";
}

std::string read_optional_file(const fs::path& path) {
  return fs::exists(path) ? read_file(path) : std::string();
}

CertifiedKey load_next_authority(const fs::path& deployment) {
  const fs::path path = get_next_authority_path(deployment);
  const std::string text = read_file(path);
  const auto certificate = find_certificate(text, text);
  if (!certificate || !text.starts_with(*certificate)) {
    throw InputError("{}: not a certificate followed by its private key", path.string());
  }
  return {*certificate, text.substr(certificate->size())};
}

std::vector<fs::path> list_controller_directories(const fs::path& deployment) {
  std::vector<fs::path> directories;
  for (NodeId node{Role::controller, 0}; node.index < load_node_counts(deployment).controllers;
       ++node.index) {
    directories.push_back(get_node_directory(deployment, node));
  }
  return directories;
}

void replace_tls_file(const fs::path& path, std::string_view content, FileAccess access) {
  if (fs::exists(path)) {
    replace_with_later_time(path, [&] { FileWriter::write(path, content, access); });
  } else {
    FileWriter::write(path, content, access);
  }
}

void edit_ca_bundles(const fs::path& deployment, const auto& edit_bundle) {
  std::vector<fs::path> directories = list_controller_directories(deployment);
  directories.push_back(deployment);
  for (const fs::path& directory : directories) {
    std::string bundle = read_optional_file(directory / file_names::ca_certificate);
    edit_bundle(bundle);
    replace_tls_file(directory / file_names::ca_certificate, bundle, FileAccess::readable);
  }
}

void add_next_authority(const fs::path& deployment) {
  if (!fs::exists(get_next_authority_path(deployment))) {
    const auto current = find_certificate(
        read_optional_file(deployment / file_names::ca_certificate),
        read_optional_file(get_authority_directory(deployment) / file_names::private_key));
    if (!current) {
      return;
    }
    const CertifiedKey next = create_certificate_authority();
    FileWriter::write(get_retiring_ca_path(deployment), *current);
    sync_file_system(deployment);
    FileWriter::write(get_next_authority_path(deployment), next.certificate + next.private_key,
                      FileAccess::owner_only);
    sync_file_system(deployment);
  }
  const std::string certificate = load_next_authority(deployment).certificate;
  edit_ca_bundles(deployment, [&](std::string& bundle) {
    if (bundle.find(certificate) == std::string::npos) {
      bundle.insert(0, certificate);
    }
  });
}

void reissue_certificates(const fs::path& deployment) {
  const CertifiedKey next = load_next_authority(deployment);
  const std::string retiring = read_file(get_retiring_ca_path(deployment));
  for (const fs::path& directory : list_controller_directories(deployment)) {
    if (const auto host =
            find_issued_host(retiring, read_optional_file(directory / file_names::certificate))) {
      const CertifiedKey server = issue_server_certificate(next, *host);
      // The certificate goes last, so that a repeat finds a pair that was half replaced.
      replace_tls_file(directory / file_names::private_key, server.private_key,
                       FileAccess::owner_only);
      replace_tls_file(directory / file_names::certificate, server.certificate,
                       FileAccess::readable);
    }
  }
}

void remove_retiring_authority(const fs::path& deployment) {
  const CertifiedKey next = load_next_authority(deployment);
  const std::string retiring = read_file(get_retiring_ca_path(deployment));
  edit_ca_bundles(deployment, [&](std::string& bundle) {
    if (const std::size_t start = bundle.find(retiring); start != std::string::npos) {
      bundle.erase(start, retiring.size());
    }
  });
  FileWriter::write(get_authority_directory(deployment) / file_names::private_key, next.private_key,
                    FileAccess::owner_only);
  sync_file_system(deployment);
  fs::remove(get_next_authority_path(deployment));
  fs::remove(get_retiring_ca_path(deployment));
}

}  // namespace

void apply_tls_rotation_step(const fs::path& deployment, RotationStep step) {
  if (step == RotationStep::accept) {
    return add_next_authority(deployment);
  }
  if (!fs::exists(get_next_authority_path(deployment))) {
    return;
  }
  reissue_certificates(deployment);
  if (step == RotationStep::retire) {
    remove_retiring_authority(deployment);
  }
}

fs::path get_retiring_ca_path(const fs::path& deployment) {
  return get_authority_directory(deployment) / "retiring_ca.pem";
}

}  // namespace ras
