#include "grid/import/psse/psse_record.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/csv/csv_rows.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"

namespace ras {
namespace {

constexpr std::string_view blanks = " \t";
constexpr std::string_view delimiters = " \t,/";
/// Eight times a model of 80,000 buses.
constexpr std::size_t max_psse_file_size = std::size_t{512} << 20;
constexpr double max_field_magnitude = 1e9;

std::string_view trim_blanks(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(blanks), text.size()));
  return text.substr(0, text.find_last_not_of(blanks) + 1);
}

/// text starts with a quotation mark. Whether its field continues up to another one and a comma.
bool has_later_closing_quote(std::string_view text) {
  const std::size_t next = text.find(text.front(), 1);
  return next != std::string_view::npos && text.find_first_of(",/") > next &&
         trim_blanks(text.substr(next + 1)).starts_with(',');
}

/// text starts with a quotation mark. One that no delimiter follows is an apostrophe. So are a
/// doubled one that no comma follows, and one that has_later_closing_quote.
std::size_t find_closing_quote(std::string_view text) {
  std::size_t end = text.find(text.front(), 1);
  while (end < text.size() - 1 && (delimiters.find(text[end + 1]) == std::string_view::npos ||
                                   has_later_closing_quote(text.substr(end)))) {
    const bool is_doubled = text[end + 1] == text.front() && !text.substr(end + 2).starts_with(',');
    end = text.find(text.front(), end + (is_doubled ? 2 : 1));
  }
  return end;
}

std::optional<double> parse_fortran_number(std::string_view cell) {
  std::string text(cell.substr(cell.starts_with('+') ? 1 : 0));
  std::ranges::replace_if(
      text, [](char letter) { return letter == 'D' || letter == 'd'; }, 'E');
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc{} && end == text.data() + text.size() && !std::isnan(value)
             ? std::optional(value)
             : std::nullopt;
}

}  // namespace

std::string read_psse_file(const std::filesystem::path& path, const std::string& encoding) {
  if (std::filesystem::is_regular_file(path) &&
      std::filesystem::file_size(path) > max_psse_file_size) {
    throw InputError("{}: the file is larger than {} MiB", path.string(), max_psse_file_size >> 20);
  }
  return decode_text(read_file(path), encoding, path.string(), "give --case-encoding");
}

std::vector<PsseLine> split_psse_lines(std::string_view text, std::string_view source_name) {
  constexpr std::string_view utf8_signature = "\uFEFF";
  constexpr char dos_end_of_file = '\x1A';
  text.remove_prefix(text.starts_with(utf8_signature) ? utf8_signature.size() : 0);
  text = text.substr(0, text.find(dos_end_of_file));
  std::vector<PsseLine> lines;
  while (!text.empty()) {
    const auto end = static_cast<std::size_t>(
        std::ranges::find_if(text, [](char item) { return item == '\r' || item == '\n'; }) -
        text.begin());
    lines.push_back({source_name, lines.size() + 1, trim_blanks(text.substr(0, end))});
    text.remove_prefix(std::min(text.size(), end + (text.substr(end).starts_with("\r\n") ? 2 : 1)));
  }
  return lines;
}

bool is_blank(const PsseLine& line) {
  return line.text.empty() || line.text.starts_with("@!");
}

PsseRecord::PsseRecord(const PsseLine& line, std::string element)
    : line_(line), element_(std::move(element)) {
  add_line(line);
}

void PsseRecord::add_line(const PsseLine& line) {
  comment_.reset();
  bool follows_value = false;
  for (std::string_view text = line.text; !text.empty(); text = trim_blanks(text)) {
    std::size_t size = 1;
    if (text.front() == '/') {
      comment_ = text.substr(1);
      return;
    }
    if (text.front() == ',') {
      cells_.resize(cells_.size() + (follows_value ? 0 : 1));
    } else if (text.front() == '\'' || text.front() == '"') {
      const std::size_t end = find_closing_quote(text);
      if (end == std::string_view::npos) {
        throw InputError("{}:{}: {}: a quotation mark is unbalanced", line.source_name, line.number,
                         element_);
      }
      cells_.push_back({trim_blanks(text.substr(1, end - 1)), true});
      size = end + 1;
    } else {
      size = std::min(text.find_first_of(delimiters), text.size());
      cells_.push_back({text.substr(0, size)});
    }
    follows_value = text.front() != ',';
    text.remove_prefix(size);
  }
}

void PsseRecord::identify_element(std::string_view key) {
  element_ = fmt::format("{} {}", element_, key);
}

std::string_view PsseRecord::get_cell(PsseField field) const {
  return field.position <= cells_.size() ? cells_[field.position - 1].text : std::string_view();
}

bool PsseRecord::is_number(PsseField field) const {
  return parse_fortran_number(get_cell(field)) && !cells_[field.position - 1].is_quoted;
}

std::string PsseRecord::get_text(PsseField field, std::string_view fallback) const {
  return std::string(get_cell(field).empty() ? fallback : get_cell(field));
}

std::string PsseRecord::get_id(PsseField field) const {
  std::string id = get_text(field, "1");
  std::ranges::transform(id, id.begin(), [](unsigned char letter) { return std::toupper(letter); });
  return id;
}

double PsseRecord::get_limit(PsseField field, double fallback) const {
  const std::string_view cell = get_cell(field);
  const std::optional<double> value = cell.empty() ? fallback : parse_fortran_number(cell);
  if (!value) {
    throw_error(field, "but must be a number");
  }
  return *value;
}

double PsseRecord::get_number(PsseField field, std::optional<double> fallback) const {
  if (get_cell(field).empty() && !fallback) {
    throw_error(fmt::format("{} (field {}) is missing", field.name, field.position));
  }
  const double value = get_limit(field, fallback.value_or(0));
  if (std::abs(value) > max_field_magnitude) {
    throw_error(field, "but must be between -1e9 and 1e9");
  }
  return value;
}

double PsseRecord::get_positive(PsseField field, std::optional<double> fallback) const {
  const double value = get_number(field, fallback);
  if (value < 1 / max_field_magnitude) {
    throw_error(field, "but must be positive");
  }
  return value;
}

int PsseRecord::get_integer(PsseField field, int min, int max,
                            std::optional<double> fallback) const {
  const double value = get_number(field, fallback);
  if (value < min || value > max || value != std::floor(value)) {
    throw_error(field, fmt::format("but must be an integer from {} to {}", min, max));
  }
  return static_cast<int>(value);
}

void PsseRecord::throw_error(std::string_view problem) const {
  throw InputError("{}:{}: {}: {}", line_.source_name, line_.number, element_, problem);
}

void PsseRecord::throw_error(PsseField field, std::string_view problem) const {
  throw_error(fmt::format("{} (field {}) is '{:.40}', {}", field.name, field.position,
                          get_cell(field), problem));
}

}  // namespace ras
