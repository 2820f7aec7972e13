#include <gmock/gmock.h>

#include <future>
#include <latch>

#include "base/scheduling.hpp"
#include "controller/api/cpu_quota.hpp"
#include "tests/support/api_fixture.hpp"

namespace ras {
namespace {

/// The first reads keep every core of their quota, until release is counted down.
class BlockedReadsFixture : public ApiFixture {
 public:
  BlockedReadsFixture() : ApiFixture({24, 3, 96, 8}, 4) {}

  /// A request releases its view last, while it still has the core on which its handler ran.
  std::shared_ptr<const ControllerView> get_view() const override {
    const auto view = ApiFixture::get_view();
    return {view.get(), [this, view, first_quota = get_held_quota()](const ControllerView*) {
              if (get_held_quota() != first_quota && !blocked_reads.try_wait()) {
                blocked_reads.count_down();
                release.wait();
              }
            }};
  }

  const std::ptrdiff_t core_count =
      std::max<std::ptrdiff_t>(1, static_cast<std::ptrdiff_t>(count_usable_cores()) / 4);
  mutable std::latch blocked_reads{core_count};
  std::latch release{1};

 private:
  static api::CpuQuota* get_held_quota() {
    api::CpuQuota* const quota = api::CpuQuota::release_core();
    if (quota != nullptr) {
      quota->acquire_core();
    }
    return quota;
  }
};

TEST(ReadOverload, ExcessReadsAreRefusedAndACommandDoesNotWait) {
  BlockedReadsFixture fixture;
  std::promise<std::string> first_refusal;
  std::once_flag refusal_flag;
  const auto start_read = [&](const char* path) {
    return std::async(std::launch::async, [&, path] {
      const ApiResponse response = fixture.make_client(60s).get(path);
      if (!response.is_success()) {
        std::call_once(refusal_flag,
                       [&] { first_refusal.set_value(response.get_error_message()); });
      }
      return response.is_success();
    });
  };
  std::vector<std::future<bool>> reads;
  std::generate_n(std::back_inserter(reads), fixture.core_count,
                  [&] { return start_read("/api/v1/events"); });
  fixture.blocked_reads.wait();
  std::future<bool> status = start_read("/api/v1/status");
  std::generate_n(std::back_inserter(reads), 33, [&] { return start_read("/api/v1/events"); });

  EXPECT_THAT(first_refusal.get_future().get(), testing::HasSubstr("reads are waiting"));
  // The fixture's answer shows that the command has reached the controller.
  EXPECT_THAT(
      fixture.make_client(60s).post("/api/v1/manual-sheds", {{"load_mw", 5}}).get_error_message(),
      testing::HasSubstr("there is no leader"));
  fixture.release.count_down();
  EXPECT_TRUE(status.get());
  EXPECT_GT(std::ranges::count_if(reads, &std::future<bool>::get), fixture.core_count);
}

}  // namespace
}  // namespace ras
