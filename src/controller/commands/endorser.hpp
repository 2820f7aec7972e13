#pragma once

#include "controller/types/context.hpp"

namespace ras {

/// See Authenticator::sign_statement.
using StatementSigner = std::function<Signature(std::uint8_t epoch, ByteView statement)>;

/// Exchanges the signatures of protocol/certificates.hpp among the controllers.
///
/// A controller signs a statement when its entry becomes durable, and sends that signature to every
/// peer together with its acknowledgement. So the leader has a majority's when it commits.
class Endorser {
 public:
  using Context = ContextOf<uses::Consensus, uses::Clock, uses::Output>;

  Endorser(const Context& context, std::uint32_t controller_count, StatementSigner sign_statement)
      : context_(context),
        controller_count_(controller_count),
        sign_statement_(std::move(sign_statement)) {}

  void set_keys(const KeyRing& keys);
  /// Whether any epoch has KeyScheme::individual. Otherwise endorse does nothing.
  bool is_enabled() const { return !epochs_.empty(); }
  /// Whether what this controller sends needs a certificate.
  bool is_certificate_required() const { return certificate_epoch_.has_value(); }

  /// States that this controller holds the table or order. It is forgotten unless it is repeated
  /// within timing::table_retention.
  void endorse(const Bytes& statement, TimePoint now);
  /// Endorses the statement, and returns a majority's signatures, with this controller's first.
  /// Without them, it asks the peers.
  std::optional<std::vector<ControllerSignature>> collect_signatures(const Bytes& statement,
                                                                     TimePoint now);
  /// Returns whether collect_signatures, which has failed for the statement, would now succeed.
  bool handle_endorsement(std::uint32_t peer, const Endorsement& endorsement, TimePoint now);
  /// Call on each slow tick.
  void advance(TimePoint now);

 private:
  struct Entry {
    /// By epoch, then by controller.
    std::map<std::uint8_t, std::map<std::uint32_t, Signature>> signatures;
    /// On the monotonic clock.
    Duration used_at{};
    Duration sent_at{};
    bool is_endorsed = false;
    /// The latest collect_signatures has failed.
    bool is_awaited = false;
  };

  bool has_majority(Entry& entry) const;
  void send_endorsement(const Destination& destination, const Bytes& statement, Entry& entry,
                        bool is_reply_requested);

  Context context_;
  const std::uint32_t controller_count_;
  StatementSigner sign_statement_;
  /// Those of KeyScheme::individual. A peer can send under either during a rotation.
  Bytes epochs_;
  std::optional<std::uint8_t> certificate_epoch_;
  std::map<Bytes, Entry> entries_;
};

}  // namespace ras
