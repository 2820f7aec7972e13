#include "sim/audit/reference_units.hpp"

#include <algorithm>
#include <span>

#include "sim/audit/json_records.hpp"

namespace ras::sim {

ReferenceUnits::ReferenceUnits(const nlohmann::json& table)
    : cap_kw_(table.at("common").value("max_generation_trip_kw", 0U)),
      generator_mw_(table.at("details").value("generator_mw", std::vector<double>())) {
  const nlohmann::json& rules = table.at("common").at("contingencies");
  const nlohmann::json units = table.at("common").value("units", nlohmann::json::array());
  for (const nlohmann::json& item : units) {
    Unit& unit =
        units_[UnitId{read_index(item.at("generator"), "generator", generator_mw_.size())}];
    unit = {item.at("output_kw"), item.at("supply"), item.at("loss")};
    std::set<ContingencyId> visited;
    for (auto own = read_optional<ContingencyId>(item, "contingency");
         own && visited.insert(*own).second;
         own = read_optional<ContingencyId>(rules.at(*own), "radial_line")) {
      if (rules.at(*own).at("loss") > 0) {
        unit.own_contingencies.push_back(*own);
      }
    }
  }
  for (const nlohmann::json& item : rules) {
    Rule& rule = rules_.emplace_back(Rule{{}, item.at("loss"), 0, item.value("source_count", 1)});
    for (const nlohmann::json& credit : item.at("credits")) {
      rule.credit += credit.at("amount").get<std::int64_t>();
    }
    const auto read_units = [&](const nlohmann::json& owner) {
      std::set<UnitId> ids;
      for (const std::size_t index : owner.value("units", std::vector<std::size_t>())) {
        ids.insert(units.at(index).at("generator").get<UnitId>());
      }
      return ids;
    };
    rule.units = read_units(item);
    for (const nlohmann::json& pair : item.value("pair_units", nlohmann::json::array())) {
      rule.pair_units[pair.at("partner")] = read_units(pair);
    }
  }
}

std::optional<ContingencyId> ReferenceUnits::Unit::find_loss(const Members& members) const {
  const auto own = std::find_if(own_contingencies.rbegin(), own_contingencies.rend(),
                                [&](ContingencyId id) { return members.contains(id); });
  return own == own_contingencies.rend() ? std::nullopt : std::optional(*own);
}

std::multiset<UnitId> ReferenceUnits::list_unit_uses(const Members& members) const {
  std::multiset<UnitId> uses;
  for (const ContingencyId id : members) {
    uses.insert(rules_[id].units.begin(), rules_[id].units.end());
    for (const auto& [partner, units] : rules_[id].pair_units) {
      if (members.contains(partner)) {
        uses.insert(units.begin(), units.end());
      }
    }
  }
  return uses;
}

std::set<UnitId> ReferenceUnits::select_units(const Members& members) const {
  const std::multiset<UnitId> uses = list_unit_uses(members);
  return {uses.begin(), uses.end()};
}

template <typename Function>
std::int64_t ReferenceUnits::sum_units(const Members& members, const Function& get_amount) const {
  std::int64_t total = 0;
  for (const UnitId id : select_units(members)) {
    total += std::max<std::int64_t>(0, get_amount(units_.at(id)));
  }
  return total;
}

bool ReferenceUnits::has_shared_unit(const Members& members) const {
  return std::ssize(list_unit_uses(members)) >
         sum_units(members, [&](const Unit& unit) { return !unit.find_loss(members); });
}

bool ReferenceUnits::exceeds_cap(const Members& members) const {
  return sum_units(members, std::mem_fn(&Unit::output_kw)) > cap_kw_;
}

std::pair<std::vector<ContingencyId>, std::ptrdiff_t> ReferenceUnits::drop_commanded_losses(
    const std::vector<ContingencyId>& members, std::ptrdiff_t relieved_count) const {
  std::vector<ContingencyId> kept;
  std::ptrdiff_t kept_count = 0;
  std::set<UnitId> commanded;
  for (std::ptrdiff_t position = 0; const ContingencyId id : members) {
    const bool is_relieved = position++ < relieved_count;
    const auto known = std::span(members).first(std::max(position, relieved_count));
    if (std::ranges::count_if(
            commanded, [&](UnitId unit) { return units_.at(unit).find_loss({id}).has_value(); }) <
            rules_[id].source_count ||
        std::ranges::count(known, id) > 1) {
      kept.push_back(id);
      kept_count += is_relieved ? 1 : 0;
    }
    if (is_relieved) {
      commanded = select_units({members.begin(), members.begin() + position});
    }
  }
  return {kept, kept_count};
}

std::int64_t ReferenceUnits::sum_own_losses(ContingencyId line) const {
  return sum_units({line}, std::mem_fn(&Unit::loss));
}

std::int64_t ReferenceUnits::sum_losses_beyond(const Members& members,
                                               std::int64_t Rule::*limit) const {
  std::int64_t total = sum_units(members, std::mem_fn(&Unit::loss));
  for (const ContingencyId id : std::set(members.begin(), members.end())) {
    total -= std::min(rules_[id].*limit, sum_units(members, [&](const Unit& unit) {
                        return unit.find_loss(members) == id ? unit.loss : 0;
                      }));
  }
  return total;
}

std::int64_t ReferenceUnits::sum_added_losses(const Members& members) const {
  return empty() ? 0 : sum_losses_beyond(members, &Rule::loss);
}

std::int64_t ReferenceUnits::sum_max_credits(const Members& members) const {
  return empty() ? 0 : sum_losses_beyond(members, &Rule::credit);
}

std::int64_t ReferenceUnits::sum_own_supply(const Members& members, ContingencyId own) const {
  return sum_units(members,
                   [&](const Unit& unit) { return unit.find_loss({own}) ? unit.supply : 0; });
}

std::int64_t ReferenceUnits::sum_assured_supply(const Members& members) const {
  std::int64_t largest = 0;
  const std::int64_t total = sum_units(members, [&](const Unit& unit) {
    const std::int64_t supply = unit.find_loss(members) ? 0 : unit.supply;
    largest = std::max(largest, supply);
    return supply;
  });
  return total - largest;
}

}  // namespace ras::sim
