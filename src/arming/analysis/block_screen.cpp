#include "arming/analysis/block_screen.hpp"

#include "base/vectorized.hpp"

namespace ras {
namespace {

constexpr Eigen::Index rows_per_block = BlockNorms::block_size;
/// One pass tests this many norms.
constexpr Eigen::Index blocks_per_group = 32;
/// As fractions of a limit. The screen leaves a closer case to the power flow, which rounds
/// differently.
constexpr float screen_tolerance = 1e-5F;
constexpr float min_spare_capacity = 1e-2F;
/// Beyond these, a sparse solve and a pass over all rows are faster.
constexpr std::size_t max_bus_count = 200;
constexpr std::size_t max_pass_count = 30;

// The compiler keeps sums of these types in registers, whereas it stores those of an array.
constexpr Eigen::Index lane_count = 8;
using Lanes = float __attribute__((vector_size(lane_count * sizeof(float))));
using UnalignedLanes __attribute__((aligned(alignof(float)), may_alias)) = Lanes;
using LaneBits = std::uint32_t __attribute__((vector_size(sizeof(Lanes))));

const UnalignedLanes& view_lanes(const float* values, Eigen::Index index) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-reinterpret-cast): the type may alias.
  return reinterpret_cast<const UnalignedLanes*>(values)[index];
}

/// Bit i is set unless element i of the values is at most max_value. It is set for a NaN.
template <std::size_t Size>
std::uint32_t find_excess_bits(const std::array<Lanes, Size>& values, float max_value) {
  LaneBits lane_bits = {1, 2, 4, 8, 16, 32, 64, 128};
  LaneBits bits{};
#pragma GCC unroll 4
  for (const Lanes& lanes : values) {
    bits |= lanes <= max_value ? 0 : lane_bits;
    lane_bits <<= lane_count;
  }
  bits |= __builtin_shufflevector(bits, bits, 4, 5, 6, 7, 0, 1, 2, 3);
  bits |= __builtin_shufflevector(bits, bits, 2, 3, 0, 1, 6, 7, 4, 5);
  return bits[0] | bits[1];
}

Eigen::Index round_up_to_groups(Eigen::Index count) {
  return (count + blocks_per_group - 1) / blocks_per_group * blocks_per_group;
}

}  // namespace

Eigen::ArrayXf BlockNorms::arrange_norms(const auto& compute_norm) const {
  Eigen::ArrayXf norms =
      Eigen::ArrayXf::Zero(group_offset_ + round_up_to_groups(group_offset_ / blocks_per_group));
  for (Eigen::Index block = 0; block < block_count_; ++block) {
    norms[block] = compute_norm(get_first_row(block));
  }
  for (Eigen::Index group = 0; group < group_offset_ / blocks_per_group; ++group) {
    norms[group_offset_ + group] =
        norms.segment<blocks_per_group>(group * blocks_per_group).maxCoeff();
  }
  return norms;
}

BlockNorms::BlockNorms(const DraftTable& table)
    : table_(table),
      singles_(table.get_singles().size()),
      outages_(singles_.size()),
      units_(table.get_common().units.size()),
      buses_(table.get_outages().get_sensitivities().get_bus_count()) {
  for (const SingleEntry& single : table.get_singles()) {
    const RankSet& members = single.shed.members;
    member_counts_.push_back(members.count_shared(members));
  }
  const OutageModel& outages = table.get_outages();
  const Eigen::Index count = outages.get_monitored_count();
  max_margins_ =
      outages.get_exposure().get_max_margins().head(count).array().max(outages.get_min_margin());
  const Eigen::ArrayXf spares =
      1 - min_spare_capacity / 10 - outages.get_base_flows().array().abs() - max_margins_;
  scales_ = spares.max(min_spare_capacity).inverse();
  block_count_ = count < rows_per_block ? 0 : (count + rows_per_block - 1) / rows_per_block;
  group_offset_ = round_up_to_groups(block_count_);
  tight_blocks_ = arrange_norms([&](Eigen::Index row) {
    return spares.segment<rows_per_block>(row).minCoeff() < min_spare_capacity ? 1.0F : 0.0F;
  });
}

BlockNorms::Operand BlockNorms::make_operand(const float* values, const CachedNorms& cached) const {
  const Eigen::ArrayXf& norms = cached.get_or_compute([&] {
    using Block = Eigen::Array<float, rows_per_block, 1>;
    return arrange_norms([&](Eigen::Index row) {
      return (Block::Map(values + row).abs() * scales_.segment<rows_per_block>(row)).maxCoeff();
    });
  });
  return {values, norms.data()};
}

