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
    unit = {item.at("output_kw"), item.at("supply"), item.at("loss"),
            read_optional<ContingencyId>(item, "contingency")};
    if (unit.contingency) {
      unit.own_loss = rules.at(*unit.contingency).at("loss");
      for (const nlohmann::json& credit : rules.at(*unit.contingency).at("credits")) {
        unit.own_credit += credit.at("amount").get<std::int64_t>();
      }
    }
  }
  for (const nlohmann::json& rule : rules) {
    std::set<UnitId>& tripped = tripped_units_.emplace_back();
    for (const std::size_t index : rule.value("units", std::vector<std::size_t>())) {
      tripped.insert(units.at(index).at("generator").get<UnitId>());
    }
  }
}

std::set<UnitId> ReferenceUnits::select_units(const Members& members) const {
  std::set<UnitId> selected;
  for (const ContingencyId id : members) {
    selected.insert(tripped_units_[id].begin(), tripped_units_[id].end());
  }
  return selected;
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
  std::int64_t use_count = 0;
  for (const ContingencyId id : members) {
    use_count += std::ssize(tripped_units_[id]);
  }
  return use_count > sum_units(members, [&](const Unit& unit) { return !unit.is_lost(members); });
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
    if (std::ranges::none_of(commanded,
                             [&](UnitId unit) { return units_.at(unit).is_lost({id}); }) ||
        std::ranges::count(known, id) > 1) {
      kept.push_back(id);
      kept_count += is_relieved ? 1 : 0;
    }
    if (is_relieved) {
      commanded.insert(tripped_units_[id].begin(), tripped_units_[id].end());
    }
  }
  return {kept, kept_count};
}

std::int64_t ReferenceUnits::sum_own_losses(ContingencyId line) const {
  return sum_units({line}, std::mem_fn(&Unit::loss));
}

std::int64_t ReferenceUnits::sum_added_losses(const Members& members) const {
  return sum_units(members, [&](const Unit& unit) {
    return unit.loss - (unit.is_lost(members) ? unit.own_loss : 0);
  });
}

std::int64_t ReferenceUnits::sum_max_credits(const Members& members) const {
  return sum_units(members, [&](const Unit& unit) {
    return unit.loss - (unit.is_lost(members) ? unit.own_credit : 0);
  });
}

std::int64_t ReferenceUnits::sum_assured_supply(const Members& members) const {
  std::int64_t largest = 0;
  const std::int64_t total = sum_units(members, [&](const Unit& unit) {
    const std::int64_t supply = unit.is_lost(members) ? 0 : unit.supply;
    largest = std::max(largest, supply);
    return supply;
  });
  return total - largest;
}

}  // namespace ras::sim
