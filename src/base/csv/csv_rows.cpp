#include "base/csv/csv_rows.hpp"

#include <csv.h>
#include <iconv.h>

#include <algorithm>
#include <utility>

#include "base/csv/csv_writer.hpp"
#include "base/errors.hpp"

namespace ras {
namespace {

constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";

std::string clean_cell(std::string_view cell) {
  for (const std::string_view space : {" ", "\t", "\r", "\n", "\xC2\xA0", " "}) {
    while (cell.starts_with(space)) {
      cell.remove_prefix(space.size());
    }
    while (cell.ends_with(space)) {
      cell.remove_suffix(space.size());
    }
  }
  // Reverses CsvWriter::add_text.
  return std::string(cell.starts_with('\'') && is_formula(cell) ? cell.substr(1) : cell);
}

struct RowCollector {
  CsvRows result;
  CsvRow row{1, {}};
  std::size_t next_line = 1;

  static void add_cell(void* data, std::size_t size, void* context) {
    static_cast<RowCollector*>(context)->row.cells.push_back(
        clean_cell({static_cast<const char*>(data), size}));
  }

  static void end_row(int /*terminator*/, void* context) {
    auto& collector = *static_cast<RowCollector*>(context);
    CsvRow row = std::exchange(collector.row, {collector.next_line, {}});
    while (!row.cells.empty() && row.cells.back().empty()) {
      row.cells.pop_back();
    }
    if (!row.cells.empty()) {
      collector.result.rows.push_back(std::move(row));
    }
  }
};

/// With its terminator, which is CR, LF or both.
std::string_view get_first_line(std::string_view text) {
  const auto end = std::min(text.find_first_of("\r\n"), text.size());
  return text.substr(0, end + (text.substr(end).starts_with("\r\n") ? 2 : 1));
}

}  // namespace

std::string decode_text(std::string bytes, const std::string& encoding,
                        const std::string& file_name, std::string_view remedy) {
  iconv_t converter = ::iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<std::intptr_t>(converter) == -1) {
    throw InputError("encoding '{}' is unknown", encoding);
  }
  std::string text(4 * bytes.size(), '\0');
  char* input = bytes.data();
  char* output = text.data();
  std::size_t input_size = bytes.size();
  std::size_t output_size = text.size();
  ::iconv(converter, &input, &input_size, &output, &output_size);
  ::iconv_close(converter);
  text.resize(text.size() - output_size);
  if (input_size != 0 || text.find('\0') != std::string::npos) {
    throw InputError("{}:{}: the text is not {}; {}, such as WINDOWS-1252 or UTF-16", file_name,
                     std::ranges::count(text.substr(0, text.find('\0')), '\n') + 1, encoding,
                     remedy);
  }
  return text;
}

CsvRows split_rows(std::string_view text, char delimiter, std::size_t first_line) {
  text.remove_prefix(text.starts_with(byte_order_mark) ? byte_order_mark.size() : 0);
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  csv_set_delim(&parser, delimiter);
  RowCollector collector{.row = {first_line, {}}, .next_line = first_line};
  std::string_view row_first_line;
  std::string_view remaining_text;
  bool is_valid = true;
  // libcsv counts no lines, so it is given one at a time.
  while (is_valid && !text.empty()) {
    const std::string_view line = get_first_line(text);
    text.remove_prefix(line.size());
    if (collector.next_line++ == collector.row.line) {
      row_first_line = line;
      remaining_text = text;
    }
    is_valid = csv_parse(&parser, line.data(), line.size(), RowCollector::add_cell,
                         RowCollector::end_row, &collector) == line.size();
  }
  if (!is_valid ||
      csv_fini(&parser, RowCollector::add_cell, RowCollector::end_row, &collector) != 0) {
    collector.result.malformed_line = collector.row.line;
    collector.result.malformed_text = row_first_line;
    collector.result.remaining_text = remaining_text;
  }
  csv_free(&parser);
  return std::move(collector.result);
}

}  // namespace ras