BlockNorms::Operand BlockNorms::get_single_effect(ContingencyId id) const {
  return make_operand(table_.get_singles()[id].shed.effect.data(), singles_[id]);
}

BlockNorms::Operand BlockNorms::get_outage_column(ContingencyId id) const {
  return make_operand(table_.get_outages().get_outage_columns().col(id).data(), outages_[id]);
}

BlockNorms::Operand BlockNorms::get_unit_column(std::uint32_t unit) const {
  return make_operand(table_.get_outages().get_unit_effects().get_column(unit).data(),
                      units_[unit]);
}

BlockNorms::Operand BlockNorms::get_bus_column(BusIndex bus) const {
  return make_operand(table_.get_outages().get_sensitivities().get_column(bus).data(), buses_[bus]);
}

BlockNorms::Operand BlockNorms::get_capacity_slopes() const {
  return make_operand(table_.get_outages().get_capacity_effect().get_slope_magnitudes().data(),
                      slopes_);
}

bool BlockScreen::list_shed_operands(const ContingencySet& contingencies, const RankSet& members) {
  // A single that is mostly within the others takes fewer columns than its overlap with them.
  ContingencySet counted;
  for (const ContingencyId id : contingencies) {
    const std::size_t count = norms_.get_member_count(id);
    const auto is_covered_by = [&](ContingencyId other) {
      return std::pair(norms_.get_member_count(other), other) > std::pair(count, id) &&
             2 * table_.get_singles()[id].shed.members.count_shared(
                     table_.get_singles()[other].shed.members) >
                 count;
    };
    if (count > 0 && std::ranges::none_of(contingencies, is_covered_by)) {
      counted.insert(id);
    }
  }
  table_.list_corrections(counted, members, corrections_);
  if (corrections_.size() > max_bus_count) {
    return false;
  }
  operands_.clear();
  for (const ContingencyId id : counted) {
    operands_.push_back({norms_.get_single_effect(id), 1});
  }
  for (const auto [bus, power_mw] : corrections_) {
    operands_.push_back({norms_.get_bus_column(bus), float(power_mw)});
  }
  return true;
}

void BlockScreen::add_outage_operands(const Outage& outage, const ContingencySet& contingencies) {
  struct ShedEffect {
    std::span<const WeightedOperand> operands;

    float operator[](Eigen::Index row) const {
      float effect = 0;
      for (const WeightedOperand& item : operands) {
        effect += item.flow_weight * item.operand.values[row];
      }
      return effect;
    }
  };
  const Eigen::Vector3f transfers_mw =
      outage.compute_transfers(ShedEffect{operands_}).cast<float>();
  const Outage::MarginWeights weights = outage.compute_margin_weights();
  for (Eigen::Index member = 0; member < std::ssize(contingencies); ++member) {
    operands_.push_back({norms_.get_outage_column(contingencies[member]), transfers_mw[member],
                         weights.drifts_mw[member]});
  }
  if (weights.deficit_mw > 0) {
    operands_.push_back({norms_.get_capacity_slopes(), 0, weights.deficit_mw});
  }
  const OutageModel& outages = table_.get_outages();
  for (const std::uint32_t unit : outage.get_units()) {
    operands_.push_back({norms_.get_unit_column(unit),
                         float(outages.get_unit_trips()->get_units()[unit].output_mw),
                         outages.get_unit_effects().get_max_error_mw(unit)});
  }
}

void BlockScreen::list_open_blocks() {
  open_blocks_.clear();
  run_vectorized([&, operands = std::span<const WeightedOperand>(operands_),
                  tight_blocks = norms_.get_tight_blocks().data(),
                  count = norms_.get_tight_blocks().size(), offset = norms_.get_group_offset()] {
    const auto find_open_bits = [&](Eigen::Index begin) {
      std::array<Lanes, blocks_per_group / lane_count> bounds;
#pragma GCC unroll 4
      for (Eigen::Index part = 0; part < std::ssize(bounds); ++part) {
        bounds[part] = view_lanes(tight_blocks + begin, part);
      }
      for (const WeightedOperand& item : operands) {
        const float weight = std::abs(item.flow_weight) + item.margin_weight;
#pragma GCC unroll 4
        for (Eigen::Index part = 0; part < std::ssize(bounds); ++part) {
          bounds[part] += weight * view_lanes(item.operand.norms + begin, part);
        }
      }
      return find_excess_bits(bounds, 1 - screen_tolerance);
    };
    for (Eigen::Index begin = offset; begin < count; begin += blocks_per_group) {
      for (std::uint32_t groups = find_open_bits(begin); groups != 0; groups &= groups - 1) {
        const Eigen::Index first = (begin - offset + std::countr_zero(groups)) * blocks_per_group;
        // A weight that is not finite opens the padding too.
        for (std::uint32_t blocks = first < offset ? find_open_bits(first) : 0; blocks != 0;
             blocks &= blocks - 1) {
          if (const Eigen::Index block = first + std::countr_zero(blocks);
              block < norms_.get_block_count()) {
            open_blocks_.push_back(block);
          }
        }
      }
    }
  });
}

