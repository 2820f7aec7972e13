#include "base/toml_file/toml_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/files.hpp"

namespace ras {
namespace {

std::string describe_location(const toml::source_region& source) {
  return fmt::format("{}:{}", source.path ? *source.path : "", std::max(source.begin.line, 1U));
}

/// The size of the string or comment at the start of text, or 1 for any other character.
std::size_t measure_token(std::string_view text) {
  const char first = text.front();
  if (first == '#') {
    return std::min(text.find('\n'), text.size());
  }
  if (first != '"' && first != '\'') {
    return 1;
  }
  const bool is_multiline = text.starts_with(std::string(3, first));
  const std::string delimiter(is_multiline ? 3 : 1, first);
  std::size_t size = delimiter.size();
  while (size < text.size() && !text.substr(size).starts_with(delimiter)) {
    size += first == '"' && text[size] == '\\' ? 2 : 1;
  }
  // The content of a multi-line string can end in quotes.
  return std::min(is_multiline ? text.find_first_not_of(first, size) : size + 1, text.size());
}

/// toml++ recurses once for each part of a dotted key, with no limit.
void check_key_depth(const std::filesystem::path& path, std::string_view text) {
  constexpr std::size_t max_key_depth = 16;
  std::size_t dot_count = 0;
  for (std::size_t offset = 0; offset < text.size(); offset += measure_token(text.substr(offset))) {
    if (text[offset] == '\n' || text[offset] == ',' || text[offset] == '=') {
      dot_count = 0;
    } else if (text[offset] == '.' && ++dot_count >= max_key_depth) {
      throw InputError("{}:{}: a key has more than {} parts", path.string(),
                       std::ranges::count(text.substr(0, offset), '\n') + 1, max_key_depth);
    }
  }
}

}  // namespace

std::string TomlValue::get_location() const {
  return describe_location(node_->source());
}

void TomlValue::throw_error(std::string_view problem) const {
  throw InputError("{}: {} {}", get_location(), key_, problem);
}

bool TomlValue::as_bool() const {
  if (!node_->is_boolean()) {
    throw_error("must be true or false");
  }
  return node_->as_boolean()->get();
}

const std::string& TomlValue::as_string() const {
  if (!node_->is_string()) {
    throw_error("must be a quoted string");
  }
  return node_->as_string()->get();
}

std::filesystem::path TomlValue::as_path() const {
  return std::filesystem::path(*node_->source().path).parent_path() / as_string();
}

double TomlValue::as_number(double min, double max) const {
  if (!node_->is_number()) {
    throw_error("must be a number");
  }
  const double value = node_->is_integer() ? static_cast<double>(node_->as_integer()->get())
                                           : node_->as_floating_point()->get();
  if (!(value >= min && value <= max)) {
    throw_error(fmt::format("is {}, outside the range {} to {}", value, min, max));
  }
  return value;
}

std::int64_t TomlValue::as_int64(std::int64_t min, std::int64_t max) const {
  if (!node_->is_integer()) {
    throw_error("must be an integer");
  }
  const std::int64_t value = node_->as_integer()->get();
  if (value < min || value > max) {
    throw_error(fmt::format("is {}, outside the range {} to {}", value, min, max));
  }
  return value;
}

bool TomlValue::is_array() const {
  return node_->is_array();
}

std::vector<TomlValue> TomlValue::as_array() const {
  if (!node_->is_array()) {
    throw_error("must be an array");
  }
  std::vector<TomlValue> elements;
  for (const toml::node& element : *node_->as_array()) {
    elements.emplace_back(element, key_);
  }
  return elements;
}

const toml::table& TomlValue::as_table() const {
  if (!node_->is_table()) {
    throw_error("must be a table");
  }
  return *node_->as_table();
}

const TomlValue& TomlValue::check_keys(const std::vector<std::string_view>& known_keys) const {
  for (const auto& [key, value] : as_table()) {
    if (std::ranges::find(known_keys, key.str()) == known_keys.end()) {
      throw InputError("{}: unknown key '{}'; the keys here are {}",
                       describe_location(value.source()), key.str(), fmt::join(known_keys, ", "));
    }
  }
  return *this;
}

std::optional<TomlValue> TomlValue::find(std::string_view key) const {
  const toml::table& table = as_table();
  const auto member = table.find(key);
  if (member == table.end()) {
    return std::nullopt;
  }
  return TomlValue(member->second, member->first.str());
}

TomlValue TomlValue::get(std::string_view key) const {
  const auto value = find(key);
  if (!value) {
    throw_error(fmt::format("lacks the required key '{}'", key));
  }
  return *value;
}

std::vector<TomlValue> TomlValue::find_array(std::string_view key) const {
  const auto value = find(key);
  return value ? value->as_array() : std::vector<TomlValue>{};
}

TomlFile::TomlFile(const std::filesystem::path& path) {
  const std::string text = read_file(path);
  check_key_depth(path, text);
  try {
    table_ = toml::parse(text, path.string());
  } catch (const toml::parse_error& error) {
    throw InputError("{}: {}", describe_location(error.source()), error.description());
  }
}

void TomlFile::check_format(int supported_format) const {
  const TomlValue format = get_root().get("format");
  if (const int actual = format.as_integer<int>(); actual != supported_format) {
    format.throw_error(
        fmt::format("is {}, but this program reads format {}", actual, supported_format));
  }
}

// Every escape that JSON produces has the same meaning in a TOML basic string.
std::string quote_toml(std::string_view text) {
  return nlohmann::json(text).dump();
}

}  // namespace ras
