#include "scheme/table/unit_rule.hpp"

#include <bit>
#include <bitset>

#include "scheme/table/radial_chain.hpp"

namespace ras {
namespace {

std::int64_t sum_credits(const ContingencyRule& rule) {
  std::int64_t total = 0;
  for (const BalanceCredit& credit : rule.credits) {
    total += credit.amount;
  }
  return total;
}

/// By index into CommonSection::units.
using UnitFlags = std::bitset<max_armed_unit_count>;

bool is_armed(const CommonSection& common, ContingencyId id) {
  return id < common.contingencies.size() &&
         common.contingencies[id].state == ContingencyState::armed;
}

/// Calls visit once with each unit that the events trip, and returns those units.
UnitFlags visit_tripped_units(const CommonSection& common, std::span<const ContingencyId> events,
                              const auto& visit) {
  UnitFlags tripped;
  const auto add_units = [&](std::span<const std::uint32_t> indices) {
    for (const std::uint32_t index : indices) {
      if (!tripped[index]) {
        tripped.set(index);
        visit(common.units[index]);
      }
    }
  };
  for (const ContingencyId id : events) {
    if (!is_armed(common, id)) {
      continue;
    }
    add_units(common.contingencies[id].units);
    for (const PairUnits& pair : common.contingencies[id].pair_units) {
      if (is_armed(common, pair.partner) && std::ranges::count(events, pair.partner) > 0) {
        add_units(pair.units);
      }
    }
  }
  return tripped;
}

/// The output that further lines would add to the units of some events. A unit in two lists counts
/// twice.
class AddedOutput {
 public:
  AddedOutput(const CommonSection& common, std::span<const ContingencyId> events)
      : common_(common),
        events_(events),
        tripped_(visit_tripped_units(
            common, events, [this](const ArmedUnit& unit) { tripped_kw_ += unit.output_kw; })) {}

  std::uint64_t get_tripped_kw() const { return tripped_kw_; }

  std::uint64_t bound_two_lines_kw() const {
    std::uint64_t largest_kw = 0;
    std::uint64_t two_lines_kw = 0;
    for (ContingencyId id = 0; id < common_.contingencies.size(); ++id) {
      const std::uint64_t added_kw = bound_line_kw(id);
      two_lines_kw = std::max(two_lines_kw, largest_kw + added_kw);
      largest_kw = std::max(largest_kw, added_kw);
      for (const PairUnits& pair : common_.contingencies[id].pair_units) {
        if (!is_event(id) && !is_event(pair.partner)) {
          two_lines_kw = std::max(
              two_lines_kw, added_kw + bound_line_kw(pair.partner) + sum_untripped_kw(pair.units));
        }
      }
    }
    return two_lines_kw;
  }

 private:
  bool is_event(ContingencyId id) const { return std::ranges::count(events_, id) > 0; }

  std::uint64_t sum_untripped_kw(std::span<const std::uint32_t> indices) const {
    std::uint64_t output_kw = 0;
    for (const std::uint32_t index : indices) {
      output_kw += tripped_[index] ? 0 : common_.units[index].output_kw;
    }
    return output_kw;
  }

  std::uint64_t bound_line_kw(ContingencyId id) const {
    if (!is_armed(common_, id)) {
      return 0;
    }
    std::uint64_t output_kw = sum_untripped_kw(common_.contingencies[id].units);
    for (const ContingencyId event : events_) {
      if (is_armed(common_, event)) {
        const auto& pairs = common_.contingencies[std::min(id, event)].pair_units;
        for (const PairUnits& pair :
             std::ranges::equal_range(pairs, std::max(id, event), {}, &PairUnits::partner)) {
          output_kw += sum_untripped_kw(pair.units);
        }
      }
    }
    return output_kw;
  }

