#include "arming/optimization/rank_set.hpp"

#include <algorithm>

namespace ras {
namespace {

void set_low_bits(std::vector<std::uint64_t>& words, std::size_t bit_count) {
  std::fill_n(words.begin(), bit_count / RankSet::word_size, ~std::uint64_t{0});
  words[bit_count / RankSet::word_size] |=
      (std::uint64_t{1} << (bit_count % RankSet::word_size)) - 1;
}

}  // namespace

void RankSet::insert_prefix(std::size_t depth) {
  set_low_bits(words_, depth);
  set_low_bits(used_words_, (depth + word_size - 1) / word_size);
}

void RankSet::insert_all(const RankSet& other) {
  other.visit_words([&](std::size_t index, std::uint64_t word) { words_[index] |= word; });
  std::ranges::transform(used_words_, other.used_words_, used_words_.begin(), std::bit_or{});
}

void RankSet::erase_all(const RankSet& other) {
  visit_words([&](std::size_t index, std::uint64_t) { words_[index] &= ~other.words_[index]; });
}

bool RankSet::intersects(const RankSet& other) const {
  std::uint64_t overlap = 0;
  visit_words(
      [&](std::size_t index, std::uint64_t word) { overlap |= word & other.words_[index]; });
  return overlap != 0;
}

std::size_t RankSet::count_shared(const RankSet& other) const {
  std::size_t count = 0;
  visit_words([&](std::size_t index, std::uint64_t word) {
    count += std::popcount(word & other.words_[index]);
  });
  return count;
}

void RankSet::clear() {
  visit_words([&](std::size_t index, std::uint64_t) { words_[index] = 0; });
  std::ranges::fill(used_words_, 0);
}

std::vector<Rank> RankSet::list_ranks() const {
  std::vector<Rank> ranks;
  visit_words([&](std::size_t index, std::uint64_t word) {
    for (; word != 0; word &= word - 1) {
      ranks.push_back(index * word_size + std::countr_zero(word));
    }
  });
  return ranks;
}

}  // namespace ras
