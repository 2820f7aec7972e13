#pragma once

#include <functional>
#include <thread>

#include "admin/config/controller_config.hpp"
#include "base/log.hpp"
#include "controller/commands/operator_service.hpp"

namespace ras {

/// The newest list that the controller has stored; revision 0 if the file is missing or damaged.
AccountList load_stored_accounts(const std::filesystem::path& data_directory);

/// Starts a thread that calls add_list while the users file is newer than the accounts of the
/// service's view, and that stores those accounts. service and log must outlive it.
std::jthread start_account_watcher(const ControllerConfig& config, const OperatorService& service,
                                   Log& log, std::function<void(AccountList)> add_list);

}  // namespace ras
