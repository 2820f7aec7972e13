#include "arming/analysis/branch_screen.hpp"

#include <numeric>

#include "base/parallel_for.hpp"
#include "base/sort_unique.hpp"

namespace ras {
namespace {

/// The contingencies that can have the largest share in a set of set_size whose shares exceed
/// slack.
std::vector<ContingencyId> list_leading_members(const Eigen::ArrayXf& shares, std::size_t set_size,
                                                float slack) {
  std::vector<ContingencyId> ids;
  const float min_share = slack / static_cast<float>(set_size);
  if (shares.maxCoeff() <= min_share) {
    return ids;
  }
  float max_other_share = excluded_bound;
  for (ContingencyId id = 0; id < shares.size(); ++id) {
    if (shares[id] > min_share) {
      ids.push_back(id);
    } else {
      max_other_share = std::max(max_other_share, shares[id]);
    }
  }
  std::ranges::stable_sort(ids, std::greater{}, [&](ContingencyId id) { return shares[id]; });
  for (std::size_t index = 0; index < ids.size(); ++index) {
    float sum = 0;
    for (std::size_t member = index; member < index + set_size; ++member) {
      sum += member < ids.size() ? shares[ids[member]] : max_other_share;
    }
    if (sum <= slack) {
      ids.resize(index);
    }
  }
  return ids;
}

/// Holds scratch space, so each thread needs its own.
class BranchScreen {
 public:
  BranchScreen(const SearchScope& scope, const TransferBounds& transfers)
      : scope_(scope),
        transfers_(transfers),
        outages_(scope.table.get_outages()),
        exclusions_(Eigen::ArrayXf::Constant(scope.get_contingency_count(), excluded_bound)) {
    exclusions_(scope.participants) = 0;
  }

  std::vector<SuspectFlow> screen_rows(std::span<const std::uint32_t> rows) {
    scope_.compute_sensitivities(rows, sensitivities_);
    scope_.compute_ranges(rows, sensitivities_, ranges_);
    ranges_.lower *= -1;
    std::vector<SuspectFlow> suspects;
    for (const float direction : {1.0F, -1.0F}) {
      compute_max_envelopes(get_max_effects(direction));
      for (Eigen::Index index = 0; index < std::ssize(rows); ++index) {
        if (SuspectFlow flow = screen_flow(rows[index], index, direction); !flow.anchors.empty()) {
          suspects.push_back(std::move(flow));
        }
      }
    }
    return suspects;
  }

 private:
  const RowBlock& get_max_effects(float direction) const {
    return direction > 0 ? ranges_.upper : ranges_.lower;
  }

  void compute_max_envelopes(const RowBlock& max_effects) {
    max_envelopes_.setZero(Eigen::NoChange, scope_.get_contingency_count());
    for (const ContingencyId id : scope_.participants) {
      for (const ShedEnvelope::Partner& partner : scope_.envelope.get_partners(id)) {
        if (partner.is_owner) {
          max_envelopes_.col(id) =
              max_envelopes_.col(id).max(max_effects.col(partner.envelope_part));
        }
      }
    }
  }

  /// A member can own both of its pairs, but only one of them lacks the anchor.
  SuspectFlow screen_flow(std::uint32_t row, Eigen::Index index, float direction) {
    SuspectFlow flow{.row = row,
                     .direction = direction,
                     .base = direction * outages_.get_intact_flows()[row],
                     .distribution = direction * outages_.get_outage_columns().row(row),
                     .own_contingencies = outages_.list_own_contingencies(row)};
    const auto max_effects = get_max_effects(direction).row(index).transpose();
    owned_envelopes_ = max_envelopes_.row(index).transpose();
    const auto& [center, radius] = transfers_.get_transfers_mw();
    shares_ = flow.distribution * center + flow.distribution.abs() * radius +
              max_effects.head(center.size()) + 2 * owned_envelopes_ + exclusions_;
    shares_(flow.own_contingencies) = excluded_bound;
    const auto anchors = list_leading_members(
        shares_, 3, 1 - bound_tolerance - flow.base - outages_.get_base_margin(row));
    if (!anchors.empty()) {
      flow.max_effects = max_effects;
      flow.prefix_sums = direction * scope_.prefix_index.compute_sums(sensitivities_, index);
    }
    for (const ContingencyId anchor : anchors) {
      add_pairs(anchor, flow);
      // The remaining triples do not contain this anchor.
      owned_envelopes_[anchor] = excluded_bound;
    }
    return flow;
  }

