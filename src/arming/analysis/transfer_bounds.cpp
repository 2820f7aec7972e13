#include "arming/analysis/transfer_bounds.hpp"

#include <numeric>

#include "base/parallel_for.hpp"
#include "base/sort_unique.hpp"

namespace ras {
namespace {

/// A pair is strongly coupled if either member takes more than this share of the other's transfer.
constexpr float max_weak_coupling = 0.05F;
constexpr int weak_iteration_count = 3;
/// Above this, a triple cannot split the grid, whatever the rounding error.
constexpr float min_clear_determinant = 1e-2F;
/// Keeps the bounds of a triple that splits the grid finite.
constexpr float min_pivot = 1e-6F;

/// The sum of the two largest values, or more if they are negative.
float sum_two_largest(const Eigen::ArrayXf& values) {
  float largest = 0;
  float second = 0;
  for (const float value : values) {
    if (value > second) {
      second = std::min(value, largest);
      largest = std::max(value, largest);
    }
  }
  return largest + second;
}

}  // namespace

TransferBounds::TransferBounds(const SearchScope& scope)
    : scope_(scope),
      single_weights_(scope.get_contingency_count()),
      single_loads_(single_weights_.size()) {
  const OutageModel& outages = scope.table.get_outages();
  const Eigen::Index count = scope.get_contingency_count();
  couplings_.setZero(count, count);
  loses_supply_ = unshed_powers_mw_ = single_powers_mw_ = single_drifts_mw_ =
      Eigen::ArrayXf::Zero(count);
  compute_element_ranges();
  CaseEntry entry = scope.table.make_case_entry();
  for (const ContingencyId id : scope.participants) {
    couplings_.col(id) = outages.get_outage_columns().col(id).tail(count);
    couplings_(id, id) = 0;
    loses_supply_[id] = scope.table.get_max_loss(id) > 0 ? 1 : 0;
    unshed_powers_mw_[id] = float(scope.applies_gains ? outages.get_gain(id) : 1) *
                            outages.get_intact_flows()[outages.get_element_row(id)];
    scope.table.compute_members({id}, entry);
    scope.prefix_index.compute_weights(entry.shed.members, single_weights_[id]);
    single_powers_mw_[id] = compute_power_mw(id, single_weights_[id]) +
                            Outage(outages, {id}).compute_unit_effect(outages.get_element_row(id));
    scope.table.get_order().list_shed_loads(entry.shed.members, single_loads_[id]);
    single_drifts_mw_[id] = outages.compute_power_drift_mw(id, single_loads_[id]);
  }
  transposed_couplings_ = couplings_.transpose();
  compute_power_shares();

  const IntervalVector powers_mw = compute_power_bounds();
  Range range;
  bound_weak_triples(powers_mw, range);
  bound_strong_triples(powers_mw, range);
  transfers_mw_ = IntervalVector::from_bounds(range.lower, range.upper);
}

void TransferBounds::compute_element_ranges() {
  const Eigen::Index count = scope_.get_contingency_count();
  prefix_sums_.resize(scope_.prefix_index.get_sum_count(), count);
  part_effects_mw_.center.resize(count, scope_.envelope.get_part_count());
  part_effects_mw_.radius.resize(count, scope_.envelope.get_part_count());
  std::vector<std::uint32_t> rows(count);
  std::iota(rows.begin(), rows.end(), scope_.table.get_outages().get_element_row(0));
  run_parallel_chunks(rows.size(), row_block_size, scope_.thread_count,
                      [&, block = RowBlock(), ranges = EffectRanges()](std::size_t begin,
                                                                       std::size_t size) mutable {
                        scope_.compute_sensitivities({&rows[begin], size}, block);
                        scope_.compute_ranges({&rows[begin], size}, block, ranges);
                        const auto first = Eigen::Index(begin);
                        const auto height = Eigen::Index(size);
                        part_effects_mw_.center.middleRows(first, height) =
                            (ranges.upper + ranges.lower).topRows(height) / 2;
                        part_effects_mw_.radius.middleRows(first, height) =
                            (ranges.upper - ranges.lower).topRows(height) / 2;
                        for (Eigen::Index row = 0; row < height; ++row) {
                          prefix_sums_.col(first + row) =
                              scope_.prefix_index.compute_sums(block, row);
                        }
                      });
}

/// The envelope of the two other members is charged to its owner.
void TransferBounds::compute_power_shares() {
  const Eigen::Index count = scope_.get_contingency_count();
  const Eigen::ArrayXXf& center = part_effects_mw_.center;
  const Eigen::ArrayXXf& radius = part_effects_mw_.radius;
  partner_effects_mw_ = {center.leftCols(count), radius.leftCols(count)};
  IntervalMatrix shares = partner_effects_mw_;
  run_parallel_for(count, scope_.thread_count, [&](ContingencyId id) {
    Eigen::ArrayXf lower = Eigen::ArrayXf::Zero(count);
    Eigen::ArrayXf upper = lower;
    for (const auto [other, part, is_owner] : scope_.envelope.get_partners(id)) {
      if (is_owner) {
        lower = lower.min(center.col(part) - radius.col(part));
        upper = upper.max(center.col(part) + radius.col(part));
      }
      partner_effects_mw_.center(other, id) += center(other, part);
      partner_effects_mw_.radius(other, id) += radius(other, part);
    }
    shares.center.col(id) = partner_effects_mw_.center.col(id) + (upper + lower) / 2;
    shares.radius.col(id) = partner_effects_mw_.radius.col(id) + (upper - lower) / 2;
    shares.center(id, id) = shares.radius(id, id) = 0;
  });
  power_shares_mw_ = {shares.center.transpose(), shares.radius.transpose()};
  transposed_partner_effects_mw_ = {partner_effects_mw_.center.transpose(),
                                    partner_effects_mw_.radius.transpose()};
}

IntervalVector TransferBounds::compute_power_bounds() const {
  Eigen::ArrayXf lower = single_powers_mw_ - single_drifts_mw_;
  Eigen::ArrayXf upper = single_powers_mw_ + single_drifts_mw_;
  const auto& [center, radius] = power_shares_mw_;
  for (const ContingencyId id : scope_.participants) {
    lower[id] -= sum_two_largest(radius.col(id) - center.col(id));
    upper[id] += sum_two_largest(radius.col(id) + center.col(id));
  }
  return IntervalVector::from_bounds(lower, upper);
}

/// Each iteration turns a valid bound on the magnitudes of the transfers into a tighter one.
void TransferBounds::bound_weak_triples(const IntervalVector& powers_mw, Range& range) const {
  const Eigen::ArrayXf max_powers_mw = powers_mw.center.abs() + powers_mw.radius;
  Eigen::ArrayXf magnitudes_mw = Eigen::ArrayXf::Constant(
      max_powers_mw.size(), max_powers_mw.maxCoeff() / (1 - 2 * max_weak_coupling));
  Eigen::ArrayXf additions_mw = Eigen::ArrayXf::Zero(max_powers_mw.size());
  for (int iteration = 0; iteration < weak_iteration_count; ++iteration) {
    for (const ContingencyId id : scope_.participants) {
      additions_mw[id] =
          sum_two_largest(get_couplings_into(id).abs().min(max_weak_coupling) * magnitudes_mw);
    }
    magnitudes_mw = max_powers_mw + additions_mw;
  }
  range = {powers_mw.center - powers_mw.radius - additions_mw,
           powers_mw.center + powers_mw.radius + additions_mw};
}

void TransferBounds::bound_strong_triples(const IntervalVector& powers_mw, Range& range) {
  const std::vector<ContingencyId>& participants = scope_.participants;
  std::vector<Range> ranges(participants.size());
  std::vector<std::vector<ContingencySet>> splitting_triples(participants.size());
  run_parallel_for(participants.size(), scope_.thread_count, [&](std::size_t index) {
    const ContingencyId first = participants[index];
    ranges[index] = range;
    for (const ContingencyId second : std::span(participants).first(index)) {
      const float coupling = std::max(std::abs(couplings_(second, first)),
                                      std::abs(transposed_couplings_(second, first)));
      if (coupling > max_weak_coupling && !scope_.insecure_pairs.contains(first, second)) {
        include_strong_pair({first, second}, powers_mw, ranges[index], splitting_triples[index]);
      }
    }
  });
  for (const auto& [lower, upper] : ranges) {
    range.lower = range.lower.min(lower);
    range.upper = range.upper.max(upper);
  }
  splitting_triples_ = merge_unique(splitting_triples);
}

void TransferBounds::include_strong_pair(const ContingencySet& pair,
                                         const IntervalVector& powers_mw, Range& range,
                                         std::vector<ContingencySet>& splitting_triples) const {
  const Eigen::Index count = scope_.get_contingency_count();
  const Eigen::Vector2f radii_mw(powers_mw.radius[pair[0]], powers_mw.radius[pair[1]]);
  ThirdBounds bounds{.powers_mw = {powers_mw.center[pair[0]], powers_mw.center[pair[1]]},
                     .transfers_mw = powers_mw};
  for (Eigen::Index member = 0; member < 2; ++member) {
    bounds.power_changes_mw[member] = {Eigen::ArrayXf::Zero(count),
                                       Eigen::ArrayXf::Constant(count, radii_mw[member])};
  }
  solve_thirds(pair, bounds);

  // A contingency that is no third keeps a transfer of 0, which gives the pair's own transfers.
  IntervalVector thirds = {Eigen::ArrayXf::Zero(count), Eigen::ArrayXf::Zero(count)};
  const float min_clear_pivot = min_clear_determinant * std::abs(bounds.inverse_coupling(0, 0));
  for (const ContingencyId third : scope_.participants) {
    if (!scope_.is_third(pair, third)) {
      continue;
    }
    if (std::abs(bounds.pivots[third]) < min_clear_pivot) {
      if (const ContingencySet triple = {pair[0], pair[1], third};
          Outage(scope_.table.get_outages(), triple).splits_grid()) {
        splitting_triples.push_back(triple);
        continue;
      }
    }
    const float center = thirds.center[third] = bounds.transfers_mw.center[third];
    const float radius = thirds.radius[third] = bounds.transfers_mw.radius[third];
    range.lower[third] = std::min(range.lower[third], center - radius);
    range.upper[third] = std::max(range.upper[third], center + radius);
  }
  for (Eigen::Index member = 0; member < 2; ++member) {
    const Eigen::Vector2f weights = bounds.inverse_coupling.row(member);
    const Eigen::ArrayXf factors =
        weights[0] * get_couplings_into(pair[0]) + weights[1] * get_couplings_into(pair[1]);
    const auto center = weights.dot(bounds.powers_mw) + factors * thirds.center;
    const auto radius = weights.cwiseAbs().dot(radii_mw) + factors.abs() * thirds.radius;
    const ContingencyId id = pair[member];
    range.lower[id] = std::min(range.lower[id], (center - radius).minCoeff());
    range.upper[id] = std::max(range.upper[id], (center + radius).maxCoeff());
  }
}

/// Eliminates the pair's two transfers from the equation of the third.
void TransferBounds::solve_thirds(const ContingencySet& pair, ThirdBounds& bounds) const {
  const Outage outage(scope_.table.get_outages(), pair);
  bounds.inverse_coupling = outage.get_inverse_coupling().topLeftCorner<2, 2>().cast<float>();
  auto& [center, radius] = bounds.transfers_mw;
  bounds.pivots.setOnes(center.size());
  Eigen::ArrayXf factors;
  for (Eigen::Index member = 0; member < 2; ++member) {
    factors = couplings_.col(pair[0]) * bounds.inverse_coupling(0, member) +
              couplings_.col(pair[1]) * bounds.inverse_coupling(1, member);
    center += factors * (bounds.powers_mw[member] + bounds.power_changes_mw[member].center);
    radius +=
        factors.abs() * (bounds.power_drifts_mw[member] + bounds.power_changes_mw[member].radius);
    bounds.pivots -= factors * get_couplings_into(pair[member]);
  }
  factors = bounds.pivots / bounds.pivots.square().max(min_pivot * min_pivot);
  center *= factors;
  radius *= factors.abs();
}

void TransferBounds::compute_power_changes(ContingencyId member, ContingencyId other,
                                           const Eigen::ArrayXf& extends_lists,
                                           IntervalVector& changes_mw) const {
  const auto& [center, radius] = part_effects_mw_;
  changes_mw.center = transposed_partner_effects_mw_.center.col(member);
  changes_mw.radius = transposed_partner_effects_mw_.radius.col(member);
  for (const auto [third, part, is_owner] : scope_.envelope.get_partners(other)) {
    changes_mw.center[third] += center(member, part);
    changes_mw.radius[third] += radius(member, part);
  }
  if (const auto partner = scope_.envelope.find_partner(member, other)) {
    changes_mw.center += extends_lists * center(member, partner->get_extension_part());
    changes_mw.radius += extends_lists * radius(member, partner->get_extension_part());
  }
}

void TransferBounds::compute_third_bounds(const ContingencySet& pair, const EntryWeights& entry,
                                          ThirdBounds& bounds) const {
  const OutageModel& outages = scope_.table.get_outages();
  const UnitIndices units = outages.list_tripped_units(pair);
  bounds.extends_lists = loses_supply_;
  for (const ContingencyId member : pair) {
    for (const ShedEnvelope::Partner& partner : scope_.envelope.get_partners(member)) {
      bounds.extends_lists[partner.other] = 1;
    }
  }
  auto& [center, radius] = bounds.transfers_mw;
  center = single_powers_mw_;
  radius = single_drifts_mw_;
  if (const auto partner = scope_.envelope.find_partner(pair[0], pair[1])) {
    center += part_effects_mw_.center.col(partner->envelope_part);
    radius += part_effects_mw_.radius.col(partner->envelope_part);
  }
  for (Eigen::Index member = 0; member < 2; ++member) {
    const ContingencyId id = pair[member];
    IntervalVector& changes_mw = bounds.power_changes_mw[member];
    compute_power_changes(id, pair[1 - member], bounds.extends_lists, changes_mw);
    const std::uint32_t row = outages.get_element_row(id);
    bounds.powers_mw[member] =
        compute_power_mw(id, entry) + outages.get_unit_effects().compute_effect(units, row);
    bounds.power_drifts_mw[member] =
        outages.get_exposure().get_max_margins()[row] +
        outages.bound_capacity_effect(row, outages.compute_deficit_mw(pair)) +
        outages.get_unit_effects().bound_error(units, {{row, row, row, row}, {1}});
    center += partner_effects_mw_.center.col(id);
    radius += partner_effects_mw_.radius.col(id);
  }
  solve_thirds(pair, bounds);
}

}  // namespace ras
