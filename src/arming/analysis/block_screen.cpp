#include "arming/analysis/block_screen.hpp"

#include "base/vectorized.hpp"

namespace ras {
namespace {

constexpr Eigen::Index rows_per_block = BlockNorms::block_size;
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
  const OutageModel& outages = table.get_outages();
  const Eigen::Index count = outages.get_monitored_count();
  max_margins_ =
      outages.get_exposure().get_max_margins().head(count).array().max(outages.get_min_margin());
  const Eigen::ArrayXf spares =
      1 - min_spare_capacity / 10 - outages.get_base_flows().array().abs() - max_margins_;
  scales_ = spares.max(min_spare_capacity).inverse();
  tight_blocks_.resize(count / rows_per_block);
  for (Eigen::Index block = 0; block < tight_blocks_.size(); ++block) {
    tight_blocks_[block] =
        spares.segment<rows_per_block>(block * rows_per_block).minCoeff() < min_spare_capacity ? 1
                                                                                               : 0;
  }
}

BlockNorms::Operand BlockNorms::make_operand(const float* values, CachedNorms& cached) const {
  std::call_once(cached.compute_flag, [&] {
    using Blocks = Eigen::Array<float, rows_per_block, Eigen::Dynamic>;
    cached.norms = (Blocks::Map(values, rows_per_block, get_block_count()).abs() *
                    Blocks::Map(scales_.data(), rows_per_block, get_block_count()))
                       .colwise()
                       .maxCoeff();
  });
  return {values, cached.norms.data()};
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
    const RankSet& own = table_.get_singles()[id].shed.members;
    const auto is_covered_by = [&](ContingencyId other) {
      const RankSet& others = table_.get_singles()[other].shed.members;
      const std::size_t count = own.count_shared(own);
      return std::pair(others.count_shared(others), other) > std::pair(count, id) &&
             2 * own.count_shared(others) > count;
    };
    if (!own.empty() && std::ranges::none_of(contingencies, [&](ContingencyId other) {
          return other != id && is_covered_by(other);
        })) {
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
  block_bounds_ = norms_.get_tight_blocks();
  run_vectorized([operands = std::span<const WeightedOperand>(operands_),
                  bounds = block_bounds_.data(), count = block_bounds_.size()] {
    for (const WeightedOperand& item : operands) {
      const float weight = std::abs(item.flow_weight) + item.margin_weight;
      const float* const norms = item.operand.norms;
#pragma omp simd
      for (Eigen::Index block = 0; block < count; ++block) {
        bounds[block] += weight * norms[block];
      }
    }
  });
  open_blocks_.resize(block_bounds_.size() + 1);
  std::size_t open_count = 0;
  for (Eigen::Index block = 0; block < block_bounds_.size(); ++block) {
    open_blocks_[open_count] = block;
    open_count += block_bounds_[block] < 1 ? 0 : 1;
  }
  open_blocks_.resize(open_count);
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
          suspect_rows_.push_back({static_cast<std::uint32_t>(begin + row), flows[row]});
        }
      }
    };
    for (const Eigen::Index block : open_blocks_) {
      evaluate_rows(block * rows_per_block, std::integral_constant<Eigen::Index, rows_per_block>{});
    }
    evaluate_rows(norms_.get_block_count() * rows_per_block, base_flows.size() % rows_per_block);
  });
}

bool BlockScreen::is_secure(const Outage& outage, const ContingencySet& contingencies,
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
  return std::ranges::all_of(suspect_rows_, [&](const SuspectRow& item) {
    return std::abs(item.flow) +
               outage.compute_margin(item.row, shed_loads_, std::copysign(1.0F, item.flow)) <=
           1 - screen_tolerance;
  });
}

}  // namespace ras
