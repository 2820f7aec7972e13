#pragma once

#include <span>
#include <string>
#include <string_view>

namespace ras {

/// Writes RFC 4180 CSV in UTF-8, with the byte order mark that Excel needs to recognize it.
class CsvWriter {
 public:
  explicit CsvWriter(std::initializer_list<std::string_view> column_names)
      : CsvWriter(std::span(column_names)) {}
  explicit CsvWriter(std::span<const std::string_view> column_names);

  /// Text that a spreadsheet would evaluate as a formula gets a leading apostrophe.
  CsvWriter& add_text(std::string_view text);
  CsvWriter& add_number(double value);
  void end_row();

  const std::string& get_text() const { return text_; }

 private:
  void start_cell();

  std::string text_ = "\xEF\xBB\xBF";
  bool is_row_empty_ = true;
};

/// Whether a spreadsheet would evaluate the text, after any leading spaces and apostrophes.
bool is_formula(std::string_view text);

}  // namespace ras
