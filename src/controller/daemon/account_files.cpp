#include "controller/daemon/account_files.hpp"

#include <condition_variable>
#include <nlohmann/json.hpp>

#include "admin/accounts/users_file.hpp"
#include "base/codec.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
#include "controller/daemon/controller_daemon_parameters.hpp"
#include "scheme/protocol/digest.hpp"

namespace ras {
namespace {

constexpr std::uint8_t format_version = 1;

/// Has no file_id if the file is invalid, which the API logs.
AccountList load_configured_accounts(const std::filesystem::path& users_path) {
  try {
    const UsersFile file = load_users_file(users_path);
    AccountList accounts{file.revision, {}, compute_file_id(file)};
    for (const User& user : file.users) {
      accounts.roles[compute_credential_digest(user)] = static_cast<std::uint8_t>(user.role);
    }
    return accounts;
  } catch (const std::runtime_error&) {
    return {};
  }
}

std::string get_file_name(const std::string& file_id) {
  return file_id.empty() ? "accounts" : "accounts-" + file_id;
}

/// Revision 0 if the file is missing or damaged.
AccountList load_stored_accounts(const std::filesystem::path& data_directory,
                                 const std::string& file_id) {
  try {
    const std::string bytes = read_file(data_directory / get_file_name(file_id));
    const auto content = remove_checksum(format_version, as_byte_view(bytes));
    return content ? decode<AccountList>(*content).value_or(AccountList{}) : AccountList{};
  } catch (const InputError&) {
    return {};
  }
}

}  // namespace

AccountList load_accounts(const ControllerConfig& config) {
  AccountList newest = load_configured_accounts(config.api.users_path);
  // An earlier build has stored its list without a file_id.
  for (const std::string& file_id : {newest.file_id, std::string()}) {
    if (AccountList stored = load_stored_accounts(config.node.data_directory, file_id);
        stored.revision > newest.revision) {
      newest.revision = stored.revision;
      newest.roles = std::move(stored.roles);
    }
  }
  return newest;
}

std::jthread start_account_watcher(const ControllerConfig& config, const OperatorService& service,
                                   Log& log, std::function<void(AccountList)> add_list) {
  return std::jthread([config, &service, &log,
                       add_list = std::move(add_list)](const std::stop_token& stop) {
    const std::filesystem::path& directory = config.node.data_directory;
    std::shared_ptr<const AccountList> stored;
    std::string logged_error;
    std::mutex mutex;
    std::unique_lock lock(mutex);
    for (std::condition_variable_any timer; !stop.stop_requested();) {
      const AccountList configured = load_configured_accounts(config.api.users_path);
      if (const auto current = service.get_view()->accounts;
          configured.revision > current->revision || !current->matches_file(configured.file_id)) {
        // The file can have become invalid since the first read.
        if (AccountList accounts = load_accounts(config); !accounts.file_id.empty()) {
          add_list(std::move(accounts));
        }
      }
      timer.wait_for(lock, stop, ControllerDaemonParameters::users_file_poll_interval,
                     [] { return false; });
      try {
        const auto newest = service.get_view()->accounts;
        if (newest != stored &&
            newest->revision > load_stored_accounts(directory, newest->file_id).revision) {
          write_file_durably(directory / get_file_name(newest->file_id),
                             add_checksum(format_version, encode(*newest)));
        }
        stored = newest;
      } catch (const std::system_error& error) {
        if (std::exchange(logged_error, error.what()) != error.what()) {
          log.write("write_failed", {{"error", logged_error}});
        }
      }
    }
  });
}

}  // namespace ras
