#include "scheme/table/section_delta.hpp"

#include <gtest/gtest.h>

#include <random>

#include "random_table.hpp"
#include "scheme/table/compression.hpp"
#include "scheme/table/table_codec.hpp"

namespace ras {
namespace {

Bytes make_random_bytes(std::size_t size, std::uint32_t seed, std::uint32_t value_count = 256) {
  std::mt19937 random(seed);
  Bytes bytes(size);
  std::ranges::generate(bytes, [&] { return random() % value_count; });
  return bytes;
}

/// Changes, inserts, erases and moves some bytes.
Bytes draw_edited_copy(Bytes bytes) {
  for (std::uint32_t count = draw_number(0, 30); count > 0; --count) {
    const auto first = bytes.begin() + draw_number(0, bytes.size() + 1);
    const auto last = first + std::min<std::ptrdiff_t>(draw_number(0, 50), bytes.end() - first);
    const std::uint32_t kind = draw_number(0, 4);
    if (kind == 0) {
      std::for_each(first, last, [](std::uint8_t& byte) { byte += draw_number(255, 258); });
    } else if (kind == 1) {
      const Bytes inserted = make_random_bytes(draw_number(1, 20), count);
      bytes.insert(first, inserted.begin(), inserted.end());
    } else if (kind == 2) {
      bytes.erase(first, last);
    } else {
      std::rotate(first, last, bytes.end());
    }
  }
  return bytes;
}

Bytes draw_base() {
  return make_random_bytes(draw_number(0, 2) * draw_number(0, 1000), draw_number(0, 1000),
                           draw_number(1, 257));
}

TEST(SectionDelta, RebuildsAnyContent) {
  EXPECT_TRUE(rc::check([] {
    const Bytes base = draw_base();
    const Bytes content = draw_edited_copy(draw_number(0, 5) == 0 ? draw_base() : base);
    RC_ASSERT(apply_section_delta(base, encode_section_delta(base, content)) == content);
  }));
}

TEST(SectionDelta, SmallChangeCostsUnderTwoBytes) {
  const Bytes base = make_random_bytes(100'000, 1);
  Bytes content = base;
  const Bytes draws = make_random_bytes(content.size(), 2, 20);
  for (std::size_t index = 0; index < content.size(); ++index) {
    content[index] += draws[index] == 0 ? 1 : (draws[index] == 1 ? -1 : 0);
  }
  std::rotate(content.begin(), content.begin() + 30'000, content.end());
  EXPECT_LT(encode_section_delta(base, content).size(), 2 * content.size() / 10);
  EXPECT_LT(encode_section_delta(base, base).size(), 30);
}

/// Lists of pairs and triples. With a seed above 0, one term in 20 is absent, one in 20 is new, and
/// one in 20 has another weight.
Bytes make_storm_section(std::uint32_t seed) {
  constexpr ContingencyId contingency_count = 200;
  std::mt19937 random;
  std::mt19937 changes(seed);
  CommonSection common{.contingencies = std::vector<ContingencyRule>(contingency_count),
                       .uses_running_maximum = true};
  const auto offer_term = [&](const ContingencySet& set) {
    const bool is_listed = random() % 2 == 0;
    const std::uint32_t weight = 1 + random() % 14;
    const std::uint32_t draw = seed == 0 ? 2 : changes() % 20;
    if (is_listed != (draw == 0)) {
      common.storm.terms.push_back({set, weight + (draw == 1 ? 1 : 0)});
    }
  };
  for (ContingencyId first = 0; first + 3 < contingency_count; ++first) {
    for (ContingencyId last = first + 3; last < contingency_count; ++last) {
      offer_term({first, last});
      offer_term({first, first + 1 + last % 2, last});
    }
  }
  std::ranges::sort(common.storm.terms);
  return *decompress_section(encode_common_section(common));
}

TEST(SectionDelta, ChangedTermCostsUnderTenBits) {
  const Bytes base = make_storm_section(0);
  const Bytes content = make_storm_section(1);
  const Bytes delta = encode_section_delta(base, content);
  EXPECT_EQ(apply_section_delta(base, delta), content);
  constexpr std::size_t change_count = 200 * 200 / 2 * 3 / 20;
  EXPECT_LT(8 * delta.size(), 10 * change_count);
}

TEST(SectionDelta, AlteredMergesGiveAtMostTheStatedSize) {
  const Bytes base = make_storm_section(0);
  const Bytes content = make_storm_section(1);
  const Bytes original = *decompress_section(encode_section_delta(base, content));
  EXPECT_TRUE(rc::check([&] {
    Bytes edits = original;
    edits[draw_number(3, edits.size())] = draw_number(0, 256);
    RC_ASSERT(apply_section_delta(base, compress_bytes(edits)).value_or(content).size() ==
              content.size());
  }));
}

TEST(SectionDelta, RejectsAShortBaseAndAMalformedFrame) {
  const Bytes base = make_random_bytes(1000, 1);
  const Bytes delta = encode_section_delta(base, base);
  EXPECT_FALSE(apply_section_delta(ByteView(base).first(999), delta));
  EXPECT_FALSE(apply_section_delta(base, ByteView(delta).first(delta.size() - 1)));
  EXPECT_FALSE(apply_section_delta(base, compress_bytes({})));
}

TEST(SectionDelta, AlteredEditsGiveAtMostTheStatedSize) {
  EXPECT_TRUE(rc::check([] {
    const Bytes base = draw_base();
    const Bytes content = draw_edited_copy(base);
    Bytes edits = *decompress_section(encode_section_delta(base, content));
    edits[draw_number(2, edits.size())] = draw_number(0, 256);
    RC_ASSERT(apply_section_delta(base, compress_bytes(edits)).value_or(content).size() ==
              content.size());
  }));
}

}  // namespace
}  // namespace ras
