#pragma once

// Reads CSV as spreadsheets save it: commas, semicolons or tabs, title rows above the header,
// empty rows, any order and letter case of columns, and decimal commas.

#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace ras {

struct CsvRow {
  /// Where the row starts, from 1.
  std::size_t line = 0;
  std::vector<std::string> cells;
  /// Only above the header. The cells are those of the line without its quotation marks.
  bool has_unbalanced_quote = false;
};

/// The accepted headers of one column. The first names it in calls and in messages.
using CsvColumn = std::vector<std::string_view>;

/// Every error is an InputError that names the file, the line and the column.
class CsvTable {
 public:
  static constexpr std::size_t max_file_size = std::size_t{64} << 20;

  enum class Layout : std::uint8_t {
    /// The header is the first row that has at least two of the columns.
    fixed_columns,
    /// It is the first that has one of them and any other header. The others' columns hold numbers.
    series,
  };

  /// text is UTF-8.
  CsvTable(std::string_view text, std::string file_name, std::span<const CsvColumn> columns,
           Layout layout = Layout::fixed_columns);
  /// encoding is a name that iconv knows, such as UTF-8, UTF-16 or WINDOWS-1252.
  static CsvTable load(const std::filesystem::path& path, const std::string& encoding,
                       std::span<const CsvColumn> columns, Layout layout = Layout::fixed_columns);

  /// The rows below the header that are not empty; at least one.
  const std::vector<CsvRow>& get_rows() const { return rows_; }
  /// The rows above the header, which are skipped.
  const std::vector<CsvRow>& get_title_rows() const { return title_rows_; }
  /// Throws if is_value accepts the text that a title row has in column. A sort in a spreadsheet
  /// can move the header among the rows, and only the caller knows the valid values.
  void reject_data_above_header(std::string_view column,
                                const std::function<bool(std::string_view)>& is_value) const;
  /// The headers that match no column.
  const std::vector<std::string>& get_unknown_headers() const { return unknown_headers_; }
  bool has_column(std::string_view column) const;
  /// Requires at least one of the columns.
  void require_column(const std::vector<std::string_view>& alternatives) const;
  /// Throws if the column is absent and an unknown header contains stem, which is in lower case.
  void reject_similar_header(std::string_view column, std::string_view stem) const;

  /// Empty if the cell is empty or the column is absent.
  std::string_view get_text(const CsvRow& row, std::string_view column) const;
  double get_number(const CsvRow& row, std::string_view column, double min, double max) const;
  /// For Layout::series. index is that of the column's header in get_unknown_headers.
  double get_series_number(const CsvRow& row, std::size_t index, double min, double max) const;
  std::uint32_t get_integer(const CsvRow& row, std::string_view column, std::uint32_t min,
                            std::uint32_t max) const;
  /// An empty cell is false.
  bool get_flag(const CsvRow& row, std::string_view column) const;
  /// Returns the index of the cell's text among the choices.
  std::size_t get_choice(const CsvRow& row, std::string_view column,
                         std::span<const std::string_view> choices) const;

  /// Throws "FILE:LINE: COLUMN is 'TEXT', " + problem.
  [[noreturn]] void throw_error(const CsvRow& row, std::string_view column,
                                std::string_view problem) const;

 private:
  struct MatchedColumn {
    std::string_view name;
    std::size_t index = 0;
    /// For error messages: name, or the file's header if that is one of the column's other names.
    std::string label;
    /// Whether some cell has this separator where it cannot group thousands.
    bool has_decimal_comma = false;
    bool has_decimal_point = false;

    std::string_view get_text(const CsvRow& row) const {
      return index < row.cells.size() ? row.cells[index] : std::string_view();
    }
  };

  void read_header(const CsvRow& header, std::span<const CsvColumn> columns, Layout layout);
  void add_row(CsvRow row, const CsvRow& header);
  const MatchedColumn* find_column(std::string_view column) const;
  double parse_number(const CsvRow& row, const MatchedColumn& column, double min, double max) const;
  [[noreturn]] void throw_cell_error(const CsvRow& row, std::string_view label,
                                     std::string_view text, std::string_view problem) const;

  std::string file_name_;
  char delimiter_ = ',';
  std::size_t header_line_ = 0;
  std::vector<MatchedColumn> columns_;
  std::vector<std::string> unknown_headers_;
  /// Parallel to unknown_headers_, for Layout::series.
  std::vector<MatchedColumn> series_columns_;
  std::vector<CsvRow> title_rows_;
  std::vector<CsvRow> rows_;
};

/// Accepts yes, no, y, n, true, false, 1, 0 and x, in any letter case.
std::optional<bool> parse_flag(std::string_view text);

/// In lower case, with each run of white space as one space: the form in which names are compared.
std::string fold_name(std::string_view name);

}  // namespace ras
