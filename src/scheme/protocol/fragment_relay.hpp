#pragma once

#include <set>

#include "scheme/protocol/routing.hpp"

namespace ras {

/// How much longer a fragment can take through a forwarder: its queue, and a second path.
inline Duration get_relay_delay() {
  return 100ms + timing::arrival_bound;
}

/// The message that the relay asks for.
OutgoingMessage expand_relay(FragmentRelay relay);

/// A detector's part of a push: see controller/tables/unicast_push.hpp.
class FragmentForwarder {
 public:
  explicit FragmentForwarder(NodeId self) : self_(self) {}

  /// Forwards each block once, and only within its table's life, so that a replay sends nothing.
  /// Returns why the relay is dropped, unless it is only a copy.
  std::optional<DropCause> forward_fragment(const FragmentRelay& relay, TimePoint now,
                                            std::vector<OutgoingMessage>& messages);

 private:
  /// The section, the index, the plane, the role and the first range.
  using BlockId = std::tuple<std::uint32_t, std::uint32_t, std::uint8_t, Role, NodeRange>;

  NodeId self_;
  std::map<TableId, std::set<BlockId>> forwarded_blocks_;
};

}  // namespace ras
