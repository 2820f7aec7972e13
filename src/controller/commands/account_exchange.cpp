#include "controller/commands/account_exchange.hpp"

namespace ras {

void AccountExchange::add_list(AccountList accounts) {
  if (accounts.revision > context_.accounts->revision ||
      accounts.file_id != context_.accounts->file_id) {
    context_.accounts = std::make_shared<const AccountList>(std::move(accounts));
    announcements_.reset();
  }
}

void AccountExchange::handle_report(raft::PeerId peer, AccountReport report) {
  const AccountList& own = *context_.accounts;
  if (!own.matches_file(report.file_id)) {
    return;
  }
  if (report.accounts) {
    report.accounts->file_id = own.file_id;
    add_list(std::move(*report.accounts));
  } else if (report.revision != own.revision) {
    context_.outbox.peer_messages.emplace_back(
        peer, AccountReport{own.revision,
                            report.revision < own.revision ? std::optional(own) : std::nullopt,
                            own.file_id});
  }
}

void AccountExchange::advance(TimePoint now) {
  if (context_.accounts->revision == 0 || !announcements_.try_acquire(now)) {
    return;
  }
  for (raft::PeerId peer = 0; peer < controller_count_; ++peer) {
    if (peer != context_.index && (context_.consensus.reachable_mask >> peer & 1U) != 0) {
      context_.outbox.peer_messages.emplace_back(
          peer, AccountReport{context_.accounts->revision, {}, context_.accounts->file_id});
    }
  }
}

}  // namespace ras
