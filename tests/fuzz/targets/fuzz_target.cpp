#include "tests/fuzz/targets/fuzz_target.hpp"

#include <algorithm>

#include "base/errors.hpp"

namespace ras::fuzz {

std::vector<FuzzTarget> list_targets() {
  std::vector<FuzzTarget> targets;
  for (const auto list_group :
       {list_station_targets, list_wan_targets, list_field_node_targets, list_controller_targets,
        list_api_targets, list_file_targets, list_test_bed_targets}) {
    std::ranges::move(list_group(), std::back_inserter(targets));
  }
  return targets;
}

bool run_target(const FuzzTarget& target, ByteView input) {
  try {
    return target.run(input);
  } catch (const InputError&) {
    return false;
  }
}

}  // namespace ras::fuzz
