#pragma once

#include "controller/commands/command_parameters.hpp"
#include "controller/types/context.hpp"

namespace ras {

/// Spreads the newest AccountList among the controllers. It does not use the log, so that it works
/// while the controllers recover.
class AccountExchange {
 public:
  using Context = ContextOf<uses::Consensus, uses::Clock, uses::Output>;

  /// Maintains accounts, which must not be null.
  AccountExchange(const Context& context, std::shared_ptr<const AccountList>& accounts,
                  std::uint32_t controller_count)
      : context_(context), accounts_(accounts), controller_count_(controller_count) {}

  /// accounts must be of this controller's users file. No effect unless it has a later revision, or
  /// another file_id, than the current list.
  void add_list(AccountList accounts);
  void handle_report(raft::PeerId peer, AccountReport report);
  void advance(TimePoint now);
  /// False once the controller has not exchanged lists with a majority for account_lease_life. It
  /// can then have missed any revocation.
  bool has_lease(Duration monotonic) const {
    return !renewed_at_ || monotonic < *renewed_at_ + account_lease_life;
  }

 private:
  void renew_lease(Duration monotonic);

  Context context_;
  std::shared_ptr<const AccountList>& accounts_;
  const std::uint32_t controller_count_;
  RateLimit announcements_{CommandParameters::account_announcement_interval};
  // On the monotonic clock. The first lease starts with the process.
  std::optional<Duration> renewed_at_;
  std::optional<Duration> majority_heard_since_;
};

}  // namespace ras
