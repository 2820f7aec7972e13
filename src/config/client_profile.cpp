#include "config/client_profile.hpp"

#include "base/toml_file/toml_file.hpp"

namespace ras {
namespace {

constexpr int file_format = 1;

}  // namespace

ClientProfile load_client_profile(const std::filesystem::path& path) {
  const TomlFile file(path);
  file.check_format(file_format);
  const TomlValue root = file.get_root().check_keys({"format", "urls", "ca_file", "token"});
  ClientProfile profile{{}, root.get("ca_file").as_path(), {}};
  for (const TomlValue& url : root.get("urls").as_array()) {
    profile.urls.push_back(url.as_string());
  }
  if (const auto token = root.find("token")) {
    profile.token = token->as_string();
  }
  return profile;
}

std::string format_client_profile(const ClientProfile& profile) {
  std::string text = fmt::format("format = {}\nca_file = {}\ntoken = {}\nurls = [\n", file_format,
                                 quote_toml(profile.ca_file.string()), quote_toml(profile.token));
  for (const std::string& url : profile.urls) {
    text += fmt::format("  {},\n", quote_toml(url));
  }
  return text + "]\n";
}

}  // namespace ras
