#include <gtest/gtest.h>

#include "field/table_receiver.hpp"
#include "scheme/protocol/certificates.hpp"
#include "scheme/protocol/table_fragments.hpp"

namespace ras {
namespace {

class TableCertificate : public testing::Test {
 protected:
  /// The common section, the certificate and one zone's section, all with the same table ID.
  static std::vector<TableFragment> make_fragments(std::uint8_t zone_content) {
    auto fragments = split_into_fragments({{TimePoint(10s), 5}, {}, {}, {{zone_content}}});
    for (TableFragment& fragment : fragments) {
      fragment.signer = 0;
    }
    add_table_certificate(fragments, {{1}, {2}});
    return fragments;
  }

  const TimePoint now{11s};
  const std::vector<TableFragment> genuine = make_fragments(1);
  TableReceiver receiver{{Role::substation, 0}, 5, 2, 0, now};
};

TEST_F(TableCertificate, IsRequestedBeforeATableIsComplete) {
  EXPECT_FALSE(receiver.add_fragment(genuine[0], now));
  EXPECT_FALSE(receiver.add_fragment(genuine[2], now));
  std::vector<OutgoingMessage> messages;
  receiver.handle_timer(now + 1s, messages);
  const auto& sections = std::get<TableRequest>(messages.at(0).message).sections;
  ASSERT_EQ(sections.size(), 1);
  EXPECT_EQ(sections[0].indices, std::vector{TableFragment::certificate_index});
  // A detector relays all three.
  EXPECT_EQ(receiver.add_fragment(genuine[1], now + 1s).value().size(), 3);
}

TEST_F(TableCertificate, ExcludesTheFragmentsThatOneControllerHasSignedForOtherContent) {
  const std::vector<TableFragment> forged = make_fragments(2);
  for (const TableFragment& fragment : {forged[0], forged[2], genuine[1], forged[2], genuine[0]}) {
    EXPECT_FALSE(receiver.add_fragment(fragment, now));
  }
  EXPECT_EQ(receiver.add_fragment(genuine[2], now).value().back().payload, Bytes{1});
}

}  // namespace
}  // namespace ras
