#include "scheme/table/term_list_delta.hpp"

#include <utility>

namespace ras {
namespace {

enum TermChangeKind : std::uint8_t {
  weight_change,
  term_removal,
  term_insertion,
  term_change_kind_count,
};

/// The second is 0 in a list of pairs.
using ListedMembers = std::pair<std::uint64_t, std::uint64_t>;

struct ListedTerm {
  ListedMembers members;
  std::uint64_t weight = 0;
};

ListedMembers read_members(NumberReader& reader, std::size_t member_count,
                           const ListedMembers& previous) {
  const std::uint64_t step = reader.read_number();
  const std::uint64_t first = previous.first + step;
  return {first,
          member_count == 1 ? 0 : (step == 0 ? previous.second : first) + reader.read_number()};
}

void append_members(Bytes& bytes, std::size_t member_count, const ListedMembers& previous,
                    const ListedMembers& members) {
  append_number(bytes, members.first - previous.first);
  if (member_count > 1) {
    append_number(bytes, members.second -
                             (members.first == previous.first ? previous.second : members.first));
  }
}

/// Returns no term unless encoding them again gives the same bytes.
std::vector<ListedTerm> parse_listed_terms(ByteView list, std::size_t member_count) {
  std::vector<ListedTerm> terms;
  Bytes encoded;
  ListedTerm term;
  for (NumberReader reader(list.data()); reader.has_next();) {
    const ListedMembers previous = term.members;
    term = {read_members(reader, member_count, previous), reader.read_number()};
    if (std::max({term.members.first, term.members.second, term.weight}) > UINT32_MAX) {
      return {};
    }
    append_members(encoded, member_count, previous, term.members);
    append_number(encoded, term.weight);
    terms.push_back(term);
  }
  return std::ranges::equal(encoded, list.first(list.size() - 1)) ? terms
                                                                  : std::vector<ListedTerm>{};
}

}  // namespace

std::size_t append_term_changes(ByteView base, ByteView content, std::size_t member_count,
                                std::span<Bytes, merge_part_count> parts) {
  const std::vector<ListedTerm> old_terms = parse_listed_terms(base, member_count);
  const std::vector<ListedTerm> terms = parse_listed_terms(content, member_count);
  std::array<std::size_t, merge_part_count> earlier_sizes{};
  std::ranges::transform(parts, earlier_sizes.begin(), std::ranges::size);
  std::size_t change_count = 0;
  std::size_t common_count = 0;
  std::size_t kept_count = 0;
  const auto append_change = [&](TermChangeKind kind) {
    append_number(parts[term_changes],
                  term_change_kind_count * std::exchange(kept_count, 0) + kind);
    ++change_count;
  };
  auto old_term = old_terms.begin();
  ListedMembers previous;
  for (const ListedTerm& term : terms) {
    for (; old_term != old_terms.end() && old_term->members < term.members; ++old_term) {
      append_change(term_removal);
    }
    if (old_term == old_terms.end() || old_term->members != term.members) {
      append_change(term_insertion);
      append_members(parts[inserted_members], member_count, previous, term.members);
      append_number(parts[inserted_weights], term.weight);
    } else {
      const auto residual = static_cast<std::int64_t>(term.weight - (old_term++)->weight);
      ++common_count;
      if (residual == 0) {
        ++kept_count;
      } else {
        append_change(weight_change);
        append_number(parts[weight_residuals], encode_zigzag(residual));
      }
    }
    previous = term.members;
  }
  for (; old_term != old_terms.end(); ++old_term) {
    append_change(term_removal);
  }
  if (4 * common_count > std::max(old_terms.size(), terms.size())) {
    return change_count;
  }
  for (std::size_t part = 0; part < merge_part_count; ++part) {
    parts[part].resize(earlier_sizes.at(part));
  }
  return 0;
}

bool apply_term_changes(NumberReader& base, std::size_t member_count, std::uint64_t change_count,
                        std::array<NumberReader, merge_part_count>& parts, Bytes& content) {
  ListedTerm old_term;
  ListedMembers previous;
  const auto read_old_term = [&] {
    old_term = {read_members(base, member_count, old_term.members), base.read_number()};
  };
  const auto append_term = [&](const ListedMembers& members, std::uint64_t weight) {
    append_members(content, member_count, std::exchange(previous, members), members);
    append_number(content, weight);
  };
  const auto keep_terms = [&](std::uint64_t count) {
    for (; count > 0 && base.has_next(); --count) {
      read_old_term();
      append_term(old_term.members, old_term.weight);
    }
  };
  for (; change_count > 0 && parts[term_changes].has_next(); --change_count) {
    const std::uint64_t change = parts[term_changes].read_number();
    const std::uint64_t kind = change % term_change_kind_count;
    keep_terms(change / term_change_kind_count);
    if (kind == term_insertion) {
      append_term(read_members(parts[inserted_members], member_count, previous),
                  parts[inserted_weights].read_number());
      continue;
    }
    if (!base.has_next()) {
      return false;
    }
    read_old_term();
    if (kind == weight_change) {
      append_term(old_term.members, old_term.weight + static_cast<std::uint64_t>(decode_zigzag(
                                                          parts[weight_residuals].read_number())));
    }
  }
  keep_terms(UINT64_MAX);
  return change_count == 0;
}

}  // namespace ras