  void add_pairs(ContingencyId anchor, SuspectFlow& flow) {
    const EntryWeights& entry = transfers_.get_single_weights(anchor);
    const float factor = flow.distribution[anchor];
    const Outage outage(outages_, {anchor});
    const float single_flow = flow.base + entry.compute_effect(flow.prefix_sums) +
                              factor * transfers_.get_single_power_mw(anchor) +
                              flow.direction * outage.compute_unit_effect(flow.row);
    const auto& [center, radius] = transfers_.get_transfers_mw();
    const IntervalMatrix& power_shares = transfers_.get_power_shares_mw();
    const auto distribution = flow.distribution + factor * transfers_.get_couplings_into(anchor);
    shares_ = distribution * center + distribution.abs() * radius +
              factor * power_shares.center.col(anchor) +
              std::abs(factor) * power_shares.radius.col(anchor) +
              flow.max_effects.head(center.size()) + owned_envelopes_ + exclusions_;
    for (const auto [other, part, is_owner] : scope_.envelope.get_partners(anchor)) {
      shares_[other] += flow.max_effects[part];
    }
    shares_(flow.own_contingencies) = excluded_bound;
    shares_[anchor] = excluded_bound;
    // An exact margin takes a solve for the row.
    const float max_flow = single_flow + outage.compute_max_margin(flow.row);
    if (list_leading_members(shares_, 2, 1 - bound_tolerance - max_flow).empty()) {
      return;
    }
    const float slack = 1 - single_flow -
                        outage.compute_superset_margin(
                            flow.row, transfers_.get_single_loads(anchor), flow.direction);
    if (scope_.applies_gains && slack < 0) {
      return;
    }
    auto seconds = list_leading_members(shares_, 2, slack - bound_tolerance);
    std::erase_if(seconds,
                  [&](auto second) { return scope_.insecure_pairs.contains(anchor, second); });
    if (!seconds.empty()) {
      flow.anchors.push_back({anchor, std::move(seconds)});
    }
  }

  const SearchScope& scope_;
  const TransferBounds& transfers_;
  const OutageModel& outages_;
  /// 0 for a participant, and otherwise excluded_bound.
  Eigen::ArrayXf exclusions_;
  RowBlock sensitivities_;
  /// With lower negated: the largest effect in the negative direction.
  EffectRanges ranges_;
  /// By contingency: the largest effect of any envelope that it owns, in the present direction.
  RowBlock max_envelopes_;
  Eigen::ArrayXf owned_envelopes_;
  Eigen::ArrayXf shares_;
};

}  // namespace

std::vector<SuspectFlow> list_suspect_flows(const SearchScope& scope,
                                            const TransferBounds& transfers) {
  std::vector<std::uint32_t> rows(scope.table.get_outages().get_monitored_count());
  std::iota(rows.begin(), rows.end(), 0);
  std::vector<std::vector<SuspectFlow>> blocks(rows.size() / row_block_size + 1);
  run_parallel_chunks(
      rows.size(), row_block_size, scope.thread_count,
      [&, screen = BranchScreen(scope, transfers)](std::size_t begin, std::size_t size) mutable {
        blocks[begin / row_block_size] = screen.screen_rows({&rows[begin], size});
      });
  std::vector<SuspectFlow> suspects;
  for (std::vector<SuspectFlow>& block : blocks) {
    std::ranges::move(block, std::back_inserter(suspects));
  }
  return suspects;
}

}  // namespace ras
