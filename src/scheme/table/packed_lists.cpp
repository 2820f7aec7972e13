#include "scheme/table/packed_lists.hpp"

#include <functional>

#include "base/errors.hpp"

namespace ras {
namespace {

enum PackedTermColumn : std::uint8_t {
  list_lengths,
  first_members,
  list_weights = first_members + ContingencySet::max_size,
};

enum PackedConstraintColumn : std::uint8_t {
  id_gaps,
  feeder_counts,
  index_steps,
  threshold_steps,
  first_term_column,
};

/// The index of the first item of each list, and then the number of items.
std::vector<std::uint32_t> read_list_offsets(ColumnReader& reader, std::size_t column,
                                             std::size_t item_column, std::size_t list_count) {
  std::vector<std::uint32_t> offsets(list_count + 1);
  for (std::size_t list = 0; list < list_count; ++list) {
    offsets[list + 1] = offsets[list] + reader.read_count(column, item_column);
  }
  return offsets;
}

void append_storm_lists(std::span<const Term> terms, std::size_t contingency_count,
                        std::span<std::vector<std::int64_t>> columns) {
  for (std::size_t size = 1; size <= ContingencySet::max_size; ++size) {
    for (ContingencyId first = 0; first < contingency_count; ++first) {
      const auto end = std::ranges::find_if(terms, [&](const Term& term) {
        return term.contingencies.size() != size || term.contingencies[0] != first;
      });
      PackedTerms::append_list({terms.begin(), end}, size, first, columns);
      terms = {end, terms.end()};
    }
  }
  RAS_CHECK(terms.empty(), "the last {} storm terms are out of order or range", terms.size());
}

}  // namespace

// In ascending order, most terms share their leading members with the previous one. The first
// member that differs is stored as its increase, and each later one relative to the one before it.
void PackedTerms::append_list(std::span<const Term> terms, std::size_t size, ContingencyId base,
                              std::span<std::vector<std::int64_t>> columns) {
  std::array<std::int64_t, ContingencySet::max_size> members{base, base, base};
  std::int64_t count = 0;
  for (const Term& term : terms) {
    if (term.contingencies.size() != size) {
      continue;
    }
    bool has_new_member = false;
    for (std::size_t rank = 0; rank < ContingencySet::max_size; ++rank) {
      const std::int64_t difference =
          rank < size ? term.contingencies[rank] - members[has_new_member ? rank - 1 : rank] : 0;
      columns[first_members + rank].push_back(difference);
      members[rank] = term.contingencies[rank];
      has_new_member |= difference != 0;
    }
    columns[list_weights].push_back(term.weight);
    ++count;
  }
  columns[list_lengths].push_back(count);
}

PackedTerms::PackedTerms(ColumnReader& reader, std::size_t first_column, std::size_t list_count)
    : content_(reader.get_content()),
      offsets_(read_list_offsets(reader, first_column + list_lengths, first_column + list_weights,
                                 list_count)),
      weights_(reader.take_column(first_column + list_weights, offsets_.back())) {
  for (std::size_t rank = 0; rank < members_.size(); ++rank) {
    members_[rank] = reader.take_column(first_column + first_members + rank, offsets_.back());
  }
}

bool PackedTerms::unpack_list(std::size_t list, std::size_t size, ContingencyId base,
                              std::size_t contingency_count, std::vector<Term>& terms) const {
  bool is_valid = true;
  const auto is_member = [](ContingencyId /*id*/) { return true; };
  visit_terms(list, size, base, is_member, [&](auto members, std::uint32_t weight) {
    is_valid &= std::ranges::adjacent_find(members, std::greater_equal{}) == members.end() &&
                members.back() < contingency_count;
    Term& term = terms.emplace_back(ContingencySet{}, weight);
    for (const ContingencyId member : members) {
      term.contingencies.insert(member);
    }
  });
  return is_valid;
}

void PackedStormTerms::append_lists(const CommonSection& common,
                                    std::span<std::vector<std::int64_t>> columns) {
  append_storm_lists(common.storm.terms, common.contingencies.size(), columns);
  append_storm_lists(common.storm.overlaps, common.contingencies.size(),
                     columns.subspan(PackedTerms::column_count));
}

PackedStormTerms::PackedStormTerms(ColumnReader& reader, std::size_t first_column,
                                   std::size_t contingency_count)
    : contingency_count_(contingency_count),
      terms_(reader, first_column, ContingencySet::max_size * contingency_count),
      overlaps_(reader, first_column + PackedTerms::column_count,
                ContingencySet::max_size * contingency_count) {}

bool PackedStormTerms::unpack_terms(StormBudget& storm) const {
  const auto unpack_lists = [&](const PackedTerms& packed, std::vector<Term>& terms) {
    bool is_valid = true;
    for (std::size_t size = 1; size <= ContingencySet::max_size; ++size) {
      for (ContingencyId first = 0; first < contingency_count_; ++first) {
        is_valid &=
            packed.unpack_list(get_list(size, first), size, first, contingency_count_, terms);
      }
    }
    return is_valid && std::ranges::is_sorted(terms);
  };
  return unpack_lists(terms_, storm.terms) && unpack_lists(overlaps_, storm.overlaps);
}

void PackedConstraints::append_constraints(std::span<const Constraint> constraints,
                                           std::span<std::vector<std::int64_t>> columns) {
  std::int64_t next_id = 0;
  for (const Constraint& constraint : constraints) {
    columns[id_gaps].push_back(constraint.id - next_id);
    next_id = std::int64_t{constraint.id} + 1;
    columns[feeder_counts].push_back(std::ssize(constraint.feeders));
    ArmedFeeder previous;
    for (const ArmedFeeder& armed : constraint.feeders) {
      columns[index_steps].push_back(std::int64_t{armed.feeder_index} - previous.feeder_index);
      columns[threshold_steps].push_back(std::int64_t{armed.threshold} - previous.threshold);
      previous = armed;
    }
    for (std::size_t size = 1; size <= ContingencySet::max_size; ++size) {
      PackedTerms::append_list(constraint.terms, size, 0, columns.subspan(first_term_column));
    }
  }
}

PackedConstraints::PackedConstraints(ColumnReader& reader, std::size_t first_column,
                                     std::size_t count)
    : ids_(reader.take_column(first_column + id_gaps, count)),
      feeder_offsets_(read_list_offsets(reader, first_column + feeder_counts,
                                        first_column + index_steps, count)),
      feeder_indices_(reader.take_column(first_column + index_steps, feeder_offsets_.back())),
      thresholds_(reader.take_column(first_column + threshold_steps, feeder_offsets_.back())),
      terms_(reader, first_column + first_term_column, ContingencySet::max_size * count) {}

bool PackedConstraints::unpack_constraints(std::size_t contingency_count, ZoneSection& zone) const {
  bool is_valid = true;
  zone.constraints.resize(get_count());
  std::uint64_t next_id = 0;
  for (std::size_t index = 0; index < get_count(); ++index) {
    Constraint& constraint = zone.constraints[index];
    constraint.id = static_cast<std::uint32_t>(next_id + static_cast<std::uint64_t>(ids_[index]));
    is_valid &= constraint.id >= next_id;
    next_id = std::uint64_t{constraint.id} + 1;
    for (std::size_t size = 1; size <= ContingencySet::max_size; ++size) {
      is_valid &=
          terms_.unpack_list(get_list(index, size), size, 0, contingency_count, constraint.terms);
    }
    constraint.feeders.reserve(feeder_offsets_[index + 1] - feeder_offsets_[index]);
    visit_feeders(index, UINT64_MAX, [&](const ArmedFeeder& armed) {
      is_valid &= armed.feeder_index < zone.feeders.size();
      constraint.feeders.push_back(armed);
    });
    is_valid &= std::ranges::is_sorted(constraint.feeders, {}, &ArmedFeeder::threshold);
  }
  return is_valid;
}

}  // namespace ras
