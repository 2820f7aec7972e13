#pragma once

// The terms and the constraints' feeders, as a section of format level 2 stores them. They are
// nearly all of a table, and a field node reads them only for an event, so it leaves them in the
// decompressed section. Reading allocates nothing.
//
// A column is a sequence of the lists of number_list.hpp, each of which starts with a tag. The
// numbers of one item are adjacent, so that a changed item is one edit for section_delta.hpp.
//
// The constructors only find the lists, and leave the values to the reader: a term with an unknown
// member is never active, and a feeder index must be checked before it is used.

#include "scheme/table/arming_table.hpp"
#include "scheme/table/column_codec.hpp"
#include "scheme/table/number_list.hpp"

namespace ras {

enum class WeightCode : std::uint8_t {
  plain,
  /// One byte for a weight of up to 4 significant bits, in which the next such weight is 1 more.
  logarithmic,
};

/// Terms of one size with a common member, the pivot. Each item has the other members, as increases
/// from the previous item, and then the weight.
struct PackedTermList {
  /// The logarithmic codes below this are an exponent and a mantissa. The others add the weight.
  static constexpr std::uint64_t first_exact_code = 240;

  const std::uint8_t* items = nullptr;
  std::size_t size = 0;
  WeightCode weight_code = WeightCode::plain;

  /// Calls visit with the other members and the weight of each term whose other members all satisfy
  /// is_member.
  void visit_terms(const auto& is_member, const auto& visit) const {
    std::array<ContingencyId, ContingencySet::max_size - 1> members{};
    for (NumberReader reader(items); reader.has_next();) {
      const auto step = static_cast<ContingencyId>(size > 1 ? reader.read_number() : 0);
      members[0] += step;
      if (size > 2) {
        members[1] = members[step == 0 ? 1 : 0] + static_cast<ContingencyId>(reader.read_number());
      }
      const std::uint64_t code = reader.read_number();
      if ((size < 2 || is_member(members[0])) && (size < 3 || is_member(members[1]))) {
        visit(std::span<const ContingencyId>(members).first(size - 1), decode_weight(code));
      }
    }
  }

  /// The sum of the weights that visit_terms visits.
  std::uint64_t sum_weights(const auto& is_member) const {
    std::uint64_t sum = 0;
    visit_terms(is_member, [&](auto /*members*/, std::uint32_t weight) { sum += weight; });
    return sum;
  }

  std::uint32_t decode_weight(std::uint64_t code) const {
    if (weight_code == WeightCode::plain || code < 16) {
      return static_cast<std::uint32_t>(code);
    }
    return static_cast<std::uint32_t>(code < first_exact_code ? (8 + code % 8) << (code / 8 - 1)
                                                              : code - first_exact_code);
  }
};

/// StormBudget::terms and overlaps. The pivot of a list is its lowest member.
class PackedStormTerms {
 public:
  static constexpr std::size_t column_count = 2;

  static void append_lists(const CommonSection& common,
                           std::span<std::vector<std::int64_t>> columns);

  PackedStormTerms(ColumnReader& reader, std::size_t first_column, std::size_t contingency_count);

  // Both read the terms whose members all satisfy is_member, and whose lowest is first. The table
  // must know that contingency.
  std::uint64_t sum_weights(std::size_t size, ContingencyId first, const auto& is_member) const {
    return is_member(first) ? get_list(terms_, size, first).sum_weights(is_member) : 0;
  }
  std::uint32_t find_max_overlap(ContingencyId first, const auto& is_member) const {
    std::uint32_t overlap = 0;
    if (is_member(first)) {
      get_list(overlaps_, 2, first).visit_terms(is_member, [&](auto, std::uint32_t weight) {
        overlap = std::max(overlap, weight);
      });
    }
    return overlap;
  }

  /// Returns false if a term is invalid or out of order.
  bool unpack_terms(StormBudget& storm) const;

