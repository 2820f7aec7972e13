#pragma once

// The terms and the constraints' feeders, as a section of format level 1 stores them. They are
// nearly all of a table, and a field node reads them only for an event, so it leaves them in the
// decompressed section. Reading allocates nothing.
//
// The constructors check the lengths of the lists, and leave the values to the reader: a term with
// an unknown member is never active, and a feeder index must be checked before it is used.

#include "scheme/table/arming_table.hpp"
#include "scheme/table/column_codec.hpp"

namespace ras {

/// Lists of terms. The terms of one list have the same number of members.
class PackedTerms {
 public:
  /// The lengths of the lists, one column for each member, and the weights.
  static constexpr std::size_t column_count = 2 + ContingencySet::max_size;

  /// Appends a list of those terms that have size members. Their lowest is stored relative to base.
  static void append_list(std::span<const Term> terms, std::size_t size, ContingencyId base,
                          std::span<std::vector<std::int64_t>> columns);

  PackedTerms(ColumnReader& reader, std::size_t first_column, std::size_t list_count);

  /// Calls visit with the members and the weight of each term whose members all satisfy is_member.
  /// size and base are those of append_list.
  void visit_terms(std::size_t list, std::size_t size, ContingencyId base, const auto& is_member,
                   const auto& visit) const {
    std::array<ContingencyId, ContingencySet::max_size> members{base, base, base};
    for (std::size_t index = offsets_[list]; index < offsets_[list + 1]; ++index) {
      bool has_new_member = false;
      std::size_t rank = 0;
      // The later members are next needed once this one has changed, and are then relative to it.
      for (; rank < size; ++rank) {
        const auto difference = static_cast<ContingencyId>(members_[rank][index]);
        members[rank] = members[has_new_member ? rank - 1 : rank] + difference;
        has_new_member |= difference != 0;
        if (!is_member(members[rank])) {
          break;
        }
      }
      if (rank == size) {
        visit(std::span<const ContingencyId>(members).first(size),
              static_cast<std::uint32_t>(weights_[index]));
      }
    }
  }

  /// The sum of the weights that visit_terms visits.
  std::uint64_t sum_weights(std::size_t list, std::size_t size, ContingencyId base,
                            const auto& is_member) const {
    std::uint64_t sum = 0;
    visit_terms(list, size, base, is_member,
                [&](auto /*members*/, std::uint32_t weight) { sum += weight; });
    return sum;
  }

  /// Appends a list to terms. Returns false unless each term's members ascend, and are below
  /// contingency_count.
  bool unpack_list(std::size_t list, std::size_t size, ContingencyId base,
                   std::size_t contingency_count, std::vector<Term>& terms) const;

 private:
  std::shared_ptr<const Bytes> content_;
  /// The index of each list's first term, and then the number of terms.
  std::vector<std::uint32_t> offsets_;
  std::array<PackedColumn, ContingencySet::max_size> members_;
  PackedColumn weights_;
};

/// StormBudget::terms and overlaps, with one list for each size and lowest member.
class PackedStormTerms {
 public:
  static constexpr std::size_t column_count = 2 * PackedTerms::column_count;

  static void append_lists(const CommonSection& common,
                           std::span<std::vector<std::int64_t>> columns);

  PackedStormTerms(ColumnReader& reader, std::size_t first_column, std::size_t contingency_count);

  // Both read the terms whose members all satisfy is_member, and whose lowest is first. The table
  // must know that contingency.
  std::uint64_t sum_weights(std::size_t size, ContingencyId first, const auto& is_member) const {
    return terms_.sum_weights(get_list(size, first), size, first, is_member);
  }
  std::uint32_t find_max_overlap(ContingencyId first, const auto& is_member) const {
    std::uint32_t overlap = 0;
    overlaps_.visit_terms(
        get_list(2, first), 2, first, is_member,
        [&](auto /*members*/, std::uint32_t weight) { overlap = std::max(overlap, weight); });
    return overlap;
  }

  /// Returns false if a term is invalid or out of order.
  bool unpack_terms(StormBudget& storm) const;

 private:
  std::size_t get_list(std::size_t size, ContingencyId first) const {
    return (size - 1) * contingency_count_ + first;
  }

  std::size_t contingency_count_;
  PackedTerms terms_;
  PackedTerms overlaps_;
};

/// ZoneSection::constraints, with one list of terms for each constraint and size.
class PackedConstraints {
 public:
  /// The IDs, the numbers of feeders, their indices, their thresholds, and the terms.
  static constexpr std::size_t column_count = 4 + PackedTerms::column_count;

  static void append_constraints(std::span<const Constraint> constraints,
                                 std::span<std::vector<std::int64_t>> columns);

  PackedConstraints(ColumnReader& reader, std::size_t first_column, std::size_t count);

  std::size_t get_count() const { return ids_.size; }

  /// is_member holds for at most max_size contingencies.
  std::uint64_t compute_level(std::size_t constraint, std::size_t max_size,
                              const auto& is_member) const {
    std::uint64_t level = 0;
    for (std::size_t size = 1; size <= std::min(max_size, ContingencySet::max_size); ++size) {
      level += terms_.sum_weights(get_list(constraint, size), size, 0, is_member);
    }
    return level;
  }

  /// Visits the constraint's feeders whose threshold is below level.
  void visit_feeders(std::size_t constraint, std::uint64_t level, const auto& visit) const {
    ArmedFeeder armed;
    for (std::size_t index = feeder_offsets_[constraint];
         index < feeder_offsets_[constraint + 1] && armed.threshold < level; ++index) {
      armed.feeder_index += static_cast<std::uint32_t>(feeder_indices_[index]);
      armed.threshold += static_cast<std::uint32_t>(thresholds_[index]);
      if (armed.threshold < level) {
        visit(armed);
      }
    }
  }

  /// Fills zone.constraints. Returns false if one of them breaks an invariant.
  bool unpack_constraints(std::size_t contingency_count, ZoneSection& zone) const;

 private:
  static std::size_t get_list(std::size_t constraint, std::size_t size) {
    return constraint * ContingencySet::max_size + size - 1;
  }

  /// Each is the distance from the previous ID, less 1.
  PackedColumn ids_;
  std::vector<std::uint32_t> feeder_offsets_;
  PackedColumn feeder_indices_;
  PackedColumn thresholds_;
  PackedTerms terms_;
};

}  // namespace ras
