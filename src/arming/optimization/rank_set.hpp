#pragma once

#include <bit>
#include <cstdint>
#include <vector>

namespace ras {

/// The position of a feeder in the ShedOrder.
using Rank = std::uint32_t;

/// A bit set with an index of the words in use. Most entries fill a few of a large grid's thousand
/// words, and an operation visits only those.
class RankSet {
 public:
  static constexpr std::size_t word_size = 64;

  RankSet() = default;
  explicit RankSet(std::size_t rank_count)
      : words_(rank_count / word_size + 1), used_words_(words_.size() / word_size + 1) {}

  bool contains(Rank rank) const { return (words_[rank / word_size] & make_bit(rank)) != 0; }
  void insert(Rank rank) { insert_word(rank / word_size, make_bit(rank)); }
  void erase(Rank rank) { words_[rank / word_size] &= ~make_bit(rank); }
  /// Inserts every rank below depth.
  void insert_prefix(std::size_t depth);
  /// Here and in the next three, other must have the same rank_count.
  void insert_all(const RankSet& other);
  void erase_all(const RankSet& other);
  bool intersects(const RankSet& other) const;
  std::size_t count_shared(const RankSet& other) const;
  bool operator==(const RankSet& other) const { return words_ == other.words_; }
  bool empty() const { return !intersects(*this); }
  void clear();
  std::vector<Rank> list_ranks() const;

  /// The members from index * word_size, as bits.
  std::uint64_t get_word(std::size_t index) const { return words_[index]; }
  /// Calls function(index, word) in ascending order, for at least the words that are not 0.
  void visit_words(const auto& function) const {
    for (std::size_t group = 0; group < used_words_.size(); ++group) {
      for (std::uint64_t used = used_words_[group]; used != 0; used &= used - 1) {
        const std::size_t index = group * word_size + std::countr_zero(used);
        function(index, words_[index]);
      }
    }
  }

 private:
  static std::uint64_t make_bit(std::size_t index) {
    return std::uint64_t{1} << (index % word_size);
  }
  void insert_word(std::size_t index, std::uint64_t word) {
    words_[index] |= word;
    used_words_[index / word_size] |= make_bit(index);
  }

  std::vector<std::uint64_t> words_;
  /// One bit for each of words_.
  std::vector<std::uint64_t> used_words_;
};

}  // namespace ras
