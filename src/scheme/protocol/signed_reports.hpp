#pragma once

// Under KeyScheme::individual, a detector signs each of its records, and whoever relays a record
// sends that signature beside it. So no node can state another site's loss.
//
// A notice of the sender's own record, with nothing else but earlier records, has that record's
// signature as its tag. It is then no longer than a signed frame, and takes one check.

#include "scheme/protocol/epoch_keys.hpp"

namespace ras {

using EpochMap = std::map<std::uint8_t, EpochKeys>;

/// Completes the datagram of a notice or a LossHistory, which has its header and body. keys are
/// those of key_epoch, the sending one.
void seal_reports(NodeId self, std::uint8_t key_epoch, EpochKeys& keys, const Message& message,
                  Bytes& datagram);

/// Gives a notice's header and body path_notice_type, and the signatures of the records that others
/// have made. The MAC covers the sender's own, since a substation relays none.
void complete_path_notice(NodeId self, const Message& notice, Bytes& datagram);

/// Does not allocate.
class ReportVerifier {
 public:
  explicit ReportVerifier(NodeId self);

  /// Checks the signatures of the message's records. The frame is authentic, unless it is a report
  /// notice. Afterwards each record's origin is true, and is absent only while an epoch has
  /// KeyScheme::shared. An earlier record that cannot be attributed is removed.
  std::optional<DropCause> verify_reports(const Frame& frame, EpochMap& epochs, Message& message);

 private:
  using Fingerprint = std::array<std::uint8_t, 32>;

  std::optional<DropCause> verify_report(const Frame& frame, EpochMap& epochs, EventRecord& record);

  NodeId self_;
  Bytes statement_;
  /// Of the latest valid records with their origins. Each notice of an episode repeats them.
  std::array<Fingerprint, 64> verified_{};
  std::size_t verified_count_ = 0;
};

}  // namespace ras
