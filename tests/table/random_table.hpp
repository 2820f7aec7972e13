#pragma once

#include <rapidcheck.h>

#include <set>

#include "scheme/table/arming_table.hpp"

namespace ras {

inline constexpr std::uint32_t random_contingency_count = 8;

/// From minimum to end, exclusive. Call these only inside a RapidCheck property.
inline std::uint32_t draw_number(std::uint32_t minimum, std::uint32_t end) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(minimum, end));
}

/// With repeats, and with one ID that the table does not know.
inline std::vector<ContingencyId> draw_contingencies() {
  std::vector<ContingencyId> contingencies(draw_number(0, 11));
  for (ContingencyId& contingency : contingencies) {
    contingency = draw_number(0, random_contingency_count + 1);
  }
  return contingencies;
}

inline ContingencyRule draw_contingency_rule(std::uint32_t segment_count) {
  ContingencyRule rule{ContingencyState(draw_number(0, 3) == 0 ? draw_number(0, 4) : 0),
                       draw_number(0, 60)};
  std::uint32_t uncredited = rule.loss;
  for (std::uint32_t segment = 0; segment < segment_count; ++segment) {
    if (draw_number(0, 2) == 0) {
      rule.credits.push_back({segment, draw_number(0, uncredited + 1)});
      uncredited -= rule.credits.back().amount;
    }
  }
  if (draw_number(0, 3) == 0) {
    rule.loss = 0;
  }
  return rule;
}

inline std::vector<ArmedFeeder> draw_armed_feeders(FeederId first_feeder, FeederId end_feeder) {
  std::vector<ArmedFeeder> list(draw_number(0, 8));
  std::uint32_t threshold = 0;
  for (ArmedFeeder& armed : list) {
    armed = {draw_number(first_feeder, end_feeder), threshold += draw_number(0, 20)};
  }
  return list;
}

inline Term draw_term() {
  std::set<ContingencyId> members;
  for (std::uint32_t count = draw_number(1, 4); count > 0; --count) {
    members.insert(draw_number(0, random_contingency_count));
  }
  Term term{.weight = draw_number(0, 50)};
  for (const ContingencyId member : members) {
    term.contingencies.insert(member);
  }
  return term;
}

/// Any table that the decoder accepts, not only one that the calculation would produce.
inline ArmingTable draw_table() {
  constexpr std::uint32_t zone_size = 20;
  constexpr std::uint32_t zone_count = 3;
  ArmingTable table{{zone_size * zone_count, zone_count, draw_number(0, 50)}};
  table.common.segment_sizes.resize(draw_number(0, 6));
  std::ranges::generate(table.common.segment_sizes, [] { return draw_number(0, 40); });
  for (ContingencyId id = 0; id < random_contingency_count; ++id) {
    table.common.contingencies.push_back(draw_contingency_rule(table.common.segment_sizes.size()));
  }
  for (ZoneId id = 0; id < zone_count; ++id) {
    const auto draw_list = [&] { return draw_armed_feeders(id * zone_size, (id + 1) * zone_size); };
    ZoneSection zone{.zone = id, .balance_feeders = draw_list()};
    for (std::uint32_t constraint = draw_number(0, 4); constraint < 4; ++constraint) {
      std::vector<Term> terms(draw_number(0, 6));
      std::ranges::generate(terms, draw_term);
      std::ranges::sort(terms);
      zone.constraints.push_back({constraint, std::move(terms), draw_list()});
    }
    index_armed_feeders(zone);
    table.zones.push_back(std::move(zone));
  }
  return table;
}

inline ArmingTable draw_storm_table() {
  ArmingTable table = draw_table();
  for (ContingencyRule& rule : table.common.contingencies) {
    rule.supply = draw_number(0, rule.loss + 1);
    rule.depth = draw_number(0, rule.loss + 1);
    rule.relief = draw_number(0, 40);
    rule.response_permille = draw_number(0, 1001);
  }
  table.common.storm = {draw_number(0, 4),
                        draw_number(0, 100),
                        draw_number(0, 10),
                        {draw_term(), draw_term()},
                        {draw_term()}};
  std::ranges::sort(table.common.storm.terms);
  return table;
}

/// Few units, so that lines share them, and most of them monitored or behind radial lines.
inline ArmingTable draw_unit_table(bool has_storm_budget) {
  ArmingTable table = draw_table();
  CommonSection& common = table.common;
  common.uses_running_maximum = true;
  common.max_generation_trip_kw = has_storm_budget ? draw_number(0, 120) : UINT32_MAX;
  if (has_storm_budget) {
    common.storm = {.assured_count = draw_number(0, 4), .budget = draw_number(0, 100)};
  }
  constexpr std::uint32_t unit_count = 4;
  for (std::uint32_t index = 0; index < unit_count; ++index) {
    const std::uint32_t output = draw_number(1, 50);
    common.units.push_back({UnitId{3 * index}, index, output, output, output + draw_number(0, 5)});
    if (draw_number(0, 4) > 0) {
      common.units.back().contingency = index;
    }
  }
  for (ContingencyId id = 0; id < random_contingency_count; ++id) {
    ContingencyRule& rule = common.contingencies[id];
    rule.loss = id < unit_count ? rule.loss : 0;
    rule.supply = rule.loss;
    rule.relief = draw_number(0, 40);
    rule.source_count = draw_number(1, 3);
    if (id + 1 < unit_count && draw_number(0, 3) == 0) {
      rule.radial_line = draw_number(id + 1, unit_count);
    }
    for (std::uint32_t index = 0; id >= unit_count && index < unit_count; ++index) {
      if (draw_number(0, 2) == 0) {
        rule.units.push_back(index);
      }
    }
    for (ContingencyId partner = id + 1; id >= unit_count && partner < random_contingency_count;
         ++partner) {
      if (draw_number(0, 3) == 0) {
        rule.pair_units.push_back({partner, {draw_number(0, unit_count)}});
      }
    }
  }
  return table;
}

}  // namespace ras
