#pragma once

#include <functional>
#include <thread>

#include "base/log.hpp"
#include "config/controller_config.hpp"
#include "controller/commands/operator_service.hpp"

namespace ras {

/// The list of the users file, or a later one of the same file_id that the controller has stored.
AccountList load_accounts(const ControllerConfig& config);

/// Starts a thread that calls add_list while the users file is newer than the accounts of the
/// service's view or has another file_id, and that stores those accounts. service and log must
/// outlive it.
std::jthread start_account_watcher(const ControllerConfig& config, const OperatorService& service,
                                   Log& log, std::function<void(AccountList)> add_list);

}  // namespace ras
