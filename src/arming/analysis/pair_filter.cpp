#include "arming/analysis/pair_filter.hpp"

#include "arming/analysis/single_exposure.hpp"
#include "base/parallel_for.hpp"
#include "base/vectorized.hpp"

namespace ras {
namespace {

constexpr int partner_count = 16;
/// One value, or one bit, for each partner of a block.
using PartnerValues = Eigen::Array<float, partner_count, 1>;
using PartnerMask = std::uint16_t;

/// A smaller determinant of the coupling amplifies the rounding of floats.
constexpr float min_superposed_determinant = 0.02F;
/// Two entries with more buses than this can share so many that a power flow is faster.
constexpr std::size_t max_shared_bus_count = 64;
/// This many PartnerRows fit into the first-level cache.
constexpr std::size_t rows_per_transposition = 64;

PartnerValues expand_mask(PartnerMask mask) {
  static constexpr std::array<std::uint32_t, partner_count> bits = {
      1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 2048, 4096, 8192, 16384, 32768};
  PartnerValues values;
#pragma omp simd
  for (int lane = 0; lane < partner_count; ++lane) {
    values[lane] = (mask & bits[lane]) != 0 ? 1.0F : 0.0F;
  }
  return values;
}

/// The partners' values of one row of a flow vector. See SingleExposure.
struct PartnerRow {
  PartnerValues changes;
  PartnerValues added_margins;
  PartnerValues transfer_effects;
};

/// What the rows of a single need of its pair with each partner.
struct PairTerms {
  /// From the transfers of the singles alone.
  PartnerValues own_changes_mw;
  PartnerValues partner_changes_mw;
  /// What the margins of the transfers can gain: the single's on its exact margin, and the
  /// partner's on its SingleTotals::element_margin_mw.
  PartnerValues own_margins_mw;
  PartnerValues partner_margins_mw;
  PartnerValues imbalance_changes_mw;
  /// Of ExposedRow::min_change_mw: the rows up to this are exposed.
  PartnerValues exposures_mw;
  PartnerValues determinants;
};

/// Checks every single against partner_count consecutive contingencies, whose vectors then stay in
/// the cache. Holds scratch space, so each thread needs its own.
class PartnerBlock {
 public:
  /// rows are those that any single lists, and the element rows.
  PartnerBlock(const DraftTable& table, std::span<const SingleExposure> singles,
               std::span<const std::uint32_t> rows)
      : table_(table), outages_(table.get_outages()), singles_(singles), used_rows_(rows) {}

  void load_partners(ContingencyId first) {
    first_ = first;
    count_ = std::min<Eigen::Index>(partner_count, std::ssize(singles_) - first);
    rows_.resize(outages_.get_intact_flows().size());
    rank_masks_.assign(table_.get_order().feeders.size(), 0);
    unit_masks_.assign(table_.get_common().units.size(), 0);
    usable_ = large_ = 0;
    for (int lane = 0; lane < partner_count; ++lane) {
      load_partner(lane);
    }
    for (std::size_t begin = 0; begin < used_rows_.size(); begin += rows_per_transposition) {
      const std::size_t size = std::min(rows_per_transposition, used_rows_.size() - begin);
      for (int lane = 0; lane < partner_count; ++lane) {
        load_rows(lane, used_rows_.subspan(begin, size));
      }
    }
  }

  /// The first reads of check_single, each of which would wait for memory.
  void prefetch_single(ContingencyId id) const {
    const SingleExposure& single = singles_[id];
    if (!single.can_superpose) {
      return;
    }
    for (const float* const values : {single.changes.data(), single.added_margins.data(),
                                      outages_.get_outage_columns().col(id).data()}) {
      __builtin_prefetch(values + get_first_element_row());
      __builtin_prefetch(values + get_first_element_row() + count_ - 1);
    }
    __builtin_prefetch(single.added_margins.data() + outages_.get_element_row(id));
    __builtin_prefetch(single.rows.data());
    __builtin_prefetch(single.ranks.data());
  }

  /// The partners with which each row that the single exposes is secure.
  PartnerMask check_single(ContingencyId id) {
    const SingleExposure& single = singles_[id];
    PartnerMask partners = single.can_superpose ? exclude_unit_conflicts(single) : 0;
    partners &= single.buses.size() > max_shared_bus_count ? ~large_ : ~0;
    if (partners == 0) {
      return 0;
    }
    list_shared_loads(single, partners);
    const PairTerms terms = compute_pair_terms(id);
    float max_exposure_mw = 0;
    for (int lane = 0; lane < partner_count; ++lane) {
      if (!(std::abs(terms.determinants[lane]) >= min_superposed_determinant &&
            terms.exposures_mw[lane] <= single.max_change_mw)) {
        partners &= ~(1U << lane);
      } else if ((partners >> lane & 1) != 0) {
        max_exposure_mw = std::max(max_exposure_mw, terms.exposures_mw[lane]);
      }
    }
    return partners & ~find_overloads(single, terms, max_exposure_mw);
  }

