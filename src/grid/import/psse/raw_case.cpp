#include "grid/import/psse/raw_case.hpp"

#include "base/errors.hpp"
#include "grid/import/psse/raw_reader.hpp"

namespace ras {
namespace {

std::map<double, std::string> read_names(const RawFile& file, RawSection section, PsseField field) {
  std::map<double, std::string> names;
  for (const RawElement& element : file.get_elements(section)) {
    const PsseRecord record = element.read_record();
    names[record.get_number({"I", 1})] = record.get_text(field);
  }
  return names;
}

void refuse_gne_devices(const RawFile& file) {
  for (const RawElement& element : file.get_elements(RawSection::gne)) {
    PsseRecord record = element.read_record();
    record.identify_element(record.get_text({"NAME", 1}));
    if (PsseRecord(element.lines[1], record.get_element()).get_status({"STATUS", 1})) {
      record.throw_error(
          "its equations are not in the file; replace it with loads, machines or branches, or take "
          "it out of service");
    }
  }
}

}  // namespace

void RawReader::define_element(PsseRecord& record, std::string_view kind, const std::string& key) {
  record.identify_element(key);
  if (const auto [earlier, is_new] =
          defined_lines.emplace(fmt::format("{} {}", kind, key), record.get_line_number());
      !is_new) {
    record.throw_error(
        fmt::format("line {} has the same ID; give each element its own", earlier->second));
  }
}

RawBusElement RawReader::read_bus_element(const RawElement& element, char type) {
  RawBusElement item{element.read_record()};
  item.bus_number = buses.read_number(item.record, {"I", 1});
  item.id = item.record.get_id({"ID", 2});
  item.connection = buses.find_connection({item.bus_number, type, item.id});
  define_element(item.record, {&type, 1}, item.get_key());
  return item;
}

std::array<StatedRating, 3> read_raw_ratings(const PsseRecord& record, std::size_t position) {
  std::array<StatedRating, 3> ratings = {{{"RATE1"}, {"RATE2"}, {"RATE3"}}};
  for (StatedRating& rating : ratings) {
    rating.rating_mva = record.get_limit({rating.field, position++}, 0);
  }
  return ratings;
}

GridCase parse_raw_case(std::string_view text, std::string_view source_name) {
  const RawFile file = split_raw_file(text, source_name);
  GridCase result{.base_mva = file.base_mva, .nominal_hz = file.nominal_hz};
  if (file.get_elements(RawSection::bus).empty()) {
    throw InputError("{}: the file has no bus data", source_name);
  }
  refuse_gne_devices(file);
  RawReader reader{file, result};
  read_raw_loads(reader);
  CaseLimits limits(result);
  read_raw_machines(reader, limits);
  read_raw_lines(reader, limits);
  read_raw_transformers(reader, limits);
  read_raw_dc_lines(reader);
  read_raw_facts_devices(reader);
  result.zone_names = read_names(file, RawSection::zone, {"ZONAME", 2});
  result.area_names = read_names(file, RawSection::area, {"ARNAME", 5});
  limits.add_notes();
  add_itemized_note(result.notes,
                    "Warning: branches with the buses and the ID of an earlier one count as "
                    "further circuits",
                    reader.repeated_circuits);
  add_itemized_note(result.notes, "Ignored: data that the scheme does not use",
                    {"the controls of taps, phase shifters and switched shunts, which keep their "
                     "positions",
                     "area interchange, owners, multi-section groupings and voltage limits",
                     "the ratings after RATE3"});
  return result;
}

}  // namespace ras
