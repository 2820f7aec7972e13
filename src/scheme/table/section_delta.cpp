#include "scheme/table/section_delta.hpp"

#include <array>
#include <bit>
#include <utility>

#include "scheme/table/compression.hpp"
#include "scheme/table/term_list_delta.hpp"

namespace ras {
namespace {

/// An edit is the number edit_kind_count * length + kind.
enum EditKind : std::uint8_t {
  /// Copies length bytes, and adds a residual to each.
  add_edit,
  /// Passes over length bytes of the base.
  skip_edit,
  /// Appends length literals.
  insert_edit,
  /// Moves in the base by the next of the distances.
  seek_edit,
  /// Copies the rest of a list of pairs, with length of the term_changes.
  pair_merge_edit,
  triple_merge_edit,
  edit_kind_count,
};

/// In the order of the frame. All but the literals are number lists. The first starts with the size
/// of the content, and then has the number of bytes to copy before each edit, and after the last.
enum DeltaPart : std::uint8_t {
  copy_lengths,
  edits,
  residuals,
  distances,
  first_merge_part,
  literals = first_merge_part + std::uint8_t{merge_part_count},
  part_count,
};

/// An alignment is judged by this many bytes.
constexpr std::ptrdiff_t window_size = 32;

std::uint64_t load_word(const std::uint8_t* bytes) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

/// The sum of the bytes of weights, in reverse order, at which the two words are equal.
int weigh_equal_bytes(const std::uint8_t* first, const std::uint8_t* second,
                      std::uint64_t weights) {
  constexpr std::uint64_t low_bits = 0x7F7F7F7F7F7F7F7F;
  const std::uint64_t difference = load_word(first) ^ load_word(second);
  const std::uint64_t equal = ~(((difference & low_bits) + low_bits) | difference | low_bits) >> 7U;
  return static_cast<int>(equal * weights >> 56U);
}

/// From 0 to 96. The nearest bytes count most, since the next edit is near.
int score_alignment(const std::uint8_t* first, const std::uint8_t* second) {
  return weigh_equal_bytes(first, second, 0x0808080806060606) +
         weigh_equal_bytes(first + 8, second + 8, 0x0303030303030303) +
         weigh_equal_bytes(first + 16, second + 16, 0x0101010101010101) +
         weigh_equal_bytes(first + 24, second + 24, 0x0101010101010101);
}

class DeltaWriter {
 public:
  explicit DeltaWriter(std::size_t content_size) {
    append_number(parts_[copy_lengths], content_size);
  }

  void copy_bytes(std::size_t count) { copy_length_ += count; }

  void add_residual(std::int8_t residual) {
    // Among many small changes, a residual of 0 is shorter than another edit.
    if (length_ > 0 && kind_ == add_edit && copy_length_ <= 1) {
      for (; copy_length_ > 0; --copy_length_, ++length_) {
        append_number(parts_[residuals], 0);
      }
    }
    extend_edit(add_edit, 1);
    append_number(parts_[residuals], encode_zigzag(residual));
  }

  void insert_bytes(ByteView bytes) {
    extend_edit(insert_edit, bytes.size());
    parts_[literals].insert(parts_[literals].end(), bytes.begin(), bytes.end());
  }

  void move_in_base(std::ptrdiff_t distance) {
    if (distance > 0 && distance < window_size) {
      return extend_edit(skip_edit, distance);
    }
    extend_edit(seek_edit, 1);
    append_number(parts_[distances], encode_zigzag(distance));
  }

  /// Follows a copy of copy_length bytes. Returns false, and does neither, unless
  /// append_term_changes accepts the lists.
  bool merge_terms(std::size_t copy_length, ByteView base, ByteView content,
                   std::size_t member_count) {
    const std::size_t change_count =
        append_term_changes(base, content, member_count,
                            std::span(parts_).subspan<first_merge_part, merge_part_count>());
    if (change_count > 0) {
      copy_bytes(copy_length);
      extend_edit(member_count == 1 ? pair_merge_edit : triple_merge_edit, change_count);
    }
    return change_count > 0;
  }

  Bytes finish_frame() {
    finish_edit();
    append_number(parts_[copy_lengths], copy_length_);
    for (Bytes& list : std::span(parts_).first(literals)) {
      list.push_back(0);
    }
    return compress_parts(parts_);
  }

 private:
  void extend_edit(EditKind kind, std::size_t length) {
    if (length_ == 0 || copy_length_ > 0 || kind != kind_ || kind >= seek_edit) {
      finish_edit();
      append_number(parts_[copy_lengths], std::exchange(copy_length_, 0));
      kind_ = kind;
    }
    length_ += length;
  }

  void finish_edit() {
    if (length_ > 0) {
      append_number(parts_[edits], edit_kind_count * std::exchange(length_, 0) + kind_);
    }
  }

