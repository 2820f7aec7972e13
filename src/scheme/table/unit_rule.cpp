#include "scheme/table/unit_rule.hpp"

#include <bit>

namespace ras {
namespace {

std::int64_t sum_credits(const ContingencyRule& rule) {
  std::int64_t total = 0;
  for (const BalanceCredit& credit : rule.credits) {
    total += credit.amount;
  }
  return total;
}

}  // namespace

std::uint64_t sum_unit_losses(const CommonSection& common, const ContingencyRule& rule) {
  std::uint64_t total = 0;
  for (const std::uint32_t index : rule.units) {
    total += common.units[index].loss;
  }
  return total;
}

bool is_commanded_loss(const CommonSection& common, std::span<const ContingencyId> events,
                       std::size_t relieved_count, ContingencyId id) {
  if (common.contingencies[id].loss == 0 || std::ranges::count(events, id) != 1) {
    return false;
  }
  const auto position = static_cast<std::size_t>(std::ranges::find(events, id) - events.begin());
  return std::ranges::any_of(events.first(std::min(position, relieved_count)), [&](auto earlier) {
    return earlier < common.contingencies.size() &&
           common.contingencies[earlier].state == ContingencyState::armed &&
           std::ranges::any_of(common.contingencies[earlier].units, [&](std::uint32_t index) {
             return common.units[index].contingency == id;
           });
  });
}

/// visit also gets the rule of the unit's own contingency if that is an event, and otherwise null.
template <typename Visitor>
void UnitSelection::visit_selected_units(const Visitor& visit) const {
  for (std::size_t index = 0; index < count_words(); ++index) {
    for (std::uint64_t bits = words_[index].selected; bits != 0; bits &= bits - 1) {
      const int bit = std::countr_zero(bits);
      const ArmedUnit& unit = common_.units[index * word_size + bit];
      const bool is_lost = (words_[index].lost >> bit & 1) != 0;
      visit(unit,
            is_lost && unit.contingency ? &common_.contingencies[*unit.contingency] : nullptr);
    }
  }
}

void UnitSelection::add_trips(ContingencyId id) {
  for (const std::uint32_t index : common_.contingencies[id].units) {
    const std::uint64_t bit = std::uint64_t{1} << index % word_size;
    const bool is_selected = (words_[index / word_size].selected & bit) != 0;
    has_shared_unit_ |= is_selected;
    output_kw_ += is_selected ? 0 : common_.units[index].output_kw;
    words_[index / word_size].selected |= bit;
  }
}

void UnitSelection::add_own_loss(ContingencyId id) {
  if (common_.contingencies[id].loss == 0) {
    return;
  }
  visit_selected_units([&](const ArmedUnit& unit, const ContingencyRule* /*own_rule*/) {
    if (unit.contingency == id) {
      const auto index = static_cast<std::size_t>(&unit - common_.units.data());
      words_[index / word_size].lost |= std::uint64_t{1} << index % word_size;
      has_shared_unit_ = true;
    }
  });
}

UnitSet UnitSelection::list_units() const {
  UnitSet units;
  visit_selected_units([&](const ArmedUnit& unit, const ContingencyRule* /*own_rule*/) {
    units.push_back(unit.unit);
  });
  return units;
}

std::int64_t UnitSelection::compute_assured_supply() const {
  std::int64_t total = 0;
  std::int64_t largest = 0;
  visit_selected_units([&](const ArmedUnit& unit, const ContingencyRule* own_rule) {
    const std::int64_t supply = own_rule == nullptr ? unit.supply : 0;
    total += supply;
    largest = std::max(largest, supply);
  });
  return total - largest;
}

std::int64_t UnitSelection::compute_added_loss() const {
  std::int64_t total = 0;
  visit_selected_units([&](const ArmedUnit& unit, const ContingencyRule* own_rule) {
    total += unit.loss - (own_rule == nullptr ? 0 : std::min(unit.loss, own_rule->loss));
  });
  return total;
}

// Load that is shed beyond a unit's loss is taken up by the generators within seconds, so it
// cannot count towards a later loss. That includes what the unit's own entry has shed for it.
std::int64_t UnitSelection::compute_max_credit() const {
  std::int64_t total = 0;
  visit_selected_units([&](const ArmedUnit& unit, const ContingencyRule* own_rule) {
    total +=
        std::max<std::int64_t>(0, unit.loss - (own_rule == nullptr ? 0 : sum_credits(*own_rule)));
  });
  return total;
}

void UnitBalance::clear_segments(ContingencyId id) {
  for (const BalanceCredit& credit : common_.contingencies[id].credits) {
    segments_[credit.segment] = {};
  }
}

void UnitBalance::add_credits(ContingencyId id) {
  const auto raise_maximum = [](std::uint32_t& maximum, std::int64_t& total, std::uint32_t amount) {
    total += std::max(maximum, amount) - maximum;
    maximum = std::max(maximum, amount);
  };
  const ContingencyRule& rule = common_.contingencies[id];
  std::uint64_t unpaired_loss = sum_unit_losses(common_, rule);
  for (const auto [index, amount] : rule.credits) {
    const auto paired = static_cast<std::uint32_t>(std::min<std::uint64_t>(amount, unpaired_loss));
    unpaired_loss -= paired;
    Credits<std::uint32_t>& segment = segments_[index];
    raise_maximum(segment.credit, totals_.credit, amount);
    raise_maximum(segment.unpaired_credit, totals_.unpaired_credit, amount - paired);
    if (rule.loss == 0) {
      raise_maximum(segment.line_credit, totals_.line_credit, amount);
      raise_maximum(segment.reserve, totals_.reserve, amount - paired);
    }
  }
}

std::int64_t UnitBalance::compute_correction() const {
  const std::int64_t counted = totals_.credit - totals_.line_credit;
  const std::int64_t supply_credit = totals_.unpaired_credit - totals_.reserve;
  const std::int64_t paired_credit = totals_.credit - totals_.unpaired_credit;
  return selection_.compute_added_loss() + counted - supply_credit -
         std::min(paired_credit, selection_.compute_max_credit());
}

}  // namespace ras