void BlockScreen::list_suspect_rows() {
  suspect_rows_.clear();
  // Most of these miss the cache, and the branches below would make them wait for each other.
  for (const Eigen::Index block : open_blocks_) {
    const Eigen::Index begin = norms_.get_first_row(block);
    for (const WeightedOperand& item : operands_) {
      __builtin_prefetch(item.operand.values + begin);
      __builtin_prefetch(item.operand.values + begin + rows_per_block - 1);
    }
  }
  run_vectorized([&, operands = std::span<const WeightedOperand>(operands_),
                  base = table_.get_outages().get_base_flows().data(),
                  max_margins = norms_.get_max_margins().data()] {
    for (const Eigen::Index block : open_blocks_) {
      const Eigen::Index begin = norms_.get_first_row(block);
      std::array<Lanes, rows_per_block / lane_count> flows{};
      std::array<Lanes, flows.size()> margins{};
      for (const WeightedOperand& item : operands) {
#pragma GCC unroll 2
        for (Eigen::Index part = 0; part < std::ssize(flows); ++part) {
          const Lanes values = view_lanes(item.operand.values + begin, part);
          flows[part] += item.flow_weight * values;
          margins[part] += item.margin_weight * (values > -values ? values : -values);
        }
      }
#pragma GCC unroll 2
      for (Eigen::Index part = 0; part < std::ssize(flows); ++part) {
        const Lanes flow = flows[part] += view_lanes(base + begin, part);
        margins[part] += view_lanes(max_margins + begin, part) + (flow > -flow ? flow : -flow);
      }
      const Eigen::Index overlap = block * rows_per_block - begin;
      for (std::uint32_t rows = find_excess_bits(margins, 1 - screen_tolerance) >> overlap;
           rows != 0; rows &= rows - 1) {
        const Eigen::Index row = overlap + std::countr_zero(rows);
        suspect_rows_.push_back({static_cast<std::uint32_t>(begin + row),
                                 flows[row / lane_count][row % lane_count],
                                 margins[row / lane_count][row % lane_count]});
      }
    }
  });
}

bool BlockScreen::screen_entry(const Outage& outage, const ContingencySet& contingencies,
                               const RankSet& members) {
  if (norms_.get_block_count() == 0 || !list_shed_operands(contingencies, members)) {
    return false;
  }
  add_outage_operands(outage, contingencies);
  list_open_blocks();
  if (open_blocks_.size() * corrections_.size() >
      max_pass_count * std::size_t(norms_.get_block_count())) {
    return false;
  }
  list_suspect_rows();
  std::erase_if(suspect_rows_, [&](const SuspectRow& item) { return outage.opens_row(item.row); });
  if (!suspect_rows_.empty()) {
    table_.get_order().list_shed_loads(members, shed_loads_);
  }
  // Once the worst row has its exact margin, the bounds of most others are below it.
  if (const auto highest = std::ranges::max_element(suspect_rows_, {}, &SuspectRow::max_fraction);
      highest != suspect_rows_.end()) {
    std::iter_swap(suspect_rows_.begin(), highest);
  }
  Loading worst{.fraction = 1 - screen_tolerance};
  for (const auto [row, flow, max_fraction] : suspect_rows_) {
    if (!(max_fraction <= worst.fraction)) {
      const float direction = std::copysign(1.0F, flow);
      const float margin = outage.compute_margin(row, shed_loads_, direction);
      if (!(std::abs(flow) + margin <= worst.fraction)) {
        worst = {row, direction, std::abs(flow) + margin, margin};
      }
    }
  }
  overload_.reset();
  if (worst.fraction > 1 + screen_tolerance) {
    if (!outage.get_units().empty()) {
      worst.margin_slope = outage.compute_margin_slope(worst.row, shed_loads_, worst.direction);
    }
    overload_ = worst;
  }
  return overload_ || worst.fraction <= 1 - screen_tolerance;
}

double BlockScreen::compute_max_overload_mw() const {
  double overload_mw = 0;
  for (const SuspectRow& item : suspect_rows_) {
    const double limit_mw = table_.get_outages().get_monitored({item.row}).limit_mw;
    overload_mw = std::max(overload_mw, (std::abs(item.flow) - 1) * limit_mw);
  }
  return overload_mw;
}

}  // namespace ras
