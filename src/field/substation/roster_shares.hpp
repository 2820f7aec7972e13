#pragma once

#include <array>

#include "scheme/protocol/roster_messages.hpp"
#include "scheme/table/default_rule.hpp"

namespace ras {

/// A substation's shares of the latest rosters; see scheme/protocol/roster_messages.hpp.
class RosterShares {
 public:
  /// Replaces the oldest share, unless this one is held.
  void add_share(const RosterShare& share);
  /// Null if the substation holds no share of the roster.
  const RosterShare* find_share(RosterId roster) const;

 private:
  /// Several coordinators can poll at once, and a report can name the roster before the newest.
  std::array<std::optional<RosterShare>, 16> shares_;
  std::size_t added_count_ = 0;
};

/// The summed loss of the local default around one event.
struct LossInterval {
  /// As the report states it.
  std::int64_t reported_start_kw = 0;
  /// With the losses that were in flight.
  std::int64_t start_kw = 0;
  std::int64_t end_kw = 0;
};

/// What a member of the roster sheds for the interval.
std::int64_t compute_roster_share_kw(const DefaultCommon& common, const RosterStart& start,
                                     const RosterShare& share, const LossInterval& losses);
/// What any other substation sheds: its ordinary share of what the members cannot make up.
std::int64_t compute_excess_share_kw(const DefaultCommon& common,
                                     const DefaultSubstation& substation, const RosterStart& start,
                                     const LossInterval& losses);

}  // namespace ras
