#include "controller/daemon/account_files.hpp"

#include <condition_variable>
#include <nlohmann/json.hpp>

#include "admin/accounts/users_file.hpp"
#include "base/codec.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
#include "scheme/protocol/digest.hpp"

namespace ras {
namespace {

constexpr std::string_view file_name = "accounts";
constexpr std::uint8_t format_version = 1;
constexpr Duration poll_interval = 100ms;

/// Revision 0 if the file is invalid, which the API logs.
AccountList load_configured_accounts(const std::filesystem::path& users_path) {
  try {
    const UsersFile file = load_users_file(users_path);
    AccountList accounts{file.revision};
    for (const User& user : file.users) {
      accounts.roles[compute_credential_digest(user)] = static_cast<std::uint8_t>(user.role);
    }
    return accounts;
  } catch (const std::runtime_error&) {
    return {};
  }
}

}  // namespace

AccountList load_stored_accounts(const std::filesystem::path& data_directory) {
  try {
    const std::string bytes = read_file(data_directory / file_name);
    const auto content = remove_checksum(format_version, as_byte_view(bytes));
    return content ? decode<AccountList>(*content).value_or(AccountList{}) : AccountList{};
  } catch (const InputError&) {
    return {};
  }
}

std::jthread start_account_watcher(const ControllerConfig& config, const OperatorService& service,
                                   Log& log, std::function<void(AccountList)> add_list) {
  return std::jthread([users_path = config.api.users_path, directory = config.node.data_directory,
                       &service, &log,
                       add_list = std::move(add_list)](const std::stop_token& stop) {
    std::uint64_t stored_revision = load_stored_accounts(directory).revision;
    std::string logged_error;
    std::mutex mutex;
    std::unique_lock lock(mutex);
    for (std::condition_variable_any timer; !stop.stop_requested();) {
      if (AccountList configured = load_configured_accounts(users_path);
          configured.revision > service.get_view()->accounts->revision) {
        add_list(std::move(configured));
      }
      timer.wait_for(lock, stop, poll_interval, [] { return false; });
      try {
        if (const auto newest = service.get_view()->accounts; newest->revision > stored_revision) {
          write_file_durably(directory / file_name, add_checksum(format_version, encode(*newest)));
          stored_revision = newest->revision;
        }
      } catch (const std::system_error& error) {
        if (std::exchange(logged_error, error.what()) != error.what()) {
          log.write("write_failed", {{"error", logged_error}});
        }
      }
    }
  });
}

}  // namespace ras
