#include "scheme/protocol/envelope.hpp"

#include "base/errors.hpp"
#include "scheme/protocol/certificates.hpp"
#include "scheme/protocol/signed_reports.hpp"
#include "scheme/protocol/table_fragments.hpp"

namespace ras {
namespace {

using Scheme = AuthenticationScheme;

bool has_reports(const Message& message) {
  return std::holds_alternative<EventNotice>(message) ||
         std::holds_alternative<LossHistory>(message);
}

}  // namespace

struct Authenticator::State {
  NodeId self;
  std::uint8_t sending_epoch = 0;
  EpochMap epochs;
  ReportVerifier reports{self};

  std::optional<DropCause> verify_frame(const Frame& frame) {
    const TypePolicy& policy = get_type_policy(frame.type);
    const Scheme scheme = policy.get_scheme(self.role);
    // Field nodes share a MAC key with the controllers only.
    const bool lacks_shared_key = scheme == Scheme::mac && self.role != Role::controller &&
                                  frame.sender.role != Role::controller;
    if (!policy.may_send[static_cast<std::size_t>(frame.sender.role)] || lacks_shared_key) {
      return DropCause::unauthorized;
    }
    if (scheme == Scheme::embedded) {
      const bool is_canonical = frame.epoch == 0 && frame.sender == NodeId{};
      return is_canonical ? std::nullopt : std::optional(DropCause::malformed);
    }
    const auto keys = epochs.find(frame.epoch);
    if (keys == epochs.end()) {
      return DropCause::unknown_key;
    }
    if (frame.is_report_notice) {
      return std::nullopt;  // Its records have the signatures.
    }
    if (frame.is_path_notice) {
      return keys->second.verify_path_mac(frame);
    }
    return scheme == Scheme::mac
               ? keys->second.verify_mac(frame)
               : keys->second.verify_signature(frame.sender, frame.content, frame.tag);
  }

  std::optional<DropCause> verify_fragment(const TableFragment& fragment) {
    const auto keys = epochs.find(fragment.key_epoch);
    if (keys == epochs.end()) {
      return DropCause::unknown_key;
    }
    if (keys->second.is_individual() != fragment.signer.has_value()) {
      return DropCause::malformed;
    }
    const Bytes statement = make_table_statement(fragment.manifest);
    if (fragment.is_certificate()) {
      if (!is_canonical_certificate(fragment)) {
        return DropCause::malformed;
      }
      std::vector<ControllerSignature> signatures = fragment.cosignatures;
      signatures.push_back({*fragment.signer, fragment.signature});
      return keys->second.verify_majority(statement, signatures);
    }
    if (!has_valid_proof(fragment) || !fragment.cosignatures.empty()) {
      return DropCause::bad_authenticator;
    }
    return keys->second.verify_signature({Role::controller, fragment.signer.value_or(0)}, statement,
                                         fragment.signature);
  }

  std::optional<DropCause> verify_order(std::uint8_t epoch, const BreakerOrder& order) {
    EpochKeys& keys = epochs.at(epoch);
    // A withdrawal moves no breaker.
    if (!keys.is_individual() || (order.action == BreakerAction::close && order.feeders.empty())) {
      return std::nullopt;
    }
    const auto statement = find_order_statement(order);
    return statement ? keys.verify_majority(*statement, order.certificate->signatures)
                     : DropCause::unauthorized;
  }

  /// Removes the signatures under an epoch that this node lacks, as it can during a rotation.
  std::optional<DropCause> verify_endorsement(NodeId sender, Endorsement& endorsement) {
    std::erase_if(endorsement.signatures,
                  [&](const auto& item) { return !epochs.contains(item.first); });
    for (const auto& [epoch, signature] : endorsement.signatures) {
      if (const auto cause =
              epochs.at(epoch).verify_signature(sender, endorsement.statement, signature)) {
        return cause;
      }
    }
    return std::nullopt;
  }

