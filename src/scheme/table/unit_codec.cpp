#include "scheme/table/unit_codec.hpp"

#include "base/errors.hpp"
#include "scheme/table/unit_rule.hpp"

namespace ras {
namespace {

enum UnitColumn : std::uint8_t {
  /// The cap, the number of units, and the length of each list in unit_indices.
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
  /// Only with has_pairs.
  pair_counts,
  pair_partners,
};
static_assert(pair_counts == unit_column_count);
static_assert(pair_partners + 1 == unit_column_count + pair_unit_column_count);

}  // namespace

void append_unit_columns(const CommonSection& common, bool has_pairs, Columns& columns) {
  Columns added(unit_column_count + (has_pairs ? pair_unit_column_count : 0));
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
  const auto append_indices = [&](const std::vector<std::uint32_t>& indices) {
    added[unit_counts].push_back(std::ssize(indices));
    std::int64_t next_index = 0;
    for (const std::uint32_t index : indices) {
      added[unit_indices].push_back(index - next_index);
      next_index = std::int64_t{index} + 1;
    }
  };
  for (ContingencyId id = 0; id < common.contingencies.size(); ++id) {
    const ContingencyRule& rule = common.contingencies[id];
    append_indices(rule.units);
    added[source_counts].push_back(rule.source_count);
    if (!has_pairs) {
      RAS_CHECK(rule.pair_units.empty(), "contingency {} has pair_units below format level 2", id);
      continue;
    }
    added[pair_counts].push_back(std::ssize(rule.pair_units));
    std::int64_t next_partner = std::int64_t{id} + 1;
    for (const PairUnits& pair : rule.pair_units) {
      added[pair_partners].push_back(pair.partner - next_partner);
      next_partner = std::int64_t{pair.partner} + 1;
      append_indices(pair.units);
    }
  }
  std::ranges::move(added, std::back_inserter(columns));
}

void read_unit_columns(ColumnReader& reader, std::size_t first_column, bool has_pairs,
                       CommonSection& common) {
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
  const auto read_indices = [&](std::vector<std::uint32_t>& indices) {
    indices.resize(reader.read_count(first_column + unit_counts, first_column + unit_indices));
    std::int64_t next_index = 0;
    for (std::uint32_t& index : indices) {
      index =
          reader.read_ascending(first_column + unit_indices, next_index, std::ssize(common.units));
    }
  };
  for (ContingencyId id = 0; id < common.contingencies.size(); ++id) {
    ContingencyRule& rule = common.contingencies[id];
    read_indices(rule.units);
    rule.source_count = reader.read(first_column + source_counts);
    rule.pair_units.resize(
        has_pairs ? reader.read_count(first_column + pair_counts, first_column + pair_partners)
                  : 0);
    reader.require(rule.source_count > 0 &&
                   (rule.loss == 0 || (rule.units.empty() && rule.pair_units.empty())));
    std::int64_t next_partner = std::int64_t{id} + 1;
    for (PairUnits& pair : rule.pair_units) {
      pair.partner = reader.read_ascending(first_column + pair_partners, next_partner,
                                           std::ssize(common.contingencies));
      reader.require(pair.partner < common.contingencies.size() &&
                     common.contingencies[pair.partner].loss == 0);
      read_indices(pair.units);
    }
  }
}

}  // namespace ras
