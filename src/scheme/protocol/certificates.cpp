#include "scheme/protocol/certificates.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "scheme/protocol/hash_tree.hpp"

namespace ras {
namespace {

Bytes encode_statement(StatementKind kind, const auto& content) {
  Bytes bytes{static_cast<std::uint8_t>(kind)};
  append_encoded(bytes, content);
  return bytes;
}

/// A trip order has no parallel members. Removes all three from the order.
std::vector<OrderItem> take_order_items(BreakerOrder& order) {
  std::vector<OrderItem> items;
  for (std::size_t index = 0; index < order.feeders.size(); ++index) {
    items.push_back({order.feeders[index]});
    if (order.action == BreakerAction::close) {
      items.back().opened_at = order.opened_at.at(index);
      items.back().confirmed_id = order.confirmed_ids.at(index);
    }
  }
  order.feeders.clear();
  order.opened_at.clear();
  order.confirmed_ids.clear();
  return items;
}

/// The same for every narrowed form of a part. order has a certificate.
Digest hash_order_part(BreakerOrder order) {
  const OrderCertificate certificate = *std::exchange(order.certificate, std::nullopt);
  std::vector<OrderItem> items = take_order_items(order);
  items.insert(items.end(), certificate.omitted_items.begin(), certificate.omitted_items.end());
  std::ranges::sort(items);
  order.expires_at = certificate.expires_at;
  // Each sender states its own. The certified table already voids the order after a loss.
  order.latest_loss_at.reset();
  return compute_digest(encode(std::tie(order, items)));
}

}  // namespace

Bytes make_table_statement(const TableManifest& manifest) {
  return encode_statement(StatementKind::table, manifest);
}

void add_table_certificate(std::vector<TableFragment>& fragments,
                           std::vector<ControllerSignature> cosignatures) {
  const TableFragment& first = fragments.front();
  TableFragment certificate{.manifest = first.manifest,
                            .key_epoch = first.key_epoch,
                            .signature = first.signature,
                            .index = TableFragment::certificate_index,
                            .signer = first.signer,
                            .cosignatures = std::move(cosignatures)};
  fragments.insert(fragments.begin() + first.count, std::move(certificate));
}

bool is_canonical_certificate(const TableFragment& fragment) {
  return fragment.signer && fragment.section == 0 && fragment.count == 0 &&
         fragment.payload.empty() && fragment.leaf_index == 0 && fragment.proof.empty();
}

Bytes prepare_order_certificates(std::span<BreakerOrder> parts) {
  std::vector<Digest> leaves;
  for (BreakerOrder& part : parts) {
    part.certificate = {.expires_at = part.expires_at,
                        .leaf_index = static_cast<std::uint32_t>(leaves.size())};
    leaves.push_back(hash_order_part(part));
  }
  const HashTree tree(leaves);
  for (BreakerOrder& part : parts) {
    part.certificate->proof = tree.make_proof(part.certificate->leaf_index);
  }
  return encode_statement(StatementKind::order, tree.get_root());
}

void narrow_order(BreakerOrder& order, std::span<const FeederId> kept_feeders) {
  for (const OrderItem& item : take_order_items(order)) {
    if (std::ranges::binary_search(kept_feeders, item.feeder)) {
      order.feeders.push_back(item.feeder);
      if (order.action == BreakerAction::close) {
        order.opened_at.push_back(item.opened_at);
        order.confirmed_ids.push_back(item.confirmed_id);
      }
    } else if (order.certificate) {
      order.certificate->omitted_items.push_back(item);
    }
  }
}

std::optional<Bytes> find_order_statement(const BreakerOrder& order) {
  const std::size_t parallel_count =
      order.action == BreakerAction::close ? order.feeders.size() : 0;
  if (!order.certificate || order.expires_at > order.certificate->expires_at ||
      order.opened_at.size() != parallel_count || order.confirmed_ids.size() != parallel_count) {
    return std::nullopt;
  }
  const auto root = compute_tree_root(hash_order_part(order), order.certificate->leaf_index,
                                      order.certificate->proof);
  return root ? std::optional(encode_statement(StatementKind::order, *root)) : std::nullopt;
}

}  // namespace ras
