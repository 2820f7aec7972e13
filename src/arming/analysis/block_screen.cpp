#include "arming/analysis/block_screen.hpp"

#include "base/vectorized.hpp"

namespace ras {
namespace {

constexpr Eigen::Index rows_per_block = BlockNorms::block_size;
/// The norms are padded with 0 to a multiple of this.
constexpr Eigen::Index blocks_per_group = 32;
constexpr auto block_bits = [] {
  std::array<std::uint32_t, blocks_per_group> bits{};
  std::ranges::generate(bits, [index = 0]() mutable { return 1U << index++; });
  return bits;
}();
/// As fractions of a limit. The screen leaves a closer case to the power flow, which rounds
/// differently.
constexpr float screen_tolerance = 1e-5F;
constexpr float min_spare_capacity = 1e-2F;
/// Beyond these, a sparse solve and a pass over all rows are faster.
constexpr std::size_t max_bus_count = 200;
constexpr std::size_t max_pass_count = 30;

}  // namespace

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
  block_count_ = count / rows_per_block;
  tight_blocks_.setZero((block_count_ + blocks_per_group - 1) / blocks_per_group *
                        blocks_per_group);
  for (Eigen::Index block = 0; block < block_count_; ++block) {
    tight_blocks_[block] =
        spares.segment<rows_per_block>(block * rows_per_block).minCoeff() < min_spare_capacity ? 1
                                                                                               : 0;
  }
}

BlockNorms::Operand BlockNorms::make_operand(const float* values, const CachedNorms& cached) const {
  const Eigen::ArrayXf& norms = cached.get_or_compute([&]() -> Eigen::ArrayXf {
    using Blocks = Eigen::Array<float, rows_per_block, Eigen::Dynamic>;
    Eigen::ArrayXf padded = Eigen::ArrayXf::Zero(tight_blocks_.size());
    padded.head(block_count_) = (Blocks::Map(values, rows_per_block, get_block_count()).abs() *
                                 Blocks::Map(scales_.data(), rows_per_block, get_block_count()))
                                    .colwise()
                                    .maxCoeff();
    return padded;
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
                  count = norms_.get_tight_blocks().size()] {
    for (Eigen::Index begin = 0; begin < count; begin += blocks_per_group) {
      std::array<float, blocks_per_group> group{};
      float* const bounds = group.data();
      for (const WeightedOperand& item : operands) {
        const float weight = std::abs(item.flow_weight) + item.margin_weight;
        const float* const norms = item.operand.norms + begin;
#pragma omp simd
        for (Eigen::Index block = 0; block < blocks_per_group; ++block) {
          bounds[block] += weight * norms[block];
        }
      }
      std::uint32_t open_bits = 0;
#pragma omp simd reduction(| : open_bits)
      for (Eigen::Index block = 0; block < blocks_per_group; ++block) {
        open_bits |= bounds[block] + tight_blocks[begin + block] < 1 ? 0 : block_bits[block];
      }
      for (; open_bits != 0; open_bits &= open_bits - 1) {
        if (const Eigen::Index block = begin + std::countr_zero(open_bits);
            block < norms_.get_block_count()) {
          open_blocks_.push_back(block);
        }
      }
    }
  });
}

void BlockScreen::list_suspect_rows() {
  suspect_rows_.clear();
  const FlowVector& base_flows = table_.get_outages().get_base_flows();
  run_vectorized([&, operands = std::span<const WeightedOperand>(operands_),
                  base = base_flows.data(), max_margins = norms_.get_max_margins().data()] {
    const auto evaluate_rows = [&](Eigen::Index begin, auto size) {
      std::array<float, rows_per_block> flow_block{};
      std::array<float, rows_per_block> margin_block{};
      float* const flows = flow_block.data();
      float* const margins = margin_block.data();
      for (const WeightedOperand& item : operands) {
        const float* const values = item.operand.values + begin;
#pragma omp simd
        for (Eigen::Index row = 0; row < size; ++row) {
          flows[row] += item.flow_weight * values[row];
          margins[row] += item.margin_weight * std::abs(values[row]);
        }
      }
      int suspect_count = 0;
#pragma omp simd reduction(+ : suspect_count)
      for (Eigen::Index row = 0; row < size; ++row) {
        flows[row] += base[begin + row];
        margins[row] += max_margins[begin + row] + std::abs(flows[row]);
        suspect_count += margins[row] <= 1 - screen_tolerance ? 0 : 1;
      }
      for (Eigen::Index row = 0; suspect_count > 0 && row < size; ++row) {
        if (!(margins[row] <= 1 - screen_tolerance)) {
          suspect_rows_.push_back(
              {static_cast<std::uint32_t>(begin + row), flows[row], margins[row]});
        }
      }
    };
    for (const Eigen::Index block : open_blocks_) {
      evaluate_rows(block * rows_per_block, std::integral_constant<Eigen::Index, rows_per_block>{});
    }
    evaluate_rows(norms_.get_block_count() * rows_per_block, base_flows.size() % rows_per_block);
  });
}

bool BlockScreen::screen_entry(const Outage& outage, const ContingencySet& contingencies,
                               const RankSet& members) {
  if (!list_shed_operands(contingencies, members)) {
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