  std::array<Bytes, part_count> parts_;
  /// Since the open edit, whose length_ is 0 if there is none.
  std::size_t copy_length_ = 0;
  EditKind kind_ = add_edit;
  std::size_t length_ = 0;
};

/// At each difference, takes the edit after which the next bytes agree best. The constants are
/// weighed in journal/table-deltas.md.
class DeltaEncoder {
 public:
  DeltaEncoder(ByteView base, ByteView content)
      : base_(pad_bytes(base, 0xAA)),
        content_(pad_bytes(content, 0x55)),
        base_size_(std::ssize(base)),
        content_size_(std::ssize(content)),
        last_offsets_(std::bit_ceil(base.size() + 2), -1),
        previous_offsets_(base.size()),
        writer_(content.size()) {
    for (std::int32_t offset = 0; offset < base_size_; ++offset) {
      previous_offsets_[offset] = std::exchange(last_offsets_[hash_bytes(&base_[offset])], offset);
    }
  }

  Bytes encode_delta() {
    while (target_ < content_size_) {
      const std::ptrdiff_t start = target_;
      for (; source_ < base_size_ && target_ < content_size_ && base_[source_] == content_[target_];
           ++source_) {
        ++target_;
      }
      if (target_ < content_size_ && merge_term_list(start)) {
        continue;
      }
      writer_.copy_bytes(target_ - start);
      if (target_ < content_size_) {
        write_edit(choose_edit());
      }
    }
    return writer_.finish_frame();
  }

 private:
  static constexpr std::ptrdiff_t padding_size = 5 * window_size;
  static constexpr int max_near_length = 12;
  static constexpr int max_candidate_count = 16;
  // In the units of score_alignment. An edit that scores under literal_score is no match.
  static constexpr int literal_score = 20;
  static constexpr int sufficient_score = 68;
  static constexpr int add_cost = 4;
  static constexpr int shift_cost = 9;
  static constexpr int seek_cost = 25;

  struct Edit {
    int score = 0;
    EditKind kind = insert_edit;
    /// Of a skip_edit, it can be any distance.
    std::ptrdiff_t length = 1;
  };

  static Bytes pad_bytes(ByteView bytes, std::uint8_t padding) {
    Bytes padded(bytes.size() + padding_size, padding);
    std::ranges::copy(bytes, padded.begin());
    return padded;
  }

  /// Of the first 6 bytes.
  std::size_t hash_bytes(const std::uint8_t* bytes) const {
    return ((load_word(bytes) << 16U) * 0x9E3779B97F4A7C15 >> 40U) & (last_offsets_.size() - 1);
  }

  int score_offsets(std::ptrdiff_t source, std::ptrdiff_t target) const {
    return score_alignment(&base_[source], &content_[target]);
  }

  /// With its terminator. It is empty if there is none.
  static ByteView find_list_rest(ByteView bytes, std::ptrdiff_t offset) {
    const auto terminator = std::find(bytes.begin() + offset, bytes.end(), 0);
    return terminator == bytes.end() ? ByteView{}
                                     : ByteView(bytes.begin() + offset, terminator + 1);
  }

  /// If the equal bytes since copy_start include the tag of a list of terms that differs at
  /// target_, this writes them and the list.
  bool merge_term_list(std::ptrdiff_t copy_start) {
    std::ptrdiff_t list_start = target_;
    while (list_start > copy_start && content_[list_start - 1] != 0) {
      --list_start;
    }
    const bool is_list_start = list_start > 0 && content_[list_start - 1] == 0;
    const ByteView list = is_list_start ? find_list_rest(content_, list_start) : ByteView{};
    if (list.empty()) {
      return false;
    }
    NumberReader reader(list.data());
    const std::size_t term_size = get_tagged_term_size(reader.read_number());
    const std::ptrdiff_t target = reader.get_position() - content_.data();
    if (term_size < 2 || target > target_) {
      return false;
    }
    const std::ptrdiff_t source = source_ - (target_ - target);
    const ByteView old_items = find_list_rest(base_, source);
    const ByteView items = list.subspan(target - list_start);
    if (old_items.empty() ||
        !writer_.merge_terms(target - copy_start, old_items, items, term_size - 1)) {
      return false;
    }
    source_ = source + std::ssize(old_items) - 1;
    target_ = target + std::ssize(items) - 1;
    return true;
  }

  Edit choose_edit() const {
    Edit best{literal_score};
    const auto offer_edit = [&](const Edit& edit) { best = edit.score > best.score ? edit : best; };
    if (source_ < base_size_) {
      offer_edit({score_offsets(source_ + 1, target_ + 1) - add_cost, add_edit});
    }
    for (int length = 1; length <= max_near_length && best.score < sufficient_score; ++length) {
      if (source_ + length < base_size_) {
        offer_edit(
            {score_offsets(source_ + length, target_) - shift_cost - length, skip_edit, length});
      }
      if (target_ + length <= content_size_) {
        offer_edit({score_offsets(source_, target_ + length) - shift_cost - 2 * length, insert_edit,
                    length});
      }
    }
    if (best.score < sufficient_score) {
      if (const auto source = find_distant_source()) {
        offer_edit({score_offsets(*source, target_) - seek_cost, skip_edit, *source - source_});
      }
    }
    return best;
  }

