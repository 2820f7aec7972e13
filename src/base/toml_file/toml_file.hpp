#pragma once

// Strict reading of TOML files. Every error is an InputError that starts with "FILE:LINE: KEY".

#include <toml++/toml.h>

#include <filesystem>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/errors.hpp"

namespace ras {

/// A value of a TomlFile, which must outlive it.
class TomlValue {
 public:
  TomlValue(const toml::node& node, std::string_view key) : node_(&node), key_(key) {}

  bool as_bool() const;
  const std::string& as_string() const;
  /// A relative path starts at the directory of the file.
  std::filesystem::path as_path() const;
  /// Accepts an integer too.
  double as_number(double min, double max) const;
  template <typename Integer>
  Integer as_integer(Integer min = 0, Integer max = std::numeric_limits<Integer>::max()) const {
    constexpr std::uint64_t toml_max = std::numeric_limits<std::int64_t>::max();
    const auto limit = static_cast<std::int64_t>(std::min<std::uint64_t>(max, toml_max));
    return static_cast<Integer>(as_int64(static_cast<std::int64_t>(min), limit));
  }
  bool is_array() const;
  std::vector<TomlValue> as_array() const;

  /// Checks that this is a table with no keys but these, and returns it.
  const TomlValue& check_keys(const std::vector<std::string_view>& known_keys) const;
  /// Members of a table.
  TomlValue get(std::string_view key) const;
  std::optional<TomlValue> find(std::string_view key) const;
  /// The elements of the array at the key; none if the key is absent.
  std::vector<TomlValue> find_array(std::string_view key) const;

  const toml::node& get_node() const { return *node_; }
  /// "FILE:LINE".
  std::string get_location() const;
  /// Throws InputError("FILE:LINE: KEY " + problem).
  [[noreturn]] void throw_error(std::string_view problem) const;

 private:
  std::int64_t as_int64(std::int64_t min, std::int64_t max) const;
  const toml::table& as_table() const;

  const toml::node* node_;
  std::string_view key_;
};

class TomlFile {
 public:
  explicit TomlFile(const std::filesystem::path& path);

  TomlValue get_root() const { return {table_, "the file"}; }
  /// Requires the top-level key `format` to equal supported_format.
  void check_format(int supported_format) const;

 private:
  toml::table table_;
};

/// A TOML string literal, with its quotes.
std::string quote_toml(std::string_view text);

}  // namespace ras