 private:
  struct SharedLoad {
    /// Of its bus.
    const float* column = nullptr;
    PartnerValues loads_mw;
  };

  void load_partner(int lane) {
    static const SingleExposure absent;
    const SingleExposure& partner = lane < count_ ? singles_[first_ + lane] : absent;
    net_losses_mw_[lane] = partner.totals.net_loss_mw;
    deficits_mw_[lane] = partner.totals.deficit_mw;
    unit_shares_[lane] = partner.totals.unit_share;
    element_margins_mw_[lane] = partner.totals.element_margin_mw;
    element_slopes_[lane] = partner.totals.element_slope;
    unit_outputs_kw_.at(lane) = partner.totals.unit_output_kw;
    has_units_.at(lane) = !partner.units.empty();
    element_added_margins_mw_[lane] = 0;
    if (!partner.can_superpose) {
      return;
    }
    element_added_margins_mw_[lane] = partner.added_margins[get_first_element_row() + lane];
    const auto bit = static_cast<PartnerMask>(1U << lane);
    usable_ |= bit;
    large_ |= partner.buses.size() > max_shared_bus_count ? bit : 0;
    std::ranges::for_each(partner.ranks, [&](Rank rank) { rank_masks_[rank] |= bit; });
    std::ranges::for_each(partner.units, [&](std::uint32_t unit) { unit_masks_[unit] |= bit; });
  }

  void load_rows(int lane, std::span<const std::uint32_t> rows) {
    if ((usable_ >> lane & 1) == 0) {
      for (const std::uint32_t row : rows) {
        auto& [changes, added_margins, transfer_effects] = rows_[row];
        changes[lane] = added_margins[lane] = transfer_effects[lane] = 0;
      }
      return;
    }
    const SingleExposure& partner = singles_[first_ + lane];
    const auto column = outages_.get_outage_columns().col(first_ + lane);
    for (const std::uint32_t row : rows) {
      rows_[row].changes[lane] = partner.changes[row];
      rows_[row].added_margins[lane] = partner.added_margins[row];
      rows_[row].transfer_effects[lane] = column[row];
    }
  }

  Eigen::Index get_first_element_row() const { return outages_.get_element_row(first_); }

  /// The partners' element rows of a flow vector.
  PartnerValues read_element_rows(const float* values) const {
    values += get_first_element_row();
    if (count_ == partner_count) {
      return PartnerValues::Map(values);
    }
    PartnerValues padded = PartnerValues::Zero();
    std::copy_n(values, count_, padded.data());
    return padded;
  }

  /// The usable partners that neither trip nor lose one of the single's units, and stay within the
  /// cap on generation with it.
  PartnerMask exclude_unit_conflicts(const SingleExposure& single) const {
    PartnerMask partners = usable_;
    const auto exclude_partner = [&](ContingencyId id) {
      partners &= id - first_ < partner_count ? ~(1U << (id - first_)) : ~0U;
    };
    for (const std::uint32_t index : single.units) {
      const AvailableUnit& unit = outages_.get_unit_trips()->get_units()[index];
      partners &= ~unit_masks_[index];
      std::ranges::for_each(unit.radial_lines, exclude_partner);
      if (unit.contingency) {
        exclude_partner(*unit.contingency);
      }
    }
    for (int lane = 0; lane < partner_count && !single.units.empty(); ++lane) {
      if (single.totals.unit_output_kw + unit_outputs_kw_.at(lane) >
          outages_.get_unit_trips()->get_limits().cap_kw) {
        exclude_partner(first_ + lane);
      }
    }
    return partners;
  }

  void list_shared_loads(const SingleExposure& single, PartnerMask partners) {
    shared_loads_.clear();
    auto rank = single.ranks.begin();
    for (const auto [column, rank_count] : single.buses) {
      for (const auto end = rank + std::ptrdiff_t(rank_count); rank != end; ++rank) {
        const PartnerMask sharing = rank_masks_[*rank] & partners;
        if (sharing == 0) {
          continue;
        }
        if (shared_loads_.empty() || shared_loads_.back().column != column) {
          shared_loads_.push_back({column, PartnerValues::Zero()});
        }
        shared_loads_.back().loads_mw +=
            table_.get_order().feeders[*rank].load_mw * expand_mask(sharing);
      }
    }
  }

