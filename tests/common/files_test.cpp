#include "base/files.hpp"

#include <gmock/gmock.h>

#include "base/errors.hpp"

namespace ras {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(ReadFile, ReportsAFailedReadWithThePathAndTheCause) {
  // The file opens, but its first page is not mapped, so a read fails with EIO.
  EXPECT_THAT([] { read_file("/proc/self/mem"); },
              ThrowsMessage<InputError>(HasSubstr("/proc/self/mem: cannot read: Input/output")));
  EXPECT_THAT([] { read_file("/"); }, ThrowsMessage<InputError>(HasSubstr("Is a directory")));
}

}  // namespace
}  // namespace ras
