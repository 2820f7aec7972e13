#include "scheme/table/unit_codec.hpp"

#include "scheme/table/unit_rule.hpp"

namespace ras {
namespace {

enum UnitColumn : std::uint8_t {
  /// The cap, the number of units, and each contingency's number of units.
  unit_counts,
  unit_ids,
  unit_substations,
  unit_outputs,
  unit_supplies,
  /// The loss less the supply.
  unit_lost_headrooms,
  /// One more than the ID, or 0 for none.
  unit_contingencies,
  unit_indices,
  /// By contingency.
  source_counts,
};
static_assert(source_counts + 1 == unit_column_count);

}  // namespace

void append_unit_columns(const CommonSection& common, Columns& columns) {
  Columns added(unit_column_count);
  added[unit_counts] = {common.max_generation_trip_kw, std::ssize(common.units)};
  std::int64_t next_id = 0;
  for (const ArmedUnit& unit : common.units) {
    added[unit_ids].push_back(get_generator_index(unit.unit) - next_id);
    next_id += added[unit_ids].back() + 1;
    added[unit_substations].push_back(unit.substation);
    added[unit_outputs].push_back(unit.output_kw);
    added[unit_supplies].push_back(unit.supply);
    added[unit_lost_headrooms].push_back(std::int64_t{unit.loss} - unit.supply);
    added[unit_contingencies].push_back(unit.contingency ? std::int64_t{*unit.contingency} + 1 : 0);
  }
  for (const ContingencyRule& rule : common.contingencies) {
    added[unit_counts].push_back(std::ssize(rule.units));
    added[source_counts].push_back(rule.source_count);
    std::int64_t next_index = 0;
    for (const std::uint32_t index : rule.units) {
      added[unit_indices].push_back(index - next_index);
      next_index = std::int64_t{index} + 1;
    }
  }
  std::ranges::move(added, std::back_inserter(columns));
}

void read_unit_columns(ColumnReader& reader, std::size_t first_column, CommonSection& common) {
  common.max_generation_trip_kw = reader.read(first_column + unit_counts);
  common.units.resize(reader.read_count(first_column + unit_counts, first_column + unit_ids));
  reader.require(!common.units.empty() && common.units.size() <= max_armed_unit_count);
  std::int64_t next_id = 0;
  for (ArmedUnit& unit : common.units) {
    unit.unit =
        UnitId{reader.read_ascending(first_column + unit_ids, next_id, std::int64_t{1} << 32)};
    unit.substation = reader.read(first_column + unit_substations);
    unit.output_kw = reader.read(first_column + unit_outputs);
    unit.supply = reader.read(first_column + unit_supplies);
    unit.loss = reader.read(first_column + unit_lost_headrooms, unit.supply, unit.supply);
    if (const std::uint32_t value = reader.read(first_column + unit_contingencies, 0, 0,
                                                std::ssize(common.contingencies) + 1)) {
      unit.contingency = value - 1;
    }
  }
  for (ContingencyRule& rule : common.contingencies) {
    rule.units.resize(reader.read_count(first_column + unit_counts, first_column + unit_indices));
    reader.require(rule.units.empty() || rule.loss == 0);
    rule.source_count = reader.read(first_column + source_counts);
    reader.require(rule.source_count > 0);
    std::int64_t next_index = 0;
    for (std::uint32_t& index : rule.units) {
      index =
          reader.read_ascending(first_column + unit_indices, next_index, std::ssize(common.units));
    }
  }
}

}  // namespace ras
