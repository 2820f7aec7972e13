#pragma once

// What a majority of the controllers signs under KeyScheme::individual.
//
// A controller signs a statement only if it has derived it from its own log. A majority's
// signatures therefore show that a majority holds the table or order, and fewer keys prove nothing.

#include "scheme/protocol/messages.hpp"

namespace ras {

/// The first byte of whatever is signed outside a datagram. None is a wire version, so no signature
/// can stand in for one of another kind.
enum class StatementKind : std::uint8_t { table = 0, order = 0x80, report = 0x81 };

constexpr std::size_t get_majority_count(std::size_t controller_count) {
  return controller_count / 2 + 1;
}

Bytes make_table_statement(const TableManifest& manifest);
/// Inserts the certificate after section 0. fragments are those of one table, and are signed.
void add_table_certificate(std::vector<TableFragment>& fragments,
                           std::vector<ControllerSignature> cosignatures);
/// Whether the members that no signature covers have their only valid values.
bool is_canonical_certificate(const TableFragment& fragment);

/// Gives each of an order's parts, which are not empty, a certificate without signatures. Returns
/// the statement that covers all of them.
Bytes prepare_order_certificates(std::span<BreakerOrder> parts);
/// Removes the feeders that are not in the ascending list, and keeps any certificate valid.
void narrow_order(BreakerOrder& order, std::span<const FeederId> kept_feeders);
/// The statement that order.certificate must have signatures of. Returns nullopt if the order has
/// no certificate, or exceeds it.
std::optional<Bytes> find_order_statement(const BreakerOrder& order);

}  // namespace ras
