#include "field/substation/roster_shares.hpp"

#include <algorithm>

namespace ras {
namespace {

/// The position in the roster that a summed loss reaches.
std::int64_t compute_roster_position_kw(const RosterStart& start, const LossInterval& losses,
                                        std::int64_t headroom_kw, std::int64_t loss_kw) {
  return std::max(0, start.start_kw) + std::max(loss_kw, headroom_kw) -
         std::max(losses.reported_start_kw, headroom_kw);
}

}  // namespace

void RosterShares::add_share(const RosterShare& share) {
  if (find_share(share.roster) == nullptr) {
    shares_[added_count_++ % shares_.size()] = share;
  }
}

const RosterShare* RosterShares::find_share(RosterId roster) const {
  const auto* const held = std::ranges::find_if(
      shares_, [&](const auto& share) { return share && share->roster == roster; });
  return held == shares_.end() ? nullptr : &**held;
}

std::int64_t compute_roster_share_kw(const DefaultCommon& common, const RosterStart& start,
                                     const RosterShare& share, const LossInterval& losses) {
  const std::int64_t headroom_kw = share.has_headroom ? common.headroom_kw : 0;
  const auto compute_covered_kw = [&](std::int64_t loss_kw) {
    return std::clamp<std::int64_t>(
        compute_roster_position_kw(start, losses, headroom_kw, loss_kw) - share.start_kw, 0,
        std::max(0, share.share_kw));
  };
  return compute_covered_kw(losses.end_kw) - compute_covered_kw(losses.start_kw);
}

std::int64_t compute_excess_share_kw(const DefaultCommon& common,
                                     const DefaultSubstation& substation, const RosterStart& start,
                                     const LossInterval& losses) {
  const auto compute_covered_kw = [&](std::int64_t loss_kw) {
    const std::int64_t excess_kw = std::max<std::int64_t>(
        0, compute_roster_position_kw(start, losses, common.headroom_kw, loss_kw) - start.stack_kw);
    return compute_covered_share_kw(
        common, substation,
        std::max<std::int64_t>(losses.reported_start_kw, common.headroom_kw) + excess_kw);
  };
  return compute_covered_kw(losses.end_kw) - compute_covered_kw(losses.start_kw);
}

}  // namespace ras
