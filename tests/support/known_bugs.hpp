#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

/// An assertion that is expected to fail because of an open bug, which the README
/// lists. The test fails once the condition holds.
#define EXPECT_KNOWN_BUG(condition) \
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(condition) << "known bug", "known bug")
