// libFuzzer's entry points. RAS_FUZZ_TARGET selects the target; without it the program lists them.
// If RAS_FUZZ_SEED_DIRECTORY is set, the target's seeds are first written there.

#include <algorithm>
#include <cstdlib>
#include <iostream>

#include "base/files.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"

namespace {

ras::fuzz::FuzzTarget selected_target;

}  // namespace

extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  const auto targets = ras::fuzz::list_targets();
  const char* const name = std::getenv("RAS_FUZZ_TARGET");
  const auto target = std::ranges::find(targets, name ? name : "", &ras::fuzz::FuzzTarget::name);
  if (target == targets.end()) {
    for (const auto& candidate : targets) {
      std::cout << candidate.name << '\n';
    }
    std::exit(name ? 2 : 0);
  }
  selected_target = *target;
  if (const char* const directory = std::getenv("RAS_FUZZ_SEED_DIRECTORY")) {
    std::size_t index = 0;
    for (const ras::Bytes& seed : target->make_seeds()) {
      ras::write_file_durably(
          std::filesystem::path(directory) / ("seed-" + std::to_string(index++)), seed);
    }
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ras::fuzz::run_target(selected_target, {data, size});
  return 0;
}