 private:
  /// The items of each list, by pivot and then by size.
  using ListIndex = std::vector<const std::uint8_t*>;

  static PackedTermList get_list(const ListIndex& index, std::size_t size, ContingencyId first) {
    return {index[first * ContingencySet::max_size + size - 1], size, WeightCode::logarithmic};
  }

  SectionContent content_;
  ListIndex terms_;
  ListIndex overlaps_;
};

/// ZoneSection::constraints. Each is its lists of terms, and then the list of its feeders.
class PackedConstraints {
 public:
  /// The IDs, and the lists.
  static constexpr std::size_t column_count = 2;

  static void append_constraints(std::span<const Constraint> constraints,
                                 std::span<std::vector<std::int64_t>> columns);

  PackedConstraints(ColumnReader& reader, std::size_t first_column, std::size_t count);

  std::size_t get_count() const { return ids_.size; }

  /// is_member holds for at most max_size contingencies.
  std::uint64_t compute_level(std::size_t constraint, std::size_t max_size,
                              const auto& is_member) const {
    std::uint64_t level = 0;
    for (const TermListEntry& entry : get_term_lists(constraint)) {
      if (entry.size <= max_size && is_member(entry.pivot)) {
        level += PackedTermList{lists_.data() + entry.offset, entry.size}.sum_weights(is_member);
      }
    }
    return level;
  }

  /// Visits the constraint's feeders whose threshold is below level. Their list has runs of
  /// consecutive indices. In a list with thresholds, the steps of a run's thresholds follow it.
  void visit_feeders(std::size_t constraint, std::uint64_t level, const auto& visit) const {
    if (level == 0) {
      return;
    }
    NumberReader reader(lists_.data() + constraints_[constraint].feeder_offset);
    const bool has_thresholds = reader.read_number() == threshold_list_tag;
    for (ArmedFeeder armed; reader.has_next();) {
      const std::uint64_t start = reader.read_number();
      armed.feeder_index += static_cast<std::uint32_t>(decode_zigzag(start / 2));
      const std::uint64_t length = start % 2 == 0 ? 1 : 2 + reader.read_number() % max_run_length;
      for (std::uint64_t index = 0; index < length; ++index, ++armed.feeder_index) {
        armed.threshold += static_cast<std::uint32_t>(has_thresholds ? reader.read_number() : 0);
        if (armed.threshold >= level) {
          return;
        }
        visit(armed);
      }
    }
  }

  /// Fills zone.constraints. Returns false if one of them breaks an invariant.
  bool unpack_constraints(std::size_t contingency_count, ZoneSection& zone) const;

 private:
  /// The tag of a list of feeders is this, or 0 if all of its thresholds are 0.
  static constexpr std::uint64_t threshold_list_tag = 1;
  /// Bounds the feeders that a section of a given size can list.
  static constexpr std::uint64_t max_run_length = 64;

  struct TermListEntry {
    ContingencyId pivot = 0;
    /// Of the items, in lists_.
    std::uint32_t offset : 30 = 0;
    std::uint32_t size : 2 = 0;
  };

  struct ConstraintEntry {
    /// In term_lists_.
    std::uint32_t term_list_end = 0;
    /// Of the tag, in lists_.
    std::uint32_t feeder_offset = 0;
  };

  static void append_feeders(std::span<const ArmedFeeder> feeders,
                             std::vector<std::int64_t>& column);

  std::span<const TermListEntry> get_term_lists(std::size_t constraint) const {
    return std::span(term_lists_)
        .first(constraints_[constraint].term_list_end)
        .subspan(constraint == 0 ? 0 : constraints_[constraint - 1].term_list_end);
  }

  SectionContent content_;
  /// Each is the distance from the previous ID, less 1.
  PackedColumn ids_;
  ByteView lists_;
  std::vector<TermListEntry> term_lists_;
  std::vector<ConstraintEntry> constraints_;
};

}  // namespace ras
