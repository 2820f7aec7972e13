#pragma once

#include "controller/context.hpp"

namespace ras {

/// Spreads the newest AccountList among the controllers. It does not use the log, because users
/// authenticate, and can override a recovery, while there is no quorum.
class AccountExchange {
 public:
  /// Maintains context.accounts.
  AccountExchange(ControllerContext& context, std::uint32_t controller_count)
      : context_(context), controller_count_(controller_count) {}

  /// accounts must be of this controller's users file. No effect unless it has a later revision, or
  /// another file_id, than the current list.
  void add_list(AccountList accounts);
  void handle_report(raft::PeerId peer, AccountReport report);
  void advance(TimePoint now);

 private:
  ControllerContext& context_;
  const std::uint32_t controller_count_;
  RateLimit announcements_{250ms};
};

}  // namespace ras