  /// The offset in the base that agrees longest with the next bytes; of equals, the nearest.
  std::optional<std::ptrdiff_t> find_distant_source() const {
    std::optional<std::ptrdiff_t> best;
    int best_score = 0;
    std::ptrdiff_t source = last_offsets_[hash_bytes(&content_[target_])];
    for (int count = 0; count < max_candidate_count && source >= 0;
         ++count, source = previous_offsets_[source]) {
      const int score = 2 * score_offsets(source, target_) +
                        score_offsets(source + window_size, target_ + window_size) +
                        score_offsets(source + 2 * window_size, target_ + 2 * window_size) / 2 -
                        4 * static_cast<int>(std::bit_width(encode_zigzag(source - source_)));
      if (score > best_score && base_[source] == content_[target_]) {
        best_score = score;
        best = source;
      }
    }
    return best;
  }

  void write_edit(const Edit& edit) {
    if (edit.kind == add_edit) {
      writer_.add_residual(static_cast<std::int8_t>(content_[target_++] - base_[source_++]));
    } else if (edit.kind == insert_edit) {
      writer_.insert_bytes(std::span(content_).subspan(target_, edit.length));
      target_ += edit.length;
    } else {
      writer_.move_in_base(edit.length);
      source_ += edit.length;
    }
  }

  Bytes base_;
  Bytes content_;
  std::ptrdiff_t base_size_;
  std::ptrdiff_t content_size_;
  /// Hash chains over the base's offsets, which end with -1.
  std::vector<std::int32_t> last_offsets_;
  std::vector<std::int32_t> previous_offsets_;
  DeltaWriter writer_;
  /// The next offsets in base_ and content_.
  std::ptrdiff_t source_ = 0;
  std::ptrdiff_t target_ = 0;
};

}  // namespace

Bytes encode_section_delta(ByteView base, ByteView content) {
  return DeltaEncoder(base, content).encode_delta();
}

std::optional<Bytes> apply_section_delta(ByteView base, ByteView delta) {
  const Bytes parts = decompress_bytes(delta, max_section_size).value_or(Bytes{});
  ByteView literal_bytes = parts;
  NumberReader copy_length_list = take_number_list(literal_bytes);
  NumberReader edit_list = take_number_list(literal_bytes);
  NumberReader residual_list = take_number_list(literal_bytes);
  NumberReader distance_list = take_number_list(literal_bytes);
  std::array merge_parts = {take_number_list(literal_bytes), take_number_list(literal_bytes),
                            take_number_list(literal_bytes), take_number_list(literal_bytes)};
  const std::uint64_t content_size = copy_length_list.read_number();
  if (content_size > max_section_size) {
    return std::nullopt;
  }
  Bytes content(content_size);
  std::uint64_t target = 0;
  const auto copy_bytes = [&](ByteView bytes, std::uint64_t& offset, std::uint64_t length) {
    if (offset > bytes.size() || length > std::min(bytes.size() - offset, content_size - target)) {
      return false;
    }
    std::ranges::copy(bytes.subspan(offset, length), content.data() + target);
    offset += length;
    target += length;
    return true;
  };
  std::uint64_t source = 0;
  std::uint64_t literal_offset = 0;
  Bytes items;
  const auto merge_terms = [&](std::size_t member_count, std::uint64_t change_count) {
    ByteView rest = base.subspan(source);
    NumberReader list = take_number_list(rest);
    const std::uint8_t* const list_start = list.get_position();
    items.clear();
    std::uint64_t offset = 0;
    const bool is_valid =
        list.has_next() &&
        apply_term_changes(list, member_count, change_count, merge_parts, items) &&
        copy_bytes(items, offset, items.size());
    source += list.get_position() - list_start;
    return is_valid;
  };
  while (copy_bytes(base, source, copy_length_list.read_number())) {
    if (!edit_list.has_next()) {
      return target == content_size ? std::optional(std::move(content)) : std::nullopt;
    }
    const std::uint64_t edit = edit_list.read_number();
    const std::uint64_t length = edit / edit_kind_count;
    const std::uint64_t kind = edit % edit_kind_count;
    if (kind == add_edit && copy_bytes(base, source, length)) {
      for (std::uint8_t& byte : std::span(content).subspan(target - length, length)) {
        byte += static_cast<std::uint8_t>(decode_zigzag(residual_list.read_number()));
      }
    } else if (kind == skip_edit) {
      source += length;
    } else if (kind == seek_edit) {
      source += static_cast<std::uint64_t>(decode_zigzag(distance_list.read_number()));
    } else if (kind >= pair_merge_edit) {
      if (!merge_terms(kind == pair_merge_edit ? 1 : 2, length)) {
        break;
      }
    } else if (kind == add_edit || !copy_bytes(literal_bytes, literal_offset, length)) {
      break;
    }
  }
  return std::nullopt;
}

}  // namespace ras
