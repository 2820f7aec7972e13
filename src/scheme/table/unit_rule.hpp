#pragma once

// The first phase of the entry rule: the units that an episode trips, and what they add to the
// balance of the second phase. It reads the common section only, and allocates no memory.
// docs/reference/table-format.md has the rule, and journal/unit-trips.md its counterexamples.

#include "scheme/table/arming_table.hpp"

namespace ras {

/// Bounds CommonSection::units.
inline constexpr std::size_t max_armed_unit_count = 4096;

/// The sum of ArmedUnit::loss over the indices, or over the rule's own units.
std::uint64_t sum_unit_losses(const CommonSection& common, std::span<const std::uint32_t> indices);
inline std::uint64_t sum_unit_losses(const CommonSection& common, const ContingencyRule& rule) {
  return sum_unit_losses(common, rule.units);
}

/// Whether the contingency monitors the unit, or is a radial line that the unit is behind. The trip
/// of the unit can then make it report a loss.
bool is_own_contingency(const CommonSection& common, const ArmedUnit& unit, ContingencyId id);

/// Whether earlier events have tripped every generator that the event has lost. It is then the same
/// loss, and adds nothing. A supply that is reported twice has returned, so both reports count.
/// The first relieved_count events trip their units. id must be in the table.
bool is_commanded_loss(const CommonSection& common, std::span<const ContingencyId> events,
                       std::size_t relieved_count, ContingencyId id);

/// In balance units: the supply of the units that the events trip, and whose own contingency is id.
std::uint64_t sum_commanded_supply(const CommonSection& common,
                                   std::span<const ContingencyId> events, ContingencyId id);

/// Whether the last event trips a unit, and two more lines could take the events over the cap. They
/// can be earlier and still in flight, so a substation then waits for them.
bool is_near_cap(const CommonSection& common, std::span<const ContingencyId> events);

/// Calls visit(member, unit) for both members of each pair of armed lines, with each of its units.
template <typename Visitor>
void visit_pair_units(const CommonSection& common, const Visitor& visit) {
  for (ContingencyId id = 0; id < common.contingencies.size(); ++id) {
    for (const auto& [partner, indices] : common.contingencies[id].pair_units) {
      if (common.contingencies[id].state != ContingencyState::armed ||
          common.contingencies[partner].state != ContingencyState::armed) {
        continue;
      }
      for (const std::uint32_t index : indices) {
        visit(id, common.units[index].unit);
        visit(partner, common.units[index].unit);
      }
    }
  }
}

/// The union of the units of some events, and of their pairs. The order of the events is
/// irrelevant.
class UnitSelection {
 public:
  /// visit_events calls its argument with each event that the rule counts. common must outlive
  /// this.
  template <typename EventVisitor>
  UnitSelection(const CommonSection& common, const EventVisitor& visit_events) : common_(common) {
    std::fill_n(words_.begin(), count_words(), Word{});
    visit_events([&](ContingencyId id) {
      add_trips(common.contingencies[id].units);
      for (const PairUnits& pair : common.contingencies[id].pair_units) {
        bool has_partner = false;
        visit_events([&](ContingencyId other) { has_partner |= other == pair.partner; });
        if (has_partner) {
          add_trips(pair.units);
        }
      }
    });
    visit_events([&](ContingencyId id) {
      // The loss of a radial line includes the losses behind it.
      bool is_included = false;
      if (common.contingencies[id].radial_line) {
        visit_events([&](ContingencyId line) { is_included |= includes_loss(line, id); });
      }
      if (!is_included) {
        add_own_loss(id);
      }
    });
  }

  /// Replaces units with the selection.
  void list_units(UnitSet& units) const;
  bool exceeds_cap() const { return output_kw_ > common_.max_generation_trip_kw; }
  /// Whether two of the events trip or lose the same unit.
  bool has_shared_unit() const { return has_shared_unit_; }
  /// In balance units: the supply that the trips remove even if the largest unit stays closed.
  /// It leaves out the units whose own loss is one of the events.
  std::int64_t compute_assured_supply() const;
  /// In balance units: what the units add to the losses of the events.
  std::int64_t compute_added_loss() const { return loss_ - reported_loss_; }
  /// In balance units: the most that the feeders of all lines may count as shed for the units.
  /// Generators take up a shed beyond the units' loss within seconds, so that cannot count towards
  /// a later loss. Nor can what the entries of their own contingencies have shed for them.
  std::int64_t compute_max_credit() const { return loss_ - credited_loss_; }

 private:
  static constexpr std::size_t word_size = 64;

  /// A bit for each of word_size consecutive units.
  struct Word {
    std::uint64_t selected;
    /// An own contingency is one of the events too.
    std::uint64_t lost;
  };

  std::size_t count_words() const { return (common_.units.size() + word_size - 1) / word_size; }
  void add_trips(std::span<const std::uint32_t> indices);
  bool includes_loss(ContingencyId line, ContingencyId id) const;
  void add_own_loss(ContingencyId id);
  template <typename Visitor>
  void visit_selected_units(const Visitor& visit) const;

  const CommonSection& common_;
  std::array<Word, max_armed_unit_count / word_size> words_;
  std::uint64_t output_kw_ = 0;
  /// In balance units: the loss of the units, and the parts of it that the loss and the credits of
  /// their own contingencies cover.
  std::int64_t loss_ = 0;
  std::int64_t reported_loss_ = 0;
  std::int64_t credited_loss_ = 0;
  bool has_shared_unit_ = false;
};

/// Corrects a balance that has ignored the units, and has taken every line's credits as reserves.
class UnitBalance {
 public:
  /// visit_events is as for UnitSelection, with exactly the events that the balance has counted.
  template <typename EventVisitor>
  UnitBalance(const CommonSection& common, const EventVisitor& visit_events)
      : common_(common), selection_(common, visit_events) {
    visit_events([this](ContingencyId id) { clear_segments(id); });
    visit_events([this](ContingencyId id) { add_credits(id); });
  }

  /// What to add to the load that remains to be shed, in balance units.
  std::int64_t compute_correction() const;

 private:
  /// The largest amounts over the events. Paired load is what a line sheds for its own units.
  template <typename Amount>
  struct Credits {
    Amount credit;
    Amount unpaired_credit;
    Amount line_credit;
    Amount reserve;
  };

  void clear_segments(ContingencyId id);
  void add_credits(ContingencyId id);

  const CommonSection& common_;
  UnitSelection selection_;
  /// Only the segments in which an event has a credit are initialized.
  std::array<Credits<std::uint32_t>, CommonSection::max_segment_count> segments_;
  Credits<std::int64_t> totals_{};
};

}  // namespace ras
