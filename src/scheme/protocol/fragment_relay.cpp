#include "scheme/protocol/fragment_relay.hpp"

namespace ras {

OutgoingMessage expand_relay(FragmentRelay relay) {
  OutgoingMessage message{.message = std::move(relay.fragment),
                          .planes = relay.plane == 0 ? Planes::a : Planes::b};
  for (const NodeRange& range : relay.recipients) {
    for (std::uint32_t offset = 0; offset < range.count; ++offset) {
      message.recipients.push_back({relay.role, range.first + offset});
    }
  }
  return message;
}

std::optional<DropCause> FragmentForwarder::forward_fragment(
    const FragmentRelay& relay, TimePoint now, std::vector<OutgoingMessage>& messages) {
  std::size_t recipient_count = 0;
  for (const NodeRange& range : relay.recipients) {
    recipient_count += range.count;
  }
  if (recipient_count == 0 || recipient_count > FragmentRelay::max_recipient_count ||
      relay.plane >= plane_count ||
      (relay.role != Role::detector && relay.role != Role::substation)) {
    return DropCause::malformed;
  }
  const auto is_expired = [&](const TableId& table) {
    return std::chrono::abs(now - table.snapshot_time) > timing::table_life;
  };
  const TableFragment& fragment = relay.fragment;
  if (is_expired(fragment.manifest.table)) {
    return DropCause::expired;
  }
  std::erase_if(forwarded_blocks_, [&](const auto& entry) { return is_expired(entry.first); });
  if (forwarded_blocks_[fragment.manifest.table]
          .emplace(fragment.section, fragment.index, relay.plane, relay.role,
                   relay.recipients.front())
          .second) {
    OutgoingMessage message = expand_relay(relay);
    std::erase(message.recipients, self_);
    if (!message.recipients.empty()) {
      messages.push_back(std::move(message));
    }
  }
  return std::nullopt;
}

}  // namespace ras
