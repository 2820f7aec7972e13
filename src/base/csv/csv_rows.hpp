#pragma once

#include "base/csv/csv_table.hpp"

namespace ras {

/// Converts to UTF-8. Throws InputError, naming the line, if the bytes are not in the encoding.
/// remedy starts the advice of that message.
std::string decode_text(std::string bytes, const std::string& encoding,
                        const std::string& file_name,
                        std::string_view remedy = "save it as \"CSV UTF-8\", or give --encoding");

struct CsvRows {
  /// Cells are trimmed, and empty cells at the end of a row are dropped.
  std::vector<CsvRow> rows;
  /// The line of the first row whose quotes are unbalanced; rows ends before it.
  std::optional<std::size_t> malformed_line;
  /// The text of malformed_line.
  std::string_view malformed_text;
  /// The part of the text that follows malformed_line.
  std::string_view remaining_text;
};

/// Omits empty rows. first_line is the number of the line that text starts with.
CsvRows split_rows(std::string_view text, char delimiter, std::size_t first_line = 1);

}  // namespace ras
