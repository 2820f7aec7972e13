#pragma once

// The free format that PSS/E's RAW and DYR files share: fields that commas or blanks separate,
// text in single or double quotes, and a comment after a slash.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace ras {

/// Returns the file as UTF-8. Throws InputError.
std::string read_psse_file(const std::filesystem::path& path, const std::string& encoding);

struct PsseLine {
  std::string_view source_name;
  /// From 1.
  std::size_t number = 0;
  std::string_view text;
};

/// Keeps the empty lines.
std::vector<PsseLine> split_psse_lines(std::string_view text, std::string_view source_name);

/// Whether the line is empty, or only a comment that starts with "@!".
bool is_blank(const PsseLine& line);

/// A field's name in PSS/E's manual, and its position in the record, from 1.
struct PsseField {
  std::string_view name;
  std::size_t position = 0;
};

/// Every error is an InputError that names the file, the line, the element and the field.
class PsseRecord {
 public:
  /// element, such as "load", is for messages.
  PsseRecord(const PsseLine& line, std::string element);
  /// Appends the fields of a further line.
  void add_line(const PsseLine& line);

  /// Appends the element's key, once it is known.
  void identify_element(std::string_view key);
  const std::string& get_element() const { return element_; }
  std::size_t get_line_number() const { return line_.number; }
  std::size_t get_field_count() const { return cells_.size(); }
  /// What follows the slash of the last line; absent if that has none.
  std::optional<std::string_view> get_comment() const { return comment_; }

  /// Whether the field is present, not quoted, and a number.
  bool is_number(PsseField field) const;
  /// Without its quotes and padding.
  std::string get_text(PsseField field, std::string_view fallback = {}) const;
  /// In capitals, as PSS/E stores an ID.
  std::string get_id(PsseField field) const;
  /// An omitted field has the fallback, and is an error if there is none.
  double get_number(PsseField field, std::optional<double> fallback = {}) const;
  /// Like get_number, for a limit, which may be infinite.
  double get_limit(PsseField field, double fallback) const;
  double get_positive(PsseField field, std::optional<double> fallback = {}) const;
  int get_integer(PsseField field, int min, int max, std::optional<double> fallback = {}) const;
  /// 0 or 1, which is the default.
  bool get_status(PsseField field) const { return get_integer(field, 0, 1, 1) == 1; }

  [[noreturn]] void throw_error(std::string_view problem) const;
  /// Throws "FIELD is 'TEXT', " + problem.
  [[noreturn]] void throw_error(PsseField field, std::string_view problem) const;

 private:
  struct Cell {
    std::string_view text;
    bool is_quoted = false;
  };

  std::string_view get_cell(PsseField field) const;

  PsseLine line_;
  std::string element_;
  std::vector<Cell> cells_;
  std::optional<std::string_view> comment_;
};

}  // namespace ras
