#include "base/csv/csv_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <climits>
#include <clocale>
#include <cmath>
#include <cwchar>
#include <cwctype>
#include <map>
#include <regex>
#include <set>
#include <utility>

#include "base/csv/csv_rows.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"

namespace ras {
namespace {

constexpr std::size_t min_matched_column_count = 2;
/// Bounds how often a file is split again after a malformed line.
constexpr std::size_t max_title_line_count = 100;

/// "Load (MW)" and "load_mw" both become "loadmw".
std::string fold_header(std::string_view header) {
  std::string folded = fold_name(header);
  std::erase_if(folded, [](unsigned char character) { return std::isalnum(character) == 0; });
  return folded;
}

const CsvColumn* match_header(std::string_view header, std::span<const CsvColumn> columns) {
  const std::string folded = fold_header(header);
  const auto column = std::ranges::find_if(columns, [&](const CsvColumn& names) {
    return std::ranges::count(names, folded, fold_header) > 0;
  });
  return column == columns.end() ? nullptr : &*column;
}

/// "Protected (Y/N)" becomes "Protected ".
std::string_view remove_annotation(std::string_view header) {
  return header.substr(0, header.find_first_of("(["));
}

/// Whether the annotation of the header names an electrical unit, but neither MW nor MVA.
bool has_other_unit(std::string_view header) {
  static const std::set<std::string, std::less<>> units = {
      "a",   "ka",   "amp",  "amps", "ampere", "amperes", "w", "kw", "gw", "va", "kva",    "gva",
      "var", "kvar", "mvar", "kwh",  "mwh",    "gwh",     "v", "kv", "pu", "%",  "percent"};
  std::string annotation = fold_name(header.substr(remove_annotation(header).size()));
  std::erase(annotation, '.');
  std::set<std::string> words;
  std::string word;
  for (const char character : annotation + ' ') {
    if (std::isalpha(static_cast<unsigned char>(character)) != 0 || character == '%') {
      word += character;
    } else {
      words.insert(std::exchange(word, {}));
    }
  }
  return !words.contains("mw") && !words.contains("mva") &&
         std::ranges::any_of(words, [&](const std::string& item) { return units.contains(item); });
}

bool is_header(const CsvRow& row, std::span<const CsvColumn> columns, CsvTable::Layout layout) {
  const auto is_column_name = [&](const std::string& cell) {
    return match_header(cell, columns) != nullptr ||
           match_header(remove_annotation(cell), columns) != nullptr;
  };
  std::size_t count = 0;
  for (auto cell = row.cells.begin(); cell != row.cells.end(); ++cell) {
    // A report's title can have labels with values, such as "Zone:" and "All".
    const bool is_label = cell->ends_with(':') && cell + 1 != row.cells.end() &&
                          !cell[1].ends_with(':') && !is_column_name(cell[1]);
    count += is_column_name(*cell) && !is_label ? 1 : 0;
  }
  return layout == CsvTable::Layout::series ? count > 0 && row.cells.size() > count
                                            : count >= min_matched_column_count;
}

/// The cells of the malformed line, if it has any.
std::vector<CsvRow> split_without_quotes(const CsvRows& split, char delimiter) {
  std::string line(split.malformed_text);
  std::erase(line, '"');
  std::vector<CsvRow> rows = split_rows(line, delimiter, split.malformed_line.value()).rows;
  for (CsvRow& row : rows) {
    row.has_unbalanced_quote = true;
  }
  return rows;
}

/// "1,234" may be 1234 or 1.234; "0,234", "1,23" and "1234,567" may not.
bool may_be_thousands(std::string_view text, char separator) {
  text.remove_prefix(text.starts_with('-') || text.starts_with('+') ? 1 : 0);
  const auto position = text.find(separator);
  return position >= 1 && position <= 3 && text.size() == position + 4 && text[0] != '0';
}

/// Removes the thousands separators of "1,234.5", "1.234,5" or "1 234". Any other text stays.
void remove_digit_grouping(std::string& text) {
  constexpr std::size_t max_number_size = 32;
  if (text.size() > max_number_size || (text.find(',') == std::string::npos &&
                                        text.find_first_of(" \xA0\xAF") == std::string::npos)) {
    return;
  }
  static const std::regex grouped(
      R"(-?[1-9]\d{0,2}(?:(,)\d{3}(?:,\d{3})*\.\d+|(\.)\d{3}(?:\.\d{3})*,\d+|( )\d{3}(?: \d{3})*(?:[.,]\d+)?))");
  const std::string folded = fold_name(text);
  if (std::smatch match; std::regex_match(folded, match, grouped)) {
    text = folded;
    std::erase(text, match[1].matched ? ',' : match[2].matched ? '.' : ' ');
  }
}

/// text is UTF-8. Invalid bytes are kept.
std::string convert_to_lower_case(std::string_view text) {
  static const locale_t utf8_locale = ::newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  const locale_t previous_locale = ::uselocale(utf8_locale);
  std::string converted;
  while (!text.empty()) {
    std::mbstate_t state{};
    wchar_t character = 0;
    std::size_t size = std::mbrtowc(&character, text.data(), text.size(), &state);
    if (size == 0 || size > text.size()) {
      size = 1;
      converted += text.front();
    } else {
      // A letter can have two lower-case forms, as the Greek sigma has.
      const auto lower = static_cast<wchar_t>(std::towlower(std::towupper(character)));
      std::array<char, MB_LEN_MAX> bytes{};
      converted.append(bytes.data(), std::wcrtomb(bytes.data(), lower, &state));
    }
    text.remove_prefix(size);
  }
  ::uselocale(previous_locale);
  return converted;
}

}  // namespace

std::string fold_name(std::string_view name) {
  // Tab, line breaks, and the no-break, figure, thin and narrow no-break spaces.
  constexpr std::array<std::string_view, 8> spaces = {" ",      "\t",     "\r",     "\n",
                                                      "\u00A0", "\u2007", "\u2009", "\u202F"};
  std::string folded;
  while (!name.empty()) {
    const auto* const space =
        std::ranges::find_if(spaces, [&](auto text) { return name.starts_with(text); });
    if (space == spaces.end()) {
      folded += name.front();
    } else if (!folded.empty() && !folded.ends_with(' ')) {
      folded += ' ';
    }
    name.remove_prefix(space == spaces.end() ? 1 : space->size());
  }
  if (folded.ends_with(' ')) {
    folded.pop_back();
  }
  return convert_to_lower_case(folded);
}

std::optional<bool> parse_flag(std::string_view text) {
  static const std::map<std::string, bool> words = {{"yes", true}, {"y", true},      {"true", true},
                                                    {"1", true},   {"x", true},      {"no", false},
                                                    {"n", false},  {"false", false}, {"0", false}};
  const auto word = words.find(fold_name(text));
  return word == words.end() ? std::nullopt : std::optional(word->second);
}

CsvTable CsvTable::load(const std::filesystem::path& path, const std::string& encoding,
                        std::span<const CsvColumn> columns, Layout layout) {
  if (std::filesystem::is_regular_file(path) && std::filesystem::file_size(path) > max_file_size) {
    throw InputError("{}: the file is larger than {} MiB", path.string(), max_file_size >> 20);
  }
  return {decode_text(read_file(path), encoding, path.string()), path.string(), columns, layout};
}

CsvTable::CsvTable(std::string_view text, std::string file_name, std::span<const CsvColumn> columns,
                   Layout layout)
    : file_name_(std::move(file_name)) {
  const auto is_header_row = [&](const CsvRow& row) { return is_header(row, columns, layout); };
  // The first line that no delimiter gets past, or SIZE_MAX.
  std::size_t malformed_line = 0;
  for (const char delimiter : {',', ';', '\t', '|'}) {
    CsvRows split = split_rows(text, delimiter);
    malformed_line = std::max(malformed_line, split.malformed_line.value_or(SIZE_MAX));
    // If a later page repeats this header, the rows in between would be taken for titles.
    std::optional<std::size_t> malformed_header_line;
    // A title above the header is free text, with any quotation marks. It is kept, without them,
    // since it may be a row of data.
    std::vector<CsvRow> title_rows;
    while (split.malformed_line && *split.malformed_line <= max_title_line_count &&
           std::ranges::none_of(split.rows, is_header_row)) {
      const std::vector<CsvRow> unquoted = split_without_quotes(split, delimiter);
      if (!malformed_header_line && std::ranges::any_of(unquoted, is_header_row)) {
        malformed_header_line = split.malformed_line;
      }
      std::ranges::move(split.rows, std::back_inserter(title_rows));
      std::ranges::copy(unquoted, std::back_inserter(title_rows));
      split = split_rows(split.remaining_text, delimiter, *split.malformed_line + 1);
    }
    const auto header = std::ranges::find_if(split.rows, is_header_row);
    if (header == split.rows.end()) {
      continue;
    }
    if (const auto line = malformed_header_line ? malformed_header_line : split.malformed_line) {
      throw InputError("{}:{}: a quotation mark is unbalanced", file_name_, *line);
    }
    delimiter_ = delimiter;
    read_header(*header, columns, layout);
    for (auto row = header + 1; row != split.rows.end(); ++row) {
      add_row(std::move(*row), *header);
    }
    if (rows_.empty()) {
      throw InputError("{}:{}: there are no rows below the header", file_name_, header_line_);
    }
    title_rows_ = std::move(title_rows);
    title_rows_.insert(title_rows_.end(), split.rows.begin(), header);
    return;
  }
  std::vector<std::string_view> names;
  std::ranges::transform(columns, std::back_inserter(names),
                         [](const CsvColumn& column) { return column.front(); });
  throw InputError(
      "{}: no row is a header with {} of the columns {}{}", file_name_,
      layout == Layout::series ? "a column of values and one" : "at least two",
      fmt::join(names, ", "),
      malformed_line == SIZE_MAX
          ? ""
          : fmt::format("; a quotation mark on line {} is unbalanced", malformed_line));
}

void CsvTable::read_header(const CsvRow& header, std::span<const CsvColumn> columns,
                           Layout layout) {
  header_line_ = header.line;
  const auto has_exact_header = [&](const CsvColumn* column) {
    return std::ranges::any_of(header.cells, [&](const std::string& cell) {
      return match_header(cell, columns) == column;
    });
  };
  for (std::size_t index = 0; index < header.cells.size(); ++index) {
    const std::string& cell = header.cells[index];
    const CsvColumn* column = match_header(cell, columns);
    if (const CsvColumn* const annotated = match_header(remove_annotation(cell), columns);
        column == nullptr && annotated != nullptr && !has_exact_header(annotated)) {
      column = annotated;
    }
    if (column != nullptr && column->front().ends_with("_mw") && has_other_unit(cell)) {
      throw InputError("{}:{}: the header '{}' has another unit than MW; convert the column to {}",
                       file_name_, header.line, cell, column->front());
    }
    if (column == nullptr) {
      if (!cell.empty()) {
        unknown_headers_.push_back(cell);
      }
      if (!cell.empty() && layout == Layout::series) {
        series_columns_.push_back(
            {.index = index, .label = fmt::format("the column '{:.80}'", cell)});
      }
    } else if (const MatchedColumn* const earlier = find_column(column->front())) {
      throw InputError("{}:{}: both '{}' and '{}' are headers of the column {}", file_name_,
                       header.line, header.cells[earlier->index], cell, column->front());
    } else {
      const bool is_alias = fold_header(remove_annotation(cell)) != fold_header(column->front());
      columns_.push_back({column->front(), index, is_alias ? cell : std::string(column->front())});
    }
  }
}

void CsvTable::reject_data_above_header(
    std::string_view column, const std::function<bool(std::string_view)>& is_value) const {
  for (const CsvRow& row : title_rows_) {
    // A quoted separator can have moved the cells of a row that lost its quotation marks.
    const std::string_view text = get_text(row, column);
    const bool has_value = row.has_unbalanced_quote ? has_column(column) && row.cells.size() > 1 &&
                                                          std::ranges::any_of(row.cells, is_value)
                                                    : !text.empty() && is_value(text);
    // A label, as in "Substation:,City", marks a title.
    if (has_value && !row.cells.front().ends_with(':')) {
      throw InputError(
          "{}:{}: the row looks like data, but is above the header on line {}; move the header to "
          "the top, or delete the row if it is a title",
          file_name_, row.line, header_line_);
    }
  }
}

void CsvTable::add_row(CsvRow row, const CsvRow& header) {
  // A printed report repeats its header on each page.
  if (row.cells == header.cells) {
    return;
  }
  if (row.cells.size() > header.cells.size()) {
    throw InputError(
        "{}:{}: the row has {} cells, but the header has {}; quote a cell that "
        "contains the separator",
        file_name_, row.line, row.cells.size(), header.cells.size());
  }
  for (const MatchedColumn& column : series_columns_) {
    if (column.index < row.cells.size()) {
      remove_digit_grouping(row.cells[column.index]);
    }
  }
  for (auto* const columns : {&columns_, &series_columns_}) {
    for (MatchedColumn& column : *columns) {
      const std::string_view text = column.get_text(row);
      column.has_decimal_comma |=
          text.find(',') != std::string::npos && !may_be_thousands(text, ',');
      column.has_decimal_point |=
          text.find('.') != std::string::npos && !may_be_thousands(text, '.');
    }
  }
  rows_.push_back(std::move(row));
}

const CsvTable::MatchedColumn* CsvTable::find_column(std::string_view column) const {
  const auto match = std::ranges::find(columns_, column, &MatchedColumn::name);
  return match == columns_.end() ? nullptr : &*match;
}

bool CsvTable::has_column(std::string_view column) const {
  return find_column(column) != nullptr;
}

void CsvTable::require_column(const std::vector<std::string_view>& alternatives) const {
  if (std::ranges::none_of(alternatives, [&](auto column) { return has_column(column); })) {
    throw InputError("{}:{}: the header has no column {}", file_name_, header_line_,
                     fmt::join(alternatives, " or "));
  }
}

void CsvTable::reject_similar_header(std::string_view column, std::string_view stem) const {
  for (const std::string& header : unknown_headers_) {
    if (!has_column(column) && fold_header(header).find(stem) != std::string::npos) {
      throw InputError(
          "{}:{}: the header '{}' is ambiguous; rename it to {} if it is that column, and "
          "otherwise remove it",
          file_name_, header_line_, header, column);
    }
  }
}

void CsvTable::throw_error(const CsvRow& row, std::string_view column,
                           std::string_view problem) const {
  const MatchedColumn* const match = find_column(column);
  throw_cell_error(row, match != nullptr ? std::string_view(match->label) : column,
                   get_text(row, column), problem);
}

void CsvTable::throw_cell_error(const CsvRow& row, std::string_view label, std::string_view text,
                                std::string_view problem) const {
  throw InputError("{}:{}: {} is {}, {}", file_name_, row.line, label,
                   text.empty() ? "empty" : fmt::format("'{:.80}'", text), problem);
}

std::string_view CsvTable::get_text(const CsvRow& row, std::string_view column) const {
  const MatchedColumn* const match = find_column(column);
  return match != nullptr ? match->get_text(row) : std::string_view();
}

double CsvTable::get_number(const CsvRow& row, std::string_view column, double min,
                            double max) const {
  require_column({column});
  return parse_number(row, *find_column(column), min, max);
}

double CsvTable::get_series_number(const CsvRow& row, std::size_t index, double min,
                                   double max) const {
  return parse_number(row, series_columns_.at(index), min, max);
}

double CsvTable::parse_number(const CsvRow& row, const MatchedColumn& column, double min,
                              double max) const {
  std::string text(column.get_text(row));
  // Where a point groups thousands, spreadsheets separate cells by semicolons or tabs.
  const bool is_point_decimal =
      !column.has_decimal_comma && (column.has_decimal_point || delimiter_ == ',');
  if ((may_be_thousands(text, '.') && !is_point_decimal) ||
      (may_be_thousands(text, ',') && !column.has_decimal_comma)) {
    throw_cell_error(row, column.label, column.get_text(row),
                     "which is ambiguous; write a fourth decimal, or no thousands separator");
  }
  std::ranges::replace(text, ',', '.');
  const char* const end = text.data() + text.size();
  double value = 0;
  const auto result = std::from_chars(text.data() + (text.starts_with('+') ? 1 : 0), end, value);
  if (result.ec != std::errc{} || result.ptr != end || !(value >= min && value <= max)) {
    throw_cell_error(row, column.label, column.get_text(row),
                     fmt::format("but must be a plain number from {} to {}", min, max));
  }
  return value;
}

std::uint32_t CsvTable::get_integer(const CsvRow& row, std::string_view column, std::uint32_t min,
                                    std::uint32_t max) const {
  const double value = get_number(row, column, min, max);
  // "1.000" may be a thousand.
  if (value != std::floor(value) || may_be_thousands(get_text(row, column), '.')) {
    throw_error(row, column, "but must be an integer with no separators");
  }
  return static_cast<std::uint32_t>(value);
}

bool CsvTable::get_flag(const CsvRow& row, std::string_view column) const {
  const std::string_view text = get_text(row, column);
  const auto flag = text.empty() ? false : parse_flag(text);
  if (!flag) {
    throw_error(row, column, "but must be yes or no");
  }
  return *flag;
}

std::size_t CsvTable::get_choice(const CsvRow& row, std::string_view column,
                                 std::span<const std::string_view> choices) const {
  require_column({column});
  const auto choice = std::ranges::find(choices, fold_name(get_text(row, column)));
  if (choice == choices.end()) {
    throw_error(row, column, fmt::format("but must be one of {}", fmt::join(choices, ", ")));
  }
  return static_cast<std::size_t>(choice - choices.begin());
}

}  // namespace ras
