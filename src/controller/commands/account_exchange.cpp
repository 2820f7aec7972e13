#include "controller/commands/account_exchange.hpp"

#include <bit>

namespace ras {

void AccountExchange::add_list(AccountList accounts) {
  if (accounts.revision > accounts_->revision || accounts.file_id != accounts_->file_id) {
    accounts_ = std::make_shared<const AccountList>(std::move(accounts));
    announcements_.reset();
  }
}

void AccountExchange::handle_report(raft::PeerId peer, AccountReport report) {
  const AccountList& own = *accounts_;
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

void AccountExchange::renew_lease(Duration monotonic) {
  // An announcement, its reply, and a repeat of each.
  const Duration exchange_time = timing::scale_to_network(1s);
  const auto heard_count =
      static_cast<std::uint32_t>(std::popcount(context_.consensus.reachable_mask));
  majority_heard_since_ = 2 * heard_count > controller_count_
                              ? std::optional(majority_heard_since_.value_or(monotonic))
                              : std::nullopt;
  if (!renewed_at_ ||
      (majority_heard_since_ && monotonic >= *majority_heard_since_ + exchange_time)) {
    renewed_at_ = monotonic;
  }
}

void AccountExchange::advance(TimePoint now) {
  renew_lease(context_.clock.get_monotonic(now));
  if (accounts_->revision == 0 || !announcements_.try_acquire(now)) {
    return;
  }
  for (raft::PeerId peer = 0; peer < controller_count_; ++peer) {
    if (peer != context_.index && (context_.consensus.reachable_mask >> peer & 1U) != 0) {
      context_.outbox.peer_messages.emplace_back(
          peer, AccountReport{accounts_->revision, {}, accounts_->file_id});
    }
  }
}

}  // namespace ras
