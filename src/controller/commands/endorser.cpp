#include "controller/commands/endorser.hpp"

#include "controller/commands/command_parameters.hpp"
#include "scheme/protocol/certificates.hpp"

namespace ras {
namespace {

/// Bounds what a faulty peer can make this controller store. A statement that is dropped here is
/// requested again when it is needed.
constexpr std::size_t max_statement_count = 1024;

}  // namespace

void Endorser::set_keys(const KeyRing& keys) {
  epochs_.clear();
  for (const KeyEpoch& epoch : keys.epochs) {
    if (epoch.scheme == KeyScheme::individual) {
      epochs_.push_back(epoch.epoch);
    }
  }
  certificate_epoch_ = keys.get_sending_scheme() == KeyScheme::individual
                           ? std::optional(keys.sending_epoch)
                           : std::nullopt;
}

void Endorser::endorse(const Bytes& statement, TimePoint now) {
  if (!is_enabled()) {
    return;
  }
  Entry& entry = entries_[statement];
  entry.used_at = context_.clock.get_monotonic(now);
  bool has_new_signature = false;
  for (const std::uint8_t epoch : epochs_) {
    if (!entry.signatures[epoch].contains(context_.index)) {
      entry.signatures[epoch][context_.index] = sign_statement_(epoch, statement);
      has_new_signature = true;
    }
  }
  entry.is_endorsed = true;
  if (has_new_signature) {
    entry.sent_at = entry.used_at;
    send_endorsement(Destination::to_controllers(), statement, entry, false);
  }
}

bool Endorser::has_majority(Entry& entry) const {
  return certificate_epoch_ &&
         entry.signatures[*certificate_epoch_].size() >= get_majority_count(controller_count_);
}

std::optional<std::vector<ControllerSignature>> Endorser::collect_signatures(const Bytes& statement,
                                                                             TimePoint now) {
  endorse(statement, now);
  Entry& entry = entries_.at(statement);
  entry.is_awaited = !has_majority(entry);
  if (entry.is_awaited) {
    return std::nullopt;
  }
  const auto& held = entry.signatures[*certificate_epoch_];
  std::vector<ControllerSignature> signatures{
      {static_cast<std::uint8_t>(context_.index), held.at(context_.index)}};
  for (const auto& [controller, signature] : held) {
    if (controller != context_.index && signatures.size() < get_majority_count(controller_count_)) {
      signatures.push_back({static_cast<std::uint8_t>(controller), signature});
    }
  }
  return signatures;
}

bool Endorser::handle_endorsement(std::uint32_t peer, const Endorsement& endorsement,
                                  TimePoint now) {
  if (peer == context_.index ||
      (entries_.size() >= max_statement_count && !entries_.contains(endorsement.statement))) {
    return false;
  }
  Entry& entry =
      entries_
          .try_emplace(endorsement.statement, Entry{.used_at = context_.clock.get_monotonic(now)})
          .first->second;
  for (const auto& [epoch, signature] : endorsement.signatures) {
    entry.signatures[epoch][peer] = signature;
  }
  if (endorsement.is_reply_requested && entry.is_endorsed) {
    send_endorsement(Destination::to_node({Role::controller, peer}), endorsement.statement, entry,
                     false);
  }
  return has_majority(entry) && std::exchange(entry.is_awaited, false);
}

void Endorser::advance(TimePoint now) {
  const Duration monotonic = context_.clock.get_monotonic(now);
  std::erase_if(entries_, [&](const auto& item) {
    return monotonic > item.second.used_at + timing::table_retention;
  });
  for (auto& [statement, entry] : entries_) {
    // Whoever still needs the signatures asks for them several times in a table's period.
    entry.is_awaited &= monotonic < entry.used_at + timing::table_period;
    if (entry.is_awaited &&
        monotonic >= entry.sent_at + CommandParameters::endorsement_request_interval) {
      entry.sent_at = monotonic;
      send_endorsement(Destination::to_controllers(), statement, entry, true);
    }
  }
}

void Endorser::send_endorsement(const Destination& destination, const Bytes& statement,
                                Entry& entry, bool is_reply_requested) {
  Endorsement endorsement{statement, {}, is_reply_requested};
  for (const std::uint8_t epoch : epochs_) {
    const auto& held = entry.signatures[epoch];
    if (const auto own = held.find(context_.index); own != held.end()) {
      endorsement.signatures.emplace(epoch, own->second);
    }
  }
  if (controller_count_ > 1) {
    context_.outbox.messages.push_back({destination, std::move(endorsement)});
  }
}

}  // namespace ras
