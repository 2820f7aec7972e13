#include "scheme/protocol/signed_reports.hpp"

#include <sodium.h>

#include <ranges>

#include "base/codec.hpp"
#include "scheme/protocol/certificates.hpp"

namespace ras {
namespace {

void encode_report_statement(const EventRecord& record, Bytes& statement) {
  statement.assign(1, static_cast<std::uint8_t>(StatementKind::report));
  append_encoded(statement, record);
}

/// Whether the notice has nothing that only a signature of the frame could cover.
bool has_only_records(const EventNotice& notice) {
  return notice.targets == TargetBitmap{} && !notice.pre_fault_kw;
}

bool is_author(NodeId node, const EventRecord& record) {
  return record.origin && node == NodeId{Role::detector, record.origin->detector};
}

}  // namespace

void seal_reports(NodeId self, std::uint8_t key_epoch, EpochKeys& keys, const Message& message,
                  Bytes& datagram) {
  std::vector<std::optional<ReportOrigin>> origins;
  Bytes statement;
  for_each_report(message, [&](const EventRecord& record) {
    if (is_author(self, record)) {
      encode_report_statement(record, statement);
      origins.emplace_back(ReportOrigin{record.origin->detector, key_epoch, keys.sign(statement)});
    } else {
      origins.push_back(record.origin && record.origin->signature ? record.origin : std::nullopt);
    }
  });
  std::optional<Signature> tag;
  if (const auto* const notice = std::get_if<EventNotice>(&message);
      notice != nullptr && has_only_records(*notice) && is_author(self, notice->event) &&
      std::ranges::all_of(origins, &std::optional<ReportOrigin>::has_value)) {
    datagram[1] = report_notice_type;
    tag = origins.back()->signature;
    origins.pop_back();
  }
  while (!origins.empty() && !origins.back()) {
    origins.pop_back();
  }
  if (!origins.empty()) {
    append_origins(origins, datagram);
  }
  if (!tag) {
    tag = keys.sign(datagram);
  }
  datagram.insert(datagram.end(), tag->begin(), tag->end());
}

void complete_path_notice(NodeId self, const Message& notice, Bytes& datagram) {
  datagram[1] = path_notice_type;
  std::vector<std::optional<ReportOrigin>> origins;
  for_each_report(notice, [&](const EventRecord& record) {
    const bool is_relayed = record.origin && record.origin->signature && !is_author(self, record);
    origins.push_back(is_relayed ? record.origin : std::nullopt);
  });
  while (!origins.empty() && !origins.back()) {
    origins.pop_back();
  }
  if (!origins.empty()) {
    append_origins(origins, datagram);
  }
}

ReportVerifier::ReportVerifier(NodeId self) : self_(self) {
  statement_.reserve(2 * max_datagram_size);
}

std::optional<DropCause> ReportVerifier::verify_report(const Frame& frame, EpochMap& epochs,
                                                       EventRecord& record) {
  if (!record.origin || !record.origin->signature) {
    record.origin.reset();
    if (frame.is_report_notice) {
      return DropCause::unauthorized;
    }
    if (!std::ranges::all_of(std::views::values(epochs), &EpochKeys::is_individual)) {
      return std::nullopt;
    }
    if (frame.sender.role != Role::detector) {
      return DropCause::unauthorized;
    }
    record.origin = {static_cast<std::uint16_t>(frame.sender.index)};
    return std::nullopt;
  }
  const ReportOrigin& origin = *record.origin;
  const auto keys = epochs.find(origin.key_epoch);
  if (keys == epochs.end()) {
    return DropCause::unknown_key;
  }
  // A substation relays no record, so the author's signature of the frame suffices for it.
  const bool is_covered_by_frame =
      self_.role == Role::substation && !frame.is_report_notice && is_author(frame.sender, record);
  encode_report_statement(record, statement_);
  const std::size_t statement_size = statement_.size();
  append_encoded(statement_, origin);
  Fingerprint fingerprint;
  crypto_generichash(fingerprint.data(), fingerprint.size(), statement_.data(), statement_.size(),
                     nullptr, 0);
  if (std::ranges::count(verified_, fingerprint) > 0) {
    return std::nullopt;
  }
  if (!is_covered_by_frame) {
    if (const auto cause = keys->second.verify_signature({Role::detector, origin.detector},
                                                         ByteView(statement_).first(statement_size),
                                                         *origin.signature)) {
      return cause;
    }
  }
  verified_[verified_count_++ % verified_.size()] = fingerprint;
  return std::nullopt;
}

std::optional<DropCause> ReportVerifier::verify_reports(const Frame& frame, EpochMap& epochs,
                                                        Message& message) {
  auto* const notice = std::get_if<EventNotice>(&message);
  if (frame.is_report_notice) {
    // A controller's relay of it has one more signature, and must fit too.
    if (frame.sender.role != Role::detector || !has_only_records(*notice) || notice->event.origin ||
        frame.content.size() + frame.tag.size() + max_origin_size > max_datagram_size) {
      return DropCause::malformed;
    }
    notice->event.origin = {static_cast<std::uint16_t>(frame.sender.index), frame.epoch,
                            Signature{}};
    std::ranges::copy(frame.tag, notice->event.origin->signature->begin());
  }
  if (notice != nullptr) {
    if (const auto cause = verify_report(frame, epochs, notice->event)) {
      return cause;
    }
  }
  std::vector<EventRecord>& earlier =
      notice != nullptr ? notice->episode : std::get<LossHistory>(message).events;
  for (auto record = earlier.begin(); record != earlier.end();) {
    const auto cause = verify_report(frame, epochs, *record);
    if (cause == DropCause::bad_authenticator) {
      return cause;
    }
    record = cause ? earlier.erase(record) : record + 1;
  }
  return std::nullopt;
}

}  // namespace ras
