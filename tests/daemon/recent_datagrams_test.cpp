#include "field/daemon/recent_datagrams.hpp"

#include <gtest/gtest.h>

#include "field/daemon/field_daemon_parameters.hpp"

namespace ras {
namespace {

TEST(RecentDatagrams, RecognizesOnlyIdenticalBytesAndOnlyForAWhile) {
  RecentDatagrams recent;
  Bytes datagram(130, 7);
  const auto fingerprint = recent.compute_fingerprint(datagram);
  EXPECT_FALSE(recent.contains(fingerprint, 1s));
  recent.add(fingerprint, 1s);
  EXPECT_TRUE(recent.contains(recent.compute_fingerprint(datagram), 1s + 160ms));
  EXPECT_FALSE(recent.contains(fingerprint, 1s + FieldDaemonParameters::datagram_retention));
  datagram[64] ^= 1;
  EXPECT_FALSE(recent.contains(recent.compute_fingerprint(datagram), 1s));
}

}  // namespace
}  // namespace ras
