#pragma once

// rasctl.toml: where the controllers are, and how to authenticate.

#include <filesystem>
#include <string>
#include <vector>

namespace ras {

struct ClientProfile {
  std::vector<std::string> urls;
  std::filesystem::path ca_file;
  std::string token;
};

/// Resolves ca_file against the directory of the profile. Throws InputError.
ClientProfile load_client_profile(const std::filesystem::path& path);
std::string format_client_profile(const ClientProfile& profile);

}  // namespace ras