  /// The argument of the governors' response in Outage::compute_margin.
  PartnerValues compute_imbalances_mw(const SingleExposure& single) const {
    PartnerValues net_losses_mw = net_losses_mw_ + single.totals.net_loss_mw;
    for (const SharedLoad& shared : shared_loads_) {
      net_losses_mw += shared.loads_mw;
    }
    PartnerValues imbalances_mw = (deficits_mw_ + single.totals.deficit_mw)
                                      .min(outages_.get_capacity_effect().get_max_deficit_mw());
    for (int lane = 0; lane < partner_count; ++lane) {
      if (has_units_.at(lane) || !single.units.empty()) {
        imbalances_mw[lane] = outages_.get_unit_effects().scale_imbalance_mw(
            net_losses_mw[lane], unit_shares_[lane] + single.totals.unit_share);
      }
    }
    return imbalances_mw;
  }

  PairTerms compute_pair_terms(ContingencyId id) const {
    const SingleExposure& single = singles_[id];
    const std::uint32_t own_row = outages_.get_element_row(id);
    const PartnerRow& element = rows_[own_row];
    // What each member's single does to the other's element, and each transfer to the other.
    PartnerValues own_flows_mw = element.changes;
    PartnerValues partner_flows_mw = read_element_rows(single.changes.data());
    for (const auto& [column, loads_mw] : shared_loads_) {
      own_flows_mw -= loads_mw * column[own_row];
      partner_flows_mw -= loads_mw * read_element_rows(column);
    }
    const PartnerValues& own_couplings = element.transfer_effects;
    const PartnerValues partner_couplings =
        read_element_rows(outages_.get_outage_columns().col(id).data());
    PairTerms terms{.determinants = 1 - own_couplings * partner_couplings};
    const PartnerValues inverses = terms.determinants.inverse();
    terms.own_changes_mw = (own_flows_mw + own_couplings * partner_flows_mw) * inverses;
    terms.partner_changes_mw = (partner_flows_mw + partner_couplings * own_flows_mw) * inverses;

    // As Outage::compute_margin_weights.
    const PartnerValues imbalances_mw = compute_imbalances_mw(single);
    const PartnerValues own_drifts_mw = single.totals.element_margin_mw +
                                        single.added_margins[own_row] + element.added_margins +
                                        imbalances_mw.max(0) * single.totals.element_slope;
    const PartnerValues partner_drifts_mw = element_margins_mw_ + element_added_margins_mw_ +
                                            read_element_rows(single.added_margins.data()) +
                                            imbalances_mw.max(0) * element_slopes_;
    const PartnerValues partner_margins_mw =
        (partner_drifts_mw + partner_couplings.abs() * own_drifts_mw) * inverses.abs();
    const PartnerValues coupled_margins_mw = own_couplings.abs() * partner_margins_mw;
    terms.imbalance_changes_mw = (imbalances_mw - single.imbalance_mw).abs();
    terms.own_margins_mw = element.added_margins + coupled_margins_mw +
                           terms.imbalance_changes_mw * single.element_margin_slope;
    terms.partner_margins_mw = partner_margins_mw - element_margins_mw_;
    terms.exposures_mw = terms.own_changes_mw.abs() + own_drifts_mw + coupled_margins_mw -
                         single.totals.element_margin_mw;
    return terms;
  }

  /// A row that both members list is left to the one that adds more to its margin, since the bound
  /// is exact for that member.
  PartnerMask find_overloads(const SingleExposure& single, const PairTerms& terms,
                             float max_exposure_mw) const {
    return run_vectorized([&] {
      std::array<std::uint32_t, partner_count> failures{};
      for (const ExposedRow& exposed : single.rows) {
        if (exposed.min_change_mw > max_exposure_mw) {
          break;
        }
        const PartnerRow& row = rows_[exposed.row];
        std::array<float, partner_count> shared_effects{};
        for (const SharedLoad& shared : shared_loads_) {
          const float effect = shared.column[exposed.row];
#pragma omp simd
          for (int lane = 0; lane < partner_count; ++lane) {
            shared_effects[lane] += effect * shared.loads_mw[lane];
          }
        }
#pragma omp simd
        for (int lane = 0; lane < partner_count; ++lane) {
          const float flow = exposed.flow + row.changes[lane] - shared_effects[lane] +
                             exposed.transfer_effect * terms.own_changes_mw[lane] +
                             row.transfer_effects[lane] * terms.partner_changes_mw[lane];
          const float margin =
              std::abs(row.added_margins[lane]) +
              std::abs(exposed.transfer_effect) * terms.own_margins_mw[lane] +
              std::abs(row.transfer_effects[lane]) * terms.partner_margins_mw[lane] +
              exposed.margin_slope * terms.imbalance_changes_mw[lane];
          // Masks and not conditions, so that the loop is vectorized. A NaN fails.
          failures[lane] |= (-row.added_margins[lane] > exposed.added_margin ? 0U : 1U) &
                            ((flow + margin <= exposed.max_flow ? 0U : 1U) |
                             (flow - margin >= exposed.min_flow ? 0U : 1U));
        }
      }
      PartnerMask partners = 0;
      for (int lane = 0; lane < partner_count; ++lane) {
        partners |= failures[lane] << lane;
      }
      return partners;
    });
  }

