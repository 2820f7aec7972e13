#pragma once

// The part of a section's delta that merges one PackedTermList with its changes. A term's members
// are stored as increases, so to a delta of bytes, a new or removed term also changes the next one.

#include <array>
#include <optional>

#include "scheme/table/number_list.hpp"

namespace ras {

/// The lower tags are those of feeders. A list of terms adds 3 * pivot + size - 1.
inline constexpr std::uint64_t first_term_tag = 2;

/// 0 for a list of feeders.
constexpr std::size_t get_tagged_term_size(std::uint64_t tag) {
  return tag < first_term_tag ? 0 : (tag - first_term_tag) % 3 + 1;
}

/// The number lists of all merges in a delta, in the order of its frame.
enum MergePart : std::uint8_t {
  /// Each is 3 times the number of terms to keep before it, plus its kind.
  term_changes,
  /// Of each inserted term, as its list stores them.
  inserted_members,
  inserted_weights,
  /// Signed.
  weight_residuals,
  merge_part_count,
};

/// base and content are the items of two lists, each with its terminator. A term has member_count
/// members besides the pivot: 1 or 2. Returns the number of changes that it has appended to parts,
/// or 0 if these are no such lists, or have little in common.
std::size_t append_term_changes(ByteView base, ByteView content, std::size_t member_count,
                                std::span<Bytes, merge_part_count> parts);

/// Reads base up to its terminator, and appends the changed items to content. Returns false if a
/// change is missing or refers to no term.
bool apply_term_changes(NumberReader& base, std::size_t member_count, std::uint64_t change_count,
                        std::array<NumberReader, merge_part_count>& parts, Bytes& content);

}  // namespace ras