  /// Checks the signatures inside a message whose frame is authentic.
  std::optional<DropCause> verify_content(const Frame& frame, Message& message) {
    if (has_reports(message)) {
      return reports.verify_reports(frame, epochs, message);
    }
    if (const auto* const fragment = std::get_if<TableFragment>(&message)) {
      return verify_fragment(*fragment);
    }
    if (const auto* const relay = std::get_if<FragmentRelay>(&message)) {
      return verify_fragment(relay->fragment);
    }
    if (const auto* const order = std::get_if<BreakerOrder>(&message)) {
      return verify_order(frame.epoch, *order);
    }
    auto* const endorsement = std::get_if<Endorsement>(&message);
    return endorsement != nullptr ? verify_endorsement(frame.sender, *endorsement) : std::nullopt;
  }
};

bool is_event_notice(ByteView datagram) {
  const auto frame = split_frame(datagram, Role::substation);
  return frame && frame->type == event_notice_type;
}

const EventNotice* peek_event_notice(ByteView datagram, Message& buffer) {
  const auto frame = split_frame(datagram, Role::substation);
  return frame && frame->type == event_notice_type && decode_body(*frame, buffer)
             ? &std::get<EventNotice>(buffer)
             : nullptr;
}

Message make_notice_buffer() {
  EventNotice notice;
  notice.episode.reserve(EventNotice::max_episode_size);
  notice.targets.bits.reserve(max_datagram_size);
  notice.episode_digests.reserve(EventNotice::max_episode_size);
  return notice;
}

Authenticator::Authenticator(NodeId self, const KeyRing& keys)
    : state_(std::make_unique<State>(State{self, keys.sending_epoch})) {
  for (const KeyEpoch& epoch : keys.epochs) {
    state_->epochs.try_emplace(epoch.epoch, self, epoch);
  }
  RAS_CHECK(state_->epochs.contains(keys.sending_epoch) && self.index <= UINT16_MAX,
            "sending_epoch {} of {}", keys.sending_epoch, to_string(self));
}

Authenticator::Authenticator(Authenticator&&) noexcept = default;
Authenticator& Authenticator::operator=(Authenticator&&) noexcept = default;
Authenticator::~Authenticator() = default;

void Authenticator::seal(const Destination& destination, const Message& message, Bytes& datagram) {
  const Scheme scheme = get_type_policy(message.index()).get_scheme(destination.node.role);
  const bool is_anonymous = scheme == Scheme::embedded;
  EpochKeys& keys = state_->epochs.at(state_->sending_epoch);
  encode_frame_content(message, is_anonymous ? 0 : state_->sending_epoch,
                       is_anonymous ? NodeId{} : state_->self, datagram,
                       scheme == Scheme::mac ? keys.count_group_tags(destination) : 0);
  if (keys.is_individual() && has_reports(message)) {
    seal_reports(state_->self, state_->sending_epoch, keys, message, datagram);
  } else if (scheme == Scheme::signature) {
    const Signature signature = keys.sign(datagram);
    datagram.insert(datagram.end(), signature.begin(), signature.end());
  } else if (scheme == Scheme::mac) {
    keys.append_mac(destination, datagram);
  }
  RAS_CHECK(datagram.size() <= max_datagram_size, "message type {} takes {} bytes", message.index(),
            datagram.size());
}

bool Authenticator::derive_path_key(std::uint32_t substation) {
  return state_->epochs.at(state_->sending_epoch).derive_path_key(substation);
}

Bytes Authenticator::encode_path_notice(const Message& notice) const {
  Bytes content;
  encode_frame_content(notice, state_->sending_epoch, state_->self, content);
  complete_path_notice(state_->self, notice, content);
  return content;
}

bool Authenticator::seal_path_notice(std::uint32_t substation, ByteView content,
                                     Bytes& datagram) const {
  datagram.assign(content.begin(), content.end());
  // The keys can have been replaced since the encoding.
  const auto keys = state_->epochs.find(datagram.at(2));
  return keys != state_->epochs.end() && keys->second.append_path_mac(substation, datagram);
}

std::variant<ReceivedMessage, DropCause> Authenticator::open(ByteView datagram) {
  ReceivedMessage received;
  if (const auto cause = open(datagram, received)) {
    return *cause;
  }
  return received;
}

std::optional<DropCause> Authenticator::open(ByteView datagram, ReceivedMessage& received,
                                             const RecordFilter& is_redundant) {
  const auto frame = split_frame(datagram, state_->self.role);
  if (!frame) {
    return DropCause::malformed;
  }
  if (const auto cause = state_->verify_frame(*frame)) {
    return cause;
  }
  if (!decode_body(*frame, received.message)) {
    return DropCause::malformed;
  }
  received.sender = frame->sender;
  if (auto* const notice = std::get_if<EventNotice>(&received.message);
      notice != nullptr && is_redundant) {
    std::erase_if(notice->episode, std::cref(is_redundant));
  }
  return state_->verify_content(*frame, received.message);
}

Signature Authenticator::sign_statement(std::uint8_t epoch, ByteView statement) {
  return state_->epochs.at(epoch).sign(statement);
}

void Authenticator::sign_fragments(std::span<TableFragment> fragments) {
  const bool is_individual = state_->epochs.at(state_->sending_epoch).is_individual();
  for (TableFragment& fragment : fragments) {
    fragment.key_epoch = state_->sending_epoch;
    fragment.signature =
        sign_statement(fragment.key_epoch, make_table_statement(fragment.manifest));
    fragment.signer =
        is_individual ? std::optional(static_cast<std::uint8_t>(state_->self.index)) : std::nullopt;
  }
}

}  // namespace ras
