#include "base/csv/csv_writer.hpp"

#include <csv.h>
#include <fmt/format.h>

namespace ras {

bool is_formula(std::string_view text) {
  const auto first = text.find_first_not_of(" '");
  return first != std::string_view::npos &&
         std::string_view("=+-@\t\r").find(text[first]) != std::string_view::npos;
}

CsvWriter::CsvWriter(std::span<const std::string_view> column_names) {
  for (const std::string_view name : column_names) {
    add_text(name);
  }
  end_row();
}

void CsvWriter::start_cell() {
  if (!is_row_empty_) {
    text_ += ',';
  }
  is_row_empty_ = false;
}

CsvWriter& CsvWriter::add_text(std::string_view text) {
  start_cell();
  const std::string cell = (is_formula(text) ? "'" : "") + std::string(text);
  // Semicolons and tabs are quoted too: a spreadsheet may be set to split at them.
  if (cell.find_first_of(",;\t\"\r\n") == std::string::npos) {
    text_ += cell;
    return *this;
  }
  std::string quoted(csv_write(nullptr, 0, cell.data(), cell.size()), '\0');
  csv_write(quoted.data(), quoted.size(), cell.data(), cell.size());
  text_ += quoted;
  return *this;
}

CsvWriter& CsvWriter::add_number(double value) {
  start_cell();
  text_ += fmt::to_string(value);
  return *this;
}

void CsvWriter::end_row() {
  text_ += "\r\n";
  is_row_empty_ = true;
}

}  // namespace ras