  const CommonSection& common_;
  std::span<const ContingencyId> events_;
  std::uint64_t tripped_kw_ = 0;
  UnitFlags tripped_;
};

}  // namespace

std::uint64_t sum_unit_losses(const CommonSection& common, std::span<const std::uint32_t> indices) {
  std::uint64_t total = 0;
  for (const std::uint32_t index : indices) {
    total += common.units[index].loss;
  }
  return total;
}

bool is_own_contingency(const CommonSection& common, const ArmedUnit& unit, ContingencyId id) {
  return unit.contingency &&
         (*unit.contingency == id || is_behind(common.contingencies, *unit.contingency, id));
}

bool is_commanded_loss(const CommonSection& common, std::span<const ContingencyId> events,
                       std::size_t relieved_count, ContingencyId id) {
  if (common.contingencies[id].loss == 0 || std::ranges::count(events, id) != 1) {
    return false;
  }
  const auto position = static_cast<std::size_t>(std::ranges::find(events, id) - events.begin());
  std::uint32_t tripped_count = 0;
  visit_tripped_units(common, events.first(std::min(position, relieved_count)),
                      [&](const ArmedUnit& unit) {
                        tripped_count += is_own_contingency(common, unit, id) ? 1 : 0;
                      });
  return tripped_count >= common.contingencies[id].source_count;
}

std::uint64_t sum_commanded_supply(const CommonSection& common,
                                   std::span<const ContingencyId> events, ContingencyId id) {
  std::uint64_t supply = 0;
  visit_tripped_units(common, events, [&](const ArmedUnit& unit) {
    supply += is_own_contingency(common, unit, id) ? unit.supply : 0;
  });
  return supply;
}

bool is_near_cap(const CommonSection& common, std::span<const ContingencyId> events) {
  if (common.units.empty() || events.empty()) {
    return false;
  }
  const AddedOutput added(common, events);
  if (added.get_tripped_kw() ==
      AddedOutput(common, events.first(events.size() - 1)).get_tripped_kw()) {
    return false;
  }
  // The two lines can trip the same units.
  std::uint64_t armed_kw = 0;
  for (const ArmedUnit& unit : common.units) {
    armed_kw += unit.output_kw;
  }
  return armed_kw > common.max_generation_trip_kw &&
         added.get_tripped_kw() + added.bound_two_lines_kw() > common.max_generation_trip_kw;
}

/// visit gets the index of the unit, and whether it is lost.
template <typename Visitor>
void UnitSelection::visit_selected_units(const Visitor& visit) const {
  for (std::size_t index = 0; index < count_words(); ++index) {
    for (std::uint64_t bits = words_[index].selected; bits != 0; bits &= bits - 1) {
      const int bit = std::countr_zero(bits);
      visit(index * word_size + bit, (words_[index].lost >> bit & 1) != 0);
    }
  }
}

void UnitSelection::add_trips(std::span<const std::uint32_t> indices) {
  for (const std::uint32_t index : indices) {
    const std::uint64_t bit = std::uint64_t{1} << index % word_size;
    if ((words_[index / word_size].selected & bit) != 0) {
      has_shared_unit_ = true;
      continue;
    }
    output_kw_ += common_.units[index].output_kw;
    loss_ += common_.units[index].loss;
    words_[index / word_size].selected |= bit;
  }
}

bool UnitSelection::includes_loss(ContingencyId line, ContingencyId id) const {
  return common_.contingencies[line].loss > 0 && is_behind(common_.contingencies, id, line);
}

void UnitSelection::add_own_loss(ContingencyId id) {
  const ContingencyRule& rule = common_.contingencies[id];
  if (rule.loss == 0) {
    return;
  }
  std::int64_t loss = 0;
  visit_selected_units([&](std::size_t index, bool is_lost) {
    if (!is_lost && is_own_contingency(common_, common_.units[index], id)) {
      words_[index / word_size].lost |= std::uint64_t{1} << index % word_size;
      has_shared_unit_ = true;
      loss += common_.units[index].loss;
    }
  });
  if (loss > 0) {
    reported_loss_ += std::min<std::int64_t>(loss, rule.loss);
    credited_loss_ += std::min(loss, sum_credits(rule));
  }
}

void UnitSelection::list_units(UnitSet& units) const {
  units.clear();
  visit_selected_units(
      [&](std::size_t index, bool /*is_lost*/) { units.push_back(common_.units[index].unit); });
}

std::int64_t UnitSelection::compute_assured_supply() const {
  std::int64_t total = 0;
  std::int64_t largest = 0;
  visit_selected_units([&](std::size_t index, bool is_lost) {
    const std::int64_t supply = is_lost ? 0 : common_.units[index].supply;
    total += supply;
    largest = std::max(largest, supply);
  });
  return total - largest;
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
