#include "scheme/table/table_codec.hpp"

#include <utility>

#include "scheme/table/column_codec.hpp"
#include "scheme/table/packed_lists.hpp"
#include "scheme/table/unit_codec.hpp"

namespace ras {
namespace {

constexpr std::int64_t id_end = std::int64_t{1} << 32;
constexpr std::uint32_t storm_format_version = 2;
constexpr std::uint32_t radial_format_version = 3;
/// The version alone states CommonSection::uses_running_maximum.
constexpr std::uint32_t running_maximum_format_version = 4;
/// Format 4, followed by the columns of unit_codec.hpp.
constexpr std::uint32_t unit_format_version = 5;
/// Formats 4 and 5 in SectionLayout::packed.
constexpr std::uint32_t packed_format_version = 6;
constexpr std::uint32_t packed_unit_format_version = 7;
constexpr std::uint32_t zone_load_format_version = 2;
constexpr std::uint32_t packed_zone_format_version = 3;
/// The packed formats add this to the state of a contingency on another island.
constexpr std::int64_t island_state_offset = contingency_state_names.size();

enum CommonColumn : std::uint8_t {
  common_scalars,
  segment_sizes,
  states,
  losses,
  credit_counts,
  credit_segments,
  credit_amounts,
  // Format 2 adds the storm budget.
  gain_losses,
  depths,
  reliefs,
  responses,
  storm_term_sizes,
  storm_term_members,
  storm_term_weights,
  powers,
  min_powers,
  // Format 3 adds these: one more than the ID, or 0 for none.
  radial_lines,
  // Format 4 adds the signed balance.
  max_powers,
  max_excesses,
  // Format 6 adds these. Its storm_term columns have the unassured sets and the exceptions to
  // the surplus margins.
  packed_storm_terms,
  common_column_count = packed_storm_terms + PackedStormTerms::column_count,
};

enum ZoneColumn : std::uint8_t {
  zone_counts,
  feeder_ids,
  feeder_indices,
  thresholds,
  // Formats 1 and 2 continue with these.
  constraint_ids,
  term_sizes,
  term_members,
  term_weights,
  // Format 2 adds each balance feeder's load, less the distance to the zone's next threshold.
  balance_loads,
  plain_zone_column_count,
  // Format 3 continues with these.
  packed_balance_loads = constraint_ids,
  packed_constraints,
  zone_column_count = packed_constraints + PackedConstraints::column_count,
};

struct TermColumns {
  std::size_t counts = 0;
  std::size_t sizes = 0;
  std::size_t members = 0;
  std::size_t weights = 0;
};

constexpr TermColumns zone_term_columns = {zone_counts, term_sizes, term_members, term_weights};
constexpr TermColumns storm_term_columns = {common_scalars, storm_term_sizes, storm_term_members,
                                            storm_term_weights};

void append_ascending(std::vector<std::int64_t>& column, std::int64_t& next, std::int64_t value) {
  column.push_back(value - next);
  next = value + 1;
}

void append_armed_feeders(Columns& columns, const std::vector<ArmedFeeder>& list) {
  columns[zone_counts].push_back(std::ssize(list));
  ArmedFeeder previous;
  for (const ArmedFeeder& armed : list) {
    columns[feeder_indices].push_back(std::int64_t{armed.feeder_index} - previous.feeder_index);
    columns[thresholds].push_back(std::int64_t{armed.threshold} - previous.threshold);
    previous = armed;
  }
}

std::vector<ArmedFeeder> read_armed_feeders(ColumnReader& reader, std::int64_t feeder_count) {
  std::vector<ArmedFeeder> list(reader.read_count(zone_counts, feeder_indices));
  ArmedFeeder previous;
  for (ArmedFeeder& armed : list) {
    armed.feeder_index = reader.read(feeder_indices, previous.feeder_index, 0, feeder_count);
    armed.threshold = reader.read(thresholds, previous.threshold, previous.threshold);
    previous = armed;
  }
  return list;
}

/// Within a run of one zone in the balance list, this is the feeder's load.
std::int64_t get_threshold_gap(const std::vector<ArmedFeeder>& list, std::size_t index) {
  return index + 1 < list.size() ? list[index + 1].threshold - list[index].threshold : 0;
}

/// Sorted terms share leading members, so each member is stored as its difference from the same
/// member of the previous term.
void append_terms(Columns& columns, const TermColumns& layout, const std::vector<Term>& terms) {
  columns[layout.counts].push_back(std::ssize(terms));
  std::array<std::int64_t, ContingencySet::max_size> previous{};
  for (const Term& term : terms) {
    columns[layout.sizes].push_back(std::ssize(term.contingencies));
    for (std::size_t index = 0; index < term.contingencies.size(); ++index) {
      columns[layout.members].push_back(term.contingencies[index] - previous[index]);
      previous[index] = term.contingencies[index];
    }
    columns[layout.weights].push_back(term.weight);
  }
}

std::vector<Term> read_terms(ColumnReader& reader, const TermColumns& layout,
                             std::int64_t contingency_count) {
  std::vector<Term> terms(reader.read_count(layout.counts, layout.sizes));
  std::array<std::int64_t, ContingencySet::max_size> previous{};
  for (Term& term : terms) {
    const std::size_t size = reader.read(layout.sizes, 0, 1, ContingencySet::max_size + 1);
    for (std::size_t index = 0; index < size; ++index) {
      const std::int64_t minimum = index == 0 ? 0 : previous[index - 1] + 1;
      const ContingencyId member =
          reader.read(layout.members, previous[index], minimum, contingency_count);
      term.contingencies.insert(member);
      previous[index] = member;
    }
    term.weight = reader.read(layout.weights);
  }
  return terms;
}

void append_constraints(Columns& columns, const std::vector<Constraint>& constraints) {
  std::int64_t next_id = 0;
  for (const Constraint& constraint : constraints) {
    append_ascending(columns[constraint_ids], next_id, constraint.id);
    append_terms(columns, zone_term_columns, constraint.terms);
    append_armed_feeders(columns, constraint.feeders);
  }
}

void read_constraints(ColumnReader& reader, std::int64_t contingency_count, ZoneSection& zone) {
  std::int64_t next_id = 0;
  for (Constraint& constraint : zone.constraints) {
    constraint.id = reader.read_ascending(constraint_ids, next_id, id_end);
    constraint.terms = read_terms(reader, zone_term_columns, contingency_count);
    // The entry rule stops at the first term that is too large.
    reader.require(std::ranges::is_sorted(
        constraint.terms, {}, [](const Term& term) { return term.contingencies.size(); }));
    constraint.feeders = read_armed_feeders(reader, std::ssize(zone.feeders));
  }
}

ContingencyRule read_contingency_rule(ColumnReader& reader, std::int64_t segment_count) {
  ContingencyRule rule;
  const bool is_packed = reader.get_format_version() >= packed_format_version;
  const std::uint32_t state = reader.read(states, 0, 0, (is_packed ? 2 : 1) * island_state_offset);
  rule.state = ContingencyState(state % island_state_offset);
  rule.is_on_other_island = state >= island_state_offset;
  rule.loss = reader.read(losses);
  rule.credits.resize(reader.read_count(credit_counts, credit_segments));
  std::int64_t next_segment = 0;
  std::uint64_t total = 0;
  for (BalanceCredit& credit : rule.credits) {
    credit.segment = reader.read_ascending(credit_segments, next_segment, segment_count);
    credit.amount = reader.read(credit_amounts);
    total += credit.amount;
  }
  reader.require(total <= rule.loss || rule.loss == 0);
  return rule;
}

void append_storm_budget(Columns& columns, const CommonSection& common, bool is_packed) {
  const StormBudget& storm = common.storm;
  columns[common_scalars].insert(columns[common_scalars].end(),
                                 {storm.assured_count, storm.budget, storm.shared_relief});
  for (const ContingencyRule& rule : common.contingencies) {
    columns[gain_losses].push_back(std::int64_t{rule.loss} - rule.supply);
    columns[depths].push_back(rule.depth);
    columns[reliefs].push_back(rule.relief);
    columns[powers].push_back(rule.power_kw);
    columns[min_powers].push_back(rule.min_power_kw);
    columns[responses].push_back(rule.response_permille);
  }
  if (is_packed) {
    return PackedStormTerms::append_lists(common, std::span(columns).subspan(packed_storm_terms));
  }
  append_terms(columns, storm_term_columns, storm.terms);
  append_terms(columns, storm_term_columns, storm.overlaps);
}

void read_storm_budget(ColumnReader& reader, CommonSection& common) {
  common.storm = {reader.read(common_scalars), reader.read(common_scalars),
                  reader.read(common_scalars)};
  for (ContingencyRule& rule : common.contingencies) {
    rule.supply = rule.loss - reader.read(gain_losses, 0, 0, std::int64_t{rule.loss} + 1);
    rule.depth = reader.read(depths);
    rule.relief = reader.read(reliefs);
    rule.power_kw = reader.read(powers);
    rule.min_power_kw = reader.read(min_powers, 0, 0, std::int64_t{rule.power_kw} + 1);
    rule.response_permille = reader.read(responses, 0, 0, 1001);
  }
  if (reader.get_format_version() >= packed_format_version) {
    common.storm.packed_terms = std::make_shared<const PackedStormTerms>(
        reader, packed_storm_terms, common.contingencies.size());
    return;
  }
  for (std::vector<Term>* terms : {&common.storm.terms, &common.storm.overlaps}) {
    *terms = read_terms(reader, storm_term_columns, std::ssize(common.contingencies));
    reader.require(std::ranges::is_sorted(*terms));
  }
}

void append_signed_balance(Columns& columns, const CommonSection& common) {
  columns[common_scalars].push_back(common.unit_w);
  for (const ContingencyRule& rule : common.contingencies) {
    columns[max_powers].push_back(std::int64_t{rule.max_power_kw} - rule.power_kw);
    columns[max_excesses].push_back(rule.max_excess);
  }
  append_terms(columns, storm_term_columns, common.storm.unassured_sets);
}

void read_signed_balance(ColumnReader& reader, CommonSection& common) {
  common.unit_w = reader.read(common_scalars);
  for (ContingencyRule& rule : common.contingencies) {
    rule.max_power_kw = reader.read(max_powers, rule.power_kw);
    rule.max_excess = reader.read(max_excesses);
  }
  common.storm.unassured_sets =
      read_terms(reader, storm_term_columns, std::ssize(common.contingencies));
}

void append_surplus_margins(Columns& columns, const SurplusMargins& margins) {
  std::ranges::copy(margins.by_size, std::back_inserter(columns[common_scalars]));
  append_terms(columns, storm_term_columns, margins.exceptions);
}

void read_surplus_margins(ColumnReader& reader, CommonSection& common) {
  SurplusMargins& margins = common.storm.margins;
  for (std::uint32_t& margin : margins.by_size) {
    margin = reader.read(common_scalars);
  }
  margins.exceptions = read_terms(reader, storm_term_columns, std::ssize(common.contingencies));
}

}  // namespace

Bytes encode_common_section(const CommonSection& common, SectionLayout layout) {
  const bool is_packed = layout == SectionLayout::packed && common.uses_running_maximum;
  Columns columns(common_column_count);
  columns[common_scalars] = {common.feeder_count, common.zone_count, common.balance_headroom,
                             std::ssize(common.segment_sizes), std::ssize(common.contingencies)};
  columns[segment_sizes].assign(common.segment_sizes.begin(), common.segment_sizes.end());
  for (const ContingencyRule& rule : common.contingencies) {
    columns[states].push_back(static_cast<std::int64_t>(rule.state) +
                              (is_packed && rule.is_on_other_island ? island_state_offset : 0));
    columns[losses].push_back(rule.loss);
    columns[credit_counts].push_back(std::ssize(rule.credits));
    std::int64_t next_segment = 0;
    for (const BalanceCredit& credit : rule.credits) {
      append_ascending(columns[credit_segments], next_segment, credit.segment);
      columns[credit_amounts].push_back(credit.amount);
    }
  }
  // A table with no budget keeps the bytes, and so the digest, that it was stored with.
  const bool has_radial_column =
      common.uses_running_maximum ||
      std::ranges::any_of(common.contingencies,
                          [](const ContingencyRule& rule) { return rule.radial_line.has_value(); });
  if (common.storm == StormBudget{} && !has_radial_column) {
    columns.resize(gain_losses);
    return encode_columns(columns);
  }
  append_storm_budget(columns, common, is_packed);
  if (!has_radial_column) {
    columns.resize(radial_lines);
    return encode_columns(columns, storm_format_version);
  }
  for (const ContingencyRule& rule : common.contingencies) {
    columns[radial_lines].push_back(rule.radial_line ? std::int64_t{*rule.radial_line} + 1 : 0);
  }
  if (!common.uses_running_maximum) {
    columns.resize(max_powers);
    return encode_columns(columns, radial_format_version);
  }
  append_signed_balance(columns, common);
  if (is_packed) {
    append_surplus_margins(columns, common.storm.margins);
  }
  columns.resize(is_packed ? common_column_count : packed_storm_terms);
  const bool has_units = !common.units.empty();
  if (has_units) {
    append_unit_columns(common, /*has_pairs=*/is_packed, columns);
  }
  return is_packed ? encode_packed_columns(
                         columns, has_units ? packed_unit_format_version : packed_format_version)
                   : encode_columns(
                         columns, has_units ? unit_format_version : running_maximum_format_version);
}

std::optional<CommonSection> decode_common_section(SectionContent content, ListForm form) {
  ColumnReader reader(std::move(content),
                      {gain_losses, radial_lines, max_powers, packed_storm_terms,
                       packed_storm_terms + unit_column_count, common_column_count,
                       common_column_count + unit_column_count + pair_unit_column_count},
                      packed_format_version);
  CommonSection common;
  common.uses_running_maximum = reader.get_format_version() >= running_maximum_format_version;
  common.feeder_count = reader.read(common_scalars);
  common.zone_count = reader.read(common_scalars);
  common.balance_headroom = reader.read(common_scalars);
  common.segment_sizes.resize(reader.read_count(common_scalars, segment_sizes));
  reader.require(common.segment_sizes.size() <= CommonSection::max_segment_count);
  for (std::uint32_t& size : common.segment_sizes) {
    size = reader.read(segment_sizes);
  }
  common.contingencies.resize(reader.read_count(common_scalars, states));
  for (ContingencyRule& rule : common.contingencies) {
    rule = read_contingency_rule(reader, std::ssize(common.segment_sizes));
  }
  if (reader.get_format_version() >= storm_format_version) {
    read_storm_budget(reader, common);
  }
  if (reader.get_format_version() >= radial_format_version) {
    for (ContingencyRule& rule : common.contingencies) {
      if (const std::uint32_t value =
              reader.read(radial_lines, 0, 0, std::ssize(common.contingencies) + 1)) {
        rule.radial_line = value - 1;
      }
    }
  }
  if (common.uses_running_maximum) {
    read_signed_balance(reader, common);
  }
  if (reader.get_format_version() >= packed_format_version) {
    read_surplus_margins(reader, common);
  }
  if (reader.get_format_version() == unit_format_version) {
    read_unit_columns(reader, packed_storm_terms, /*has_pairs=*/false, common);
  } else if (reader.get_format_version() == packed_unit_format_version) {
    read_unit_columns(reader, common_column_count, /*has_pairs=*/true, common);
  }
  if (common.storm.packed_terms && form == ListForm::unpacked && reader.is_complete()) {
    reader.require(std::exchange(common.storm.packed_terms, nullptr)->unpack_terms(common.storm));
  }
  return reader.is_complete() ? std::optional(std::move(common)) : std::nullopt;
}

Bytes encode_zone_section(const ZoneSection& zone, SectionLayout layout) {
  const bool has_loads = !zone.balance_loads.empty();
  const bool is_packed = layout == SectionLayout::packed && has_loads;
  Columns columns(is_packed   ? zone_column_count
                  : has_loads ? plain_zone_column_count
                              : balance_loads);
  columns[zone_counts] = {zone.zone, std::ssize(zone.feeders), std::ssize(zone.constraints)};
  std::int64_t next_feeder = 0;
  for (const FeederId feeder : zone.feeders) {
    append_ascending(columns[feeder_ids], next_feeder, feeder);
  }
  append_armed_feeders(columns, zone.balance_feeders);
  for (std::size_t index = 0; index < zone.balance_loads.size(); ++index) {
    columns[is_packed ? packed_balance_loads : balance_loads].push_back(
        zone.balance_loads[index] - get_threshold_gap(zone.balance_feeders, index));
  }
  if (!is_packed) {
    append_constraints(columns, zone.constraints);
    return encode_columns(columns, has_loads ? zone_load_format_version : 1);
  }
  PackedConstraints::append_constraints(zone.constraints,
                                        std::span(columns).subspan(packed_constraints));
  return encode_packed_columns(columns, packed_zone_format_version);
}

std::optional<ZoneSection> decode_zone_section(const CommonSection& common, SectionContent content,
                                               ListForm form) {
  ColumnReader reader(std::move(content),
                      {balance_loads, plain_zone_column_count, zone_column_count},
                      packed_zone_format_version);
  const bool is_packed = reader.get_format_version() >= packed_zone_format_version;
  ZoneSection zone;
  zone.zone = reader.read(zone_counts, 0, 0, common.zone_count);
  zone.feeders.resize(reader.read_count(zone_counts, feeder_ids));
  const std::size_t constraint_count =
      reader.read_count(zone_counts, is_packed ? packed_constraints : constraint_ids);
  std::int64_t next_feeder = 0;
  for (FeederId& feeder : zone.feeders) {
    feeder = reader.read_ascending(feeder_ids, next_feeder, common.feeder_count);
  }
  zone.balance_feeders = read_armed_feeders(reader, std::ssize(zone.feeders));
  if (reader.get_format_version() >= zone_load_format_version) {
    zone.balance_loads.resize(zone.balance_feeders.size());
    for (std::size_t index = 0; index < zone.balance_feeders.size(); ++index) {
      zone.balance_loads[index] = reader.read(is_packed ? packed_balance_loads : balance_loads,
                                              get_threshold_gap(zone.balance_feeders, index));
    }
  }
  if (is_packed) {
    PackedConstraints packed(reader, packed_constraints, constraint_count);
    if (form == ListForm::packed) {
      zone.packed_constraints = std::make_shared<const PackedConstraints>(std::move(packed));
    } else if (reader.is_complete()) {
      reader.require(packed.unpack_constraints(common.contingencies.size(), zone));
    }
  } else {
    zone.constraints.resize(constraint_count);
    read_constraints(reader, std::ssize(common.contingencies), zone);
  }
  return reader.is_complete() ? std::optional(std::move(zone)) : std::nullopt;
}

}  // namespace ras
