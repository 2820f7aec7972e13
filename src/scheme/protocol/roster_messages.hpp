#pragma once

// How the local default places a shed on one side of a split WAN.
//
// One detector of each side without a quorum is its coordinator. It polls every field node, and
// lays the load of the substations that reply end to end, in the order of the default's stack. That
// list is a roster. A report names a roster, and the position in it at which its loss starts.
//
// Why it never sheds too much. The shares of one roster are disjoint, and a substation sheds a
// share only of the roster that the report names. One that has none sheds only for the part of the
// loss that lies beyond the roster's end. No node uses a table for such a report.

#include <optional>
#include <vector>

#include "base/fields.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"

namespace ras {

using RosterId = std::uint32_t;

/// Where an event's loss starts in one roster.
struct RosterStart {
  RosterId roster = 0;
  /// The supply lost since the roster's loads were measured, until default_start_lag before the
  /// event.
  std::int32_t start_kw = 0;
  /// The sum of the roster's shares.
  std::int32_t stack_kw = 0;

  auto operator<=>(const RosterStart&) const = default;
  RAS_FIELDS(roster, start_kw, stack_kw)
};

/// One substation's interval of a roster.
struct RosterShare {
  RosterId roster = 0;
  std::int32_t start_kw = 0;
  std::int32_t share_kw = 0;
  /// False if so much of the stack is out of reach that another side may be using the headroom.
  bool has_headroom = false;

  bool operator==(const RosterShare&) const = default;
  RAS_FIELDS(roster, start_kw, share_kw, has_headroom)
};

/// What a detector needs of a roster whose shares have been sent.
struct RosterSummary {
  RosterId roster = 0;
  /// The roster's loads show the sheds for the losses before this time.
  TimePoint base_time{};
  std::int32_t stack_kw = 0;
  /// Every substation to which the members' last table left a share is a member.
  bool is_complete = false;
  /// The median of the members' RosterReply::table_time.
  TimePoint table_time{};
  /// By zone: whether the members have nearly all of its shares. It omits later zones.
  std::vector<bool> reached_zones;

  /// So many fit in a datagram.
  static constexpr std::size_t max_zone_count = 1000;

  bool operator==(const RosterSummary&) const = default;
  RAS_FIELDS(roster, base_time, stack_kw, is_complete, table_time, reached_zones)
};

/// Coordinator to each field node, from format level 1. It is signed, and so must name its
/// recipient.
struct RosterPoll {
  TimePoint sent_at{};
  NodeId recipient;
  /// The recipient has answered a recent poll.
  bool is_member = false;
  /// To a substation that is in the newest roster.
  std::optional<RosterShare> share;
  /// To a detector that is a member.
  std::optional<RosterSummary> summary;

  RAS_FIELDS(sent_at, recipient, is_member, share, summary)
};

/// Field node to the sender of a RosterPoll. A detector sets only the first two members.
struct RosterReply {
  TimePoint poll_sent_at{};
  NodeId recipient;
  /// The substation's share in the default itself, before any gap.
  std::int32_t planned_start_kw = 0;
  std::int32_t planned_share_kw = 0;
  /// Its share and the whole stack, without the gaps of its last table.
  std::int32_t held_share_kw = 0;
  std::int32_t held_stack_kw = 0;
  /// What its shares can open now.
  std::int32_t load_kw = 0;
  /// The snapshot time of the newest version that it has held.
  TimePoint table_time{};
  ZoneId zone = 0;
  /// The sum of the planned shares in that zone.
  std::int32_t zone_share_kw = 0;

  RAS_FIELDS(poll_sent_at, recipient, planned_start_kw, planned_share_kw, held_share_kw,
             held_stack_kw, load_kw, table_time, zone, zone_share_kw)
};

/// A poll or a reply that is older than this is ignored.
inline constexpr Duration roster_poll_life = 2s;

}  // namespace ras