  const DraftTable& table_;
  const OutageModel& outages_;
  std::span<const SingleExposure> singles_;
  std::span<const std::uint32_t> used_rows_;
  ContingencyId first_ = 0;
  Eigen::Index count_ = 0;
  /// The partners that can superpose.
  PartnerMask usable_ = 0;
  /// Those above max_shared_bus_count.
  PartnerMask large_ = 0;
  /// By row of a flow vector. Only used_rows_ are set.
  std::vector<PartnerRow> rows_;
  /// By rank, and by unit: the partners whose entries have it.
  std::vector<PartnerMask> rank_masks_;
  std::vector<PartnerMask> unit_masks_;
  /// The partners' SingleTotals.
  PartnerValues net_losses_mw_ = PartnerValues::Zero();
  PartnerValues deficits_mw_ = PartnerValues::Zero();
  PartnerValues unit_shares_ = PartnerValues::Zero();
  PartnerValues element_margins_mw_ = PartnerValues::Zero();
  PartnerValues element_slopes_ = PartnerValues::Zero();
  std::array<std::uint64_t, partner_count> unit_outputs_kw_{};
  std::array<bool, partner_count> has_units_{};
  /// Each partner's added margin on its own element row.
  PartnerValues element_added_margins_mw_ = PartnerValues::Zero();
  /// Of the present single.
  std::vector<SharedLoad> shared_loads_;
};

std::vector<std::uint32_t> list_used_rows(const OutageModel& outages,
                                          std::span<const SingleExposure> singles) {
  std::vector<std::uint8_t> is_exposed(outages.get_monitored_count());
  for (const SingleExposure& single : singles) {
    std::ranges::for_each(single.rows, [&](const ExposedRow& item) { is_exposed[item.row] = 1; });
  }
  std::vector<std::uint32_t> rows;
  for (std::uint32_t row = 0; row < outages.get_intact_flows().size(); ++row) {
    if (row >= is_exposed.size() || is_exposed[row] != 0) {
      rows.push_back(row);
    }
  }
  return rows;
}

}  // namespace

PairFilter::PairFilter(const DraftTable& table, std::span<const ContingencyId> participants,
                       std::size_t thread_count)
    : table_(table) {
  const Eigen::Index count = std::ssize(table.get_singles());
  secure_partners_.setConstant(count, (count + partner_count - 1) / partner_count, UINT16_MAX);
  for (const bool applies_gains : {true, false}) {
    std::vector<SingleExposure> singles(count);
    run_parallel_for(participants.size(), thread_count, [&](std::size_t index) {
      singles[participants[index]] = describe_exposure(table, participants[index], applies_gains);
    });
    const std::vector<std::uint32_t> rows = list_used_rows(table.get_outages(), singles);
    run_parallel_for(secure_partners_.cols(), thread_count,
                     [&, block = PartnerBlock(table, singles, rows)](Eigen::Index index) mutable {
                       block.load_partners(index * partner_count);
                       for (ContingencyId id = 0; id < count; ++id) {
                         block.prefetch_single(std::min<ContingencyId>(id + 1, count - 1));
                         secure_partners_(id, index) &= block.check_single(id);
                       }
                     });
    if (table.get_outages().has_unit_gains()) {
      break;
    }
  }
}

bool PairFilter::is_independent(const ContingencySet& pair) const {
  const auto is_secure_with = [&](ContingencyId id, ContingencyId partner) {
    return (secure_partners_(id, partner / partner_count) >> partner % partner_count & 1) != 0;
  };
  return is_secure_with(pair[0], pair[1]) && is_secure_with(pair[1], pair[0]) &&
         table_.compute_balance_depth(pair) == 0;
}

}  // namespace ras
