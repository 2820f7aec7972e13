#pragma once

#include <functional>
#include <string_view>

#include "base/bytes.hpp"

namespace ras::fuzz {

/// A finding is a crash, a sanitizer report, a timeout, or any exception but InputError.
struct FuzzTarget {
  std::string_view name;
  /// Returns whether the input was accepted.
  std::function<bool(ByteView input)> run;
  /// Valid inputs, made by the project's own encoders where it has them.
  std::function<std::vector<Bytes>()> make_seeds;
};

std::vector<FuzzTarget> list_station_targets();
std::vector<FuzzTarget> list_wan_targets();
std::vector<FuzzTarget> list_field_node_targets();
std::vector<FuzzTarget> list_controller_targets();
std::vector<FuzzTarget> list_api_targets();
std::vector<FuzzTarget> list_file_targets();
std::vector<FuzzTarget> list_test_bed_targets();
std::vector<FuzzTarget> list_targets();

/// Treats InputError as a refusal.
bool run_target(const FuzzTarget& target, ByteView input);

}  // namespace ras::fuzz
