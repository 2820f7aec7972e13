#include "scheme/table/packed_lists.hpp"

#include <bit>
#include <utility>

#include "scheme/table/term_list_delta.hpp"

namespace ras {
namespace {

constexpr std::uint8_t empty_list = 0;

std::uint64_t encode_weight(std::uint32_t weight, WeightCode code) {
  if (code == WeightCode::plain || weight < 16) {
    return weight;
  }
  const auto exponent = static_cast<unsigned>(std::bit_width(weight)) - 4;
  return weight >> exponent << exponent == weight ? 8 * exponent + (weight >> exponent)
                                                  : PackedTermList::first_exact_code + weight;
}

/// The terms of a relief list all have the contingency that loads its branch most.
std::optional<ContingencyId> find_common_member(std::span<const Term> terms) {
  for (const ContingencyId member : terms.empty() ? ContingencySet{} : terms[0].contingencies) {
    if (std::ranges::all_of(terms, [&](const Term& term) {
          return std::ranges::find(term.contingencies, member) != term.contingencies.end();
        })) {
      return member;
    }
  }
  return std::nullopt;
}

/// Without common_member, the pivot of a term is its lowest member.
void append_terms(std::span<const Term> terms, std::optional<ContingencyId> common_member,
                  WeightCode code, std::vector<std::int64_t>& column) {
  const auto get_key = [&](const Term& term) {
    return std::pair(term.contingencies.size(), common_member.value_or(term.contingencies[0]));
  };
  for (auto term = terms.begin(); term != terms.end();) {
    const auto key = get_key(*term);
    const auto [size, pivot] = key;
    append_number(column,
                  first_term_tag + std::uint64_t{pivot} * ContingencySet::max_size + size - 1);
    std::array<ContingencyId, ContingencySet::max_size - 1> previous{};
    for (; term != terms.end() && get_key(*term) == key; ++term) {
      const ContingencySet& set = term->contingencies;
      const std::array members = {set[set[0] == pivot ? 1 : 0],
                                  set[set[0] == pivot || set[1] == pivot ? 2 : 1]};
      if (size > 1) {
        append_number(column, members[0] - previous[0]);
      }
      if (size > 2) {
        append_number(column, members[1] - (members[0] == previous[0] ? previous[1] : members[0]));
      }
      append_number(column, encode_weight(term->weight, code));
      previous = members;
    }
    column.push_back(0);
  }
}

/// Returns false unless each term's members are distinct, and below contingency_count.
bool unpack_list(const PackedTermList& list, ContingencyId pivot, std::size_t contingency_count,
                 std::vector<Term>& terms) {
  bool is_valid = true;
  const auto is_member = [](ContingencyId /*id*/) { return true; };
  list.visit_terms(is_member, [&](auto members, std::uint32_t weight) {
    ContingencySet& set = terms.emplace_back(ContingencySet{pivot}, weight).contingencies;
    for (const ContingencyId member : members) {
      set.insert(member);
    }
    is_valid &=
        std::ranges::adjacent_find(set) == set.end() && set[set.size() - 1] < contingency_count;
  });
  return is_valid;
}

}  // namespace

void PackedStormTerms::append_lists(const CommonSection& common,
                                    std::span<std::vector<std::int64_t>> columns) {
  append_terms(common.storm.terms, std::nullopt, WeightCode::logarithmic, columns[0]);
  append_terms(common.storm.overlaps, std::nullopt, WeightCode::logarithmic, columns[1]);
}

PackedStormTerms::PackedStormTerms(ColumnReader& reader, std::size_t first_column,
                                   std::size_t contingency_count)
    : content_(reader.get_content()) {
  std::size_t column = first_column;
  for (ListIndex* const index : {&terms_, &overlaps_}) {
    index->assign(ContingencySet::max_size * contingency_count, &empty_list);
    for (ByteView lists = reader.take_bytes(column++); !lists.empty();) {
      NumberReader list = take_number_list(lists);
      const std::uint64_t key = list.read_number() - first_term_tag;
      reader.require(key < index->size() &&
                     std::exchange((*index)[key], list.get_position()) == &empty_list);
    }
  }
}

bool PackedStormTerms::unpack_terms(StormBudget& storm) const {
  const std::size_t contingency_count = terms_.size() / ContingencySet::max_size;
  const auto unpack_lists = [&](const ListIndex& index, std::vector<Term>& terms) {
    bool is_valid = true;
    for (std::size_t size = 1; size <= ContingencySet::max_size; ++size) {
      for (ContingencyId first = 0; first < contingency_count; ++first) {
        is_valid &= unpack_list(get_list(index, size, first), first, contingency_count, terms);
      }
    }
    return is_valid && std::ranges::is_sorted(terms);
  };
  return unpack_lists(terms_, storm.terms) && unpack_lists(overlaps_, storm.overlaps);
}

void PackedConstraints::append_feeders(std::span<const ArmedFeeder> feeders,
                                       std::vector<std::int64_t>& column) {
  const bool has_thresholds =
      std::ranges::any_of(feeders, [](const ArmedFeeder& armed) { return armed.threshold > 0; });
  append_number(column, has_thresholds ? threshold_list_tag : 0);
  std::int64_t next_index = 0;
  std::uint32_t threshold = 0;
  while (!feeders.empty()) {
    std::size_t length = 1;
    while (length < std::min(feeders.size(), max_run_length) &&
           feeders[length].feeder_index == feeders[0].feeder_index + length) {
      ++length;
    }
    append_number(column,
                  2 * encode_zigzag(feeders[0].feeder_index - next_index) + (length > 1 ? 1 : 0));
    if (length > 1) {
      append_number(column, length - 2);
    }
    for (const ArmedFeeder& armed : feeders.first(has_thresholds ? length : 0)) {
      append_number(column, armed.threshold - std::exchange(threshold, armed.threshold));
    }
    next_index = std::int64_t{feeders[length - 1].feeder_index} + 1;
    feeders = feeders.subspan(length);
  }
  column.push_back(0);
}

void PackedConstraints::append_constraints(std::span<const Constraint> constraints,
                                           std::span<std::vector<std::int64_t>> columns) {
  std::int64_t next_id = 0;
  for (const Constraint& constraint : constraints) {
    columns[0].push_back(constraint.id - next_id);
    next_id = std::int64_t{constraint.id} + 1;
    append_terms(constraint.terms, find_common_member(constraint.terms), WeightCode::plain,
                 columns[1]);
    append_feeders(constraint.feeders, columns[1]);
  }
}

PackedConstraints::PackedConstraints(ColumnReader& reader, std::size_t first_column,
                                     std::size_t count)
    : content_(reader.get_content()),
      ids_(reader.take_column(first_column, count)),
      lists_(reader.take_bytes(first_column + 1)) {
  constraints_.reserve(count);
  term_lists_.reserve(count + count / 4);
  for (ByteView rest = lists_; !rest.empty();) {
    const auto tag_offset = static_cast<std::uint32_t>(rest.data() - lists_.data());
    NumberReader list = take_number_list(rest);
    const std::uint64_t tag = list.read_number();
    const std::uint64_t key = tag - first_term_tag;
    if (tag < first_term_tag) {
      constraints_.push_back({static_cast<std::uint32_t>(term_lists_.size()), tag_offset});
    } else if (key / ContingencySet::max_size <= UINT32_MAX) {
      term_lists_.push_back({static_cast<ContingencyId>(key / ContingencySet::max_size),
                             static_cast<std::uint32_t>(list.get_position() - lists_.data()),
                             static_cast<std::uint32_t>(get_tagged_term_size(tag))});
    } else {
      reader.require(false);
    }
  }
  reader.require(constraints_.size() == count &&
                 term_lists_.size() == (count == 0 ? 0 : constraints_.back().term_list_end));
}

bool PackedConstraints::unpack_constraints(std::size_t contingency_count, ZoneSection& zone) const {
  bool is_valid = true;
  zone.constraints.resize(get_count());
  std::uint64_t next_id = 0;
  std::vector<ArmedFeeder> feeders;
  for (std::size_t index = 0; index < get_count(); ++index) {
    Constraint& constraint = zone.constraints[index];
    constraint.id = static_cast<std::uint32_t>(next_id + static_cast<std::uint64_t>(ids_[index]));
    is_valid &= constraint.id >= next_id;
    next_id = std::uint64_t{constraint.id} + 1;
    for (const TermListEntry& entry : get_term_lists(index)) {
      is_valid &= unpack_list({lists_.data() + entry.offset, entry.size}, entry.pivot,
                              contingency_count, constraint.terms);
    }
    // The entry rule stops at the first term that is too large.
    is_valid &= std::ranges::is_sorted(constraint.terms, {},
                                       [](const Term& term) { return term.contingencies.size(); });
    feeders.clear();
    visit_feeders(index, UINT64_MAX, [&](const ArmedFeeder& armed) {
      is_valid &= armed.feeder_index < zone.feeders.size();
      feeders.push_back(armed);
    });
    constraint.feeders = feeders;
    is_valid &= std::ranges::is_sorted(constraint.feeders, {}, &ArmedFeeder::threshold);
  }
  return is_valid;
}

}  // namespace ras
