#pragma once

// Output for people.

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace ras::rasctl {

/// A string without quotes or control characters, "yes" or "no", "-" for null, a list with
/// commas, or a number with at most three decimals.
std::string format_value(const nlohmann::json& value);
/// "2027-01-08 02:43:40.123Z", or "-" for 0.
std::string format_time(const nlohmann::json& time_us);
/// With one decimal, for MW and ms; "-" for null.
std::string format_decimal(const nlohmann::json& value);

/// Aligned columns, with numbers to the right.
class TextTable {
 public:
  /// Without headers, the table is a list of labels and values.
  explicit TextTable(std::vector<std::string> headers = {});

  /// Each cell passes through format_value.
  void add_row(const std::vector<nlohmann::json>& cells);
  /// Prints empty_text instead of a table that has no rows.
  void print(std::string_view empty_text = "None.") const;

 private:
  bool has_headers_;
  std::vector<std::vector<std::string>> rows_;
};

}  // namespace ras::rasctl
