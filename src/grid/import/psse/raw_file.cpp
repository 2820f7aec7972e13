#include "grid/import/psse/raw_file.hpp"

#include <algorithm>

#include "base/csv/csv_table.hpp"
#include "base/errors.hpp"
#include "grid/import/case_import.hpp"

namespace ras {
namespace {

constexpr std::size_t max_element_count = 500'000;
constexpr int max_list_size = 10'000;

class RawSplitter {
 public:
  RawSplitter(std::string_view text, std::string_view source_name)
      : source_name_(source_name), lines_(split_psse_lines(text, source_name)) {}

  RawFile split() {
    read_header();
    if (file_.version >= 34) {
      skip_solution_parameters();
    }
    for (std::size_t index = 0; index < file_.sections.size() && !is_finished_; ++index) {
      const auto section = static_cast<RawSection>(index);
      if (has_section(section)) {
        read_section(section, file_.sections[index]);
      }
    }
    return std::move(file_);
  }

 private:
  /// Null at the end of the file.
  const PsseLine* peek_line() {
    while (index_ < lines_.size() &&
           (is_blank(lines_[index_]) || lines_[index_].text.starts_with('/'))) {
      ++index_;
    }
    return index_ < lines_.size() ? &lines_[index_] : nullptr;
  }

  const PsseLine& take_line(std::string_view expected) {
    if (peek_line() == nullptr) {
      throw InputError("{}:{}: the file ends within the {} data; it may be truncated", source_name_,
                       std::max<std::size_t>(lines_.size(), 1), expected);
    }
    return lines_[index_++];
  }

  void read_header() {
    const PsseRecord header(take_line("header"), "header");
    if (header.get_integer({"IC", 1}, 0, 1, 0) == 1) {
      header.throw_error({"IC", 1}, "so the file has only changes; save the whole case");
    }
    file_.base_mva = header.get_positive({"SBASE", 2}, 100);
    const double version = header.get_number({"REV", 3}, 0);
    if (version < 32 || version >= 36) {
      header.throw_error({"REV", 3},
                         "but must be 32 to 35; save the case in one of those versions");
    }
    file_.version = static_cast<int>(version);
    if (const double nominal_hz = header.get_number({"BASFRQ", 6}, 0); nominal_hz != 0) {
      if (nominal_hz < CaseOverrides::min_nominal_hz ||
          nominal_hz > CaseOverrides::max_nominal_hz) {
        header.throw_error({"BASFRQ", 6}, "but must be a frequency from 10 to 100 Hz");
      }
      file_.nominal_hz = nominal_hz;
    }
    // The two titles may be empty.
    index_ += 2;
  }

  /// Each of these records starts with a keyword. Some tools omit the section.
  void skip_solution_parameters() {
    while (peek_line() != nullptr &&
           std::isalpha(static_cast<unsigned char>(peek_line()->text[0]))) {
      ++index_;
    }
    if (peek_line() != nullptr && is_terminator({*peek_line(), "bus"})) {
      ++index_;
    }
  }

  bool has_section(RawSection section) const {
    if (section == RawSection::switching_device) {
      return file_.version >= 34 && last_comment_.find("begin transformer") == std::string::npos;
    }
    return section != RawSection::substation || file_.version >= 34;
  }

  void read_section(RawSection section, std::vector<RawElement>& elements) {
    const std::string_view name = raw_element_names.at(static_cast<std::size_t>(section));
    // Without a Q, a file may end only where no section that affects the flows can be missing.
    is_finished_ = peek_line() == nullptr && section > RawSection::switched_shunt;
    while (!is_finished_) {
      RawElement element{section, {take_line(name)}};
      const PsseRecord record = element.read_record();
      is_finished_ = record.get_field_count() == 1 && record.get_id({"I", 1}) == "Q";
      if (is_finished_ || is_terminator(record)) {
        last_comment_ = fold_name(record.get_comment().value_or(""));
        return;
      }
      if (elements.size() == max_element_count) {
        record.throw_error(fmt::format("the section has over {} elements", max_element_count));
      }
      add_further_lines(record, element);
      elements.push_back(std::move(element));
    }
  }

  void add_further_lines(const PsseRecord& first, RawElement& element) {
    const auto add_lines = [&](int count) {
      for (; count > 0; --count) {
        element.lines.push_back(take_line(first.get_element()));
      }
    };
    const auto read_last = [&] { return PsseRecord(element.lines.back(), first.get_element()); };
    const auto get_count = [&](PsseField field) {
      return first.get_integer(field, 0, max_list_size, 0);
    };
    switch (element.section) {
      case RawSection::transformer:
        return add_lines(first.get_number({"K", 3}, 0) == 0 ? 3 : 4);
      case RawSection::two_terminal_dc:
      case RawSection::vsc_dc:
        return add_lines(2);
      case RawSection::multi_terminal_dc:
        return add_lines(get_count({"NCONV", 2}) + get_count({"NDCBS", 3}) +
                         get_count({"NDCLN", 4}));
      case RawSection::impedance_correction:
        while (file_.version >= 34 && is_table_continued(read_last())) {
          add_lines(1);
        }
        return;
      case RawSection::gne: {
        const std::size_t position = 4 + get_count({"NTERM", 3});
        const auto count_lines = [&](PsseField field) { return (get_count(field) + 9) / 10; };
        return add_lines(1 + count_lines({"NREAL", position}) +
                         count_lines({"NINTG", position + 1}) +
                         count_lines({"NCHAR", position + 2}));
      }
      case RawSection::substation:
        for (int list_count = 0; list_count < 3; list_count += is_terminator(read_last()) ? 1 : 0) {
          add_lines(1);
        }
        return;
      default:
        return;
    }
  }

  /// A line has up to six points of three values, and a factor of 0 ends the table.
  static bool is_table_continued(const PsseRecord& record) {
    constexpr std::size_t full_line_size = 18;
    const std::size_t count = record.get_field_count();
    return count >= full_line_size && (record.get_number({"Re(F)", count - 1}, 0) != 0 ||
                                       record.get_number({"Im(F)", count}, 0) != 0);
  }

  std::string_view source_name_;
  std::vector<PsseLine> lines_;
  std::size_t index_ = 0;
  bool is_finished_ = false;
  /// That of the latest terminator, in lower case.
  std::string last_comment_;
  RawFile file_;
};

}  // namespace

bool is_terminator(const PsseRecord& record) {
  return record.is_number({"I", 1}) && record.get_limit({"I", 1}, 0) == 0;
}

RawFile split_raw_file(std::string_view text, std::string_view source_name) {
  return RawSplitter(text, source_name).split();
}

}  // namespace ras
