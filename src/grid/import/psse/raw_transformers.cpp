// PSS/E puts a transformer's impedance between two ideal transformers:
//
//   bus I -- t1:1 -- Z -- 1:t2 -- bus J
//
// That equals one ratio t1/t2 at bus I, with the impedance Z * t2^2. Each winding of a
// three-winding transformer is a branch to a star point. The magnetizing admittance is at bus I.

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <complex>
#include <numbers>

#include "grid/import/psse/raw_reader.hpp"

namespace ras {
namespace {

using Impedance = std::complex<double>;
/// The factor of the impedance, by turns ratio or by angle in degrees.
using CorrectionTable = std::map<double, Impedance>;

constexpr double watts_per_mw = 1e6;

struct Winding {
  /// Per unit of the bus's base voltage.
  double ratio = 1;
  /// NOMV per unit of that voltage.
  double nominal_ratio = 1;
  double angle_deg = 0;
  Impedance correction = 1;
  std::array<StatedRating, 3> ratings;
};

CorrectionTable read_correction_table(const RawElement& element, PsseRecord& record, int version) {
  for (const PsseLine& line : std::span(element.lines).subspan(1)) {
    record.add_line(line);
  }
  const bool is_complex = version >= 34;
  CorrectionTable table;
  for (std::size_t position = 2;; position += is_complex ? 3 : 2) {
    const Impedance factor(record.get_number({"F", position + 1}, 0),
                           is_complex ? record.get_number({"Im(F)", position + 2}, 0) : 0);
    if (factor == 0.0) {
      return table;
    }
    table.emplace(record.get_number({"T", position}, 0), factor);
  }
}

Impedance interpolate_correction(const CorrectionTable& table, const Winding& winding) {
  // No turns ratio is outside this range, so such a table is one of angles.
  const bool has_angles = table.begin()->first < 0.5 || table.rbegin()->first > 1.5;
  const double value = std::clamp(has_angles ? winding.angle_deg : winding.ratio,
                                  table.begin()->first, table.rbegin()->first);
  const auto upper = table.lower_bound(value);
  if (upper == table.begin()) {
    return upper->second;
  }
  const auto lower = std::prev(upper);
  return lower->second +
         (upper->second - lower->second) * (value - lower->first) / (upper->first - lower->first);
}

class TransformerReader {
 public:
  TransformerReader(RawReader& reader, CaseLimits& limits) : reader_(reader), limits_(limits) {
    for (const RawElement& element : reader.file.get_elements(RawSection::impedance_correction)) {
      PsseRecord record = element.read_record();
      const double number = record.get_number({"I", 1});
      reader.define_element(record, "table", fmt::to_string(number));
      tables_[number] = read_correction_table(element, record, reader.file.version);
    }
  }

  void read_two_windings(const RawElement& element) {
    PsseRecord header = element.read_record();
    Branch branch = reader_.read_branch_ends(header, {"CKT", 4});
    const PsseRecord impedances(element.lines[1], header.get_element());
    Winding first = read_winding(header, element.lines[2], branch.from_bus);
    const Winding second = read_winding(header, element.lines[3], branch.to_bus, false);
    const Impedance impedance =
        read_impedance(header, impedances, 1) * first.correction * second.ratio * second.ratio;
    first.ratio /= second.ratio;
    branch.is_in_service = header.get_status({"STAT", 12}) && branch.is_in_service;
    add_winding(std::move(branch), first, impedance, read_magnetizing(header, impedances, first));
  }

  void read_three_windings(const RawElement& element) {
    PsseRecord header = element.read_record();
    const std::array numbers = {reader_.buses.read_number(header, {"I", 1}),
                                reader_.buses.read_number(header, {"J", 2}),
                                reader_.buses.read_number(header, {"K", 3})};
    const std::string circuit = header.get_id({"CKT", 4});
    // A winding's key starts with its own bus.
    std::array<std::string, 3> keys;
    std::array<RawConnection, 3> connections;
    for (std::size_t index = 0; index < 3; ++index) {
      const auto [low, high] = std::minmax(numbers[(index + 1) % 3], numbers[(index + 2) % 3]);
      keys[index] = fmt::format("{}_{}_{}_{}", numbers[index], low, high, circuit);
      connections[index] =
          reader_.buses.find_connection({numbers[index], '3', circuit, {low, high}});
    }
    const std::string& key = keys[std::ranges::min_element(numbers) - numbers.begin()];
    reader_.define_element(header, "3", key);
    if (numbers[0] == numbers[1] || numbers[1] == numbers[2] || numbers[2] == numbers[0]) {
      header.throw_error("I, J and K must be three different buses");
    }
    const PsseRecord impedances(element.lines[1], header.get_element());
    const bool corrects_pairs =
        reader_.file.version >= 34 && header.get_integer({"ZCOD", 22}, 0, 1, 0) == 1;
    std::array<Winding, 3> windings;
    // Between each winding and the next.
    std::array<Impedance, 3> pairs;
    for (std::size_t index = 0; index < 3; ++index) {
      windings[index] = read_winding(header, element.lines[2 + index], connections[index].bus);
      pairs[index] = read_impedance(header, impedances, 1 + 3 * index) *
                     (corrects_pairs ? windings[index].correction : 1);
    }
    // STAT for each winding that is out of service alone.
    constexpr std::array open_statuses = {4, 2, 3};
    const int status = header.get_integer({"STAT", 12}, 0, 4, 1);
    const BusIndex star = add_star_point(connections[0].bus, key);
    for (std::size_t index = 0; index < 3; ++index) {
      const Impedance impedance =
          (pairs[index] + pairs[(index + 2) % 3] - pairs[(index + 1) % 3]) / 2.0;
      add_winding({.from_bus = connections[index].bus,
                   .to_bus = star,
                   .is_in_service = status != 0 && status != open_statuses[index] &&
                                    connections[index].is_closed,
                   .asset_key = keys[index]},
                  windings[index], impedance * (corrects_pairs ? 1 : windings[index].correction),
                  index == 0 ? read_magnetizing(header, impedances, windings[0]) : 0);
    }
  }

 private:
  /// The second line of two windings has only WINDV and NOMV.
  Winding read_winding(const PsseRecord& header, const PsseLine& line, BusIndex bus,
                       bool is_complete = true) const {
    const PsseRecord record(line, header.get_element());
    const int code = header.get_integer({"CW", 5}, 1, 3, 1);
    const double base_kv = reader_.result.buses[bus].base_kv;
    const double nominal_kv = record.get_number({"NOMV", 2}, 0);
    if (base_kv <= 0 && (code == 2 || (code == 3 && nominal_kv > 0))) {
      record.throw_error(fmt::format("CW is {}, so {} needs a base voltage", code,
                                     reader_.result.buses[bus].name));
    }
    Winding winding{.nominal_ratio = nominal_kv > 0 && base_kv > 0 ? nominal_kv / base_kv : 1};
    const double unit = code == 2 ? 1 / base_kv : (code == 3 ? winding.nominal_ratio : 1);
    // MATPOWER writes 0 for the default.
    winding.ratio = record.get_number({"WINDV", 1}, 0) != 0
                        ? record.get_positive({"WINDV", 1}) * unit
                        : (code == 2 ? 1 : unit);
    if (!is_complete) {
      return winding;
    }
    winding.angle_deg = record.get_number({"ANG", 3}, 0);
    winding.ratings = read_raw_ratings(record, 4);
    const PsseField table_field =
        reader_.file.shift_field({"TAB", reader_.file.version >= 34 ? 23U : 14U});
    if (const double number = record.get_number(table_field, 0); number != 0) {
      const auto table = tables_.find(number);
      if (table == tables_.end() || table->second.empty()) {
        record.throw_error(table_field, "which is not in the impedance correction data");
      }
      winding.correction = interpolate_correction(table->second, winding);
    }
    return winding;
  }

  /// R, X and SBASE start at position. Returns it per unit on the system's base.
  Impedance read_impedance(const PsseRecord& header, const PsseRecord& record,
                           std::size_t position) const {
    const int code = header.get_integer({"CZ", 6}, 1, 3, 1);
    const PsseField reactance_field{"X", position + 1};
    Impedance impedance(record.get_number({"R", position}, 0), record.get_number(reactance_field));
    if (code == 1) {
      return impedance;
    }
    const double base_mva = record.get_positive({"SBASE", position + 2}, reader_.file.base_mva);
    if (code == 3) {
      const double resistance = impedance.real() / watts_per_mw / base_mva;
      if (resistance > std::abs(impedance.imag())) {
        record.throw_error(reactance_field,
                           fmt::format("but with CZ 3 it is the impedance, and the load loss alone "
                                       "gives {:.4g} pu",
                                       resistance));
      }
      impedance = {resistance, std::sqrt(std::pow(impedance.imag(), 2) - resistance * resistance)};
    }
    return impedance * reader_.file.base_mva / base_mva;
  }

  Impedance read_magnetizing(const PsseRecord& header, const PsseRecord& impedances,
                             const Winding& winding) const {
    const Impedance stated(header.get_number({"MAG1", 8}, 0), header.get_number({"MAG2", 9}, 0));
    if (header.get_integer({"CM", 7}, 1, 2, 1) == 1 || stated == 0.0) {
      return stated;
    }
    // The no-load loss in watts, and the exciting current per unit.
    const double base_mva = reader_.file.base_mva;
    const double conductance = stated.real() / watts_per_mw / base_mva;
    const double magnitude =
        stated.imag() * impedances.get_positive({"SBASE", 3}, base_mva) / base_mva;
    const double susceptance =
        -std::sqrt(std::max(0.0, magnitude * magnitude - conductance * conductance));
    return Impedance(conductance, susceptance) / std::pow(winding.nominal_ratio, 2);
  }

  BusIndex add_star_point(BusIndex first_bus, const std::string& key) {
    GridCase& result = reader_.result;
    const CaseBus& first = result.buses[first_bus];
    CaseBus star{
        .name = "star point of " + key, .asset_key = key, .area = first.area, .zone = first.zone};
    result.buses.push_back(std::move(star));
    result.ac.buses.emplace_back();
    return static_cast<BusIndex>(result.buses.size() - 1);
  }

  void add_winding(Branch branch, const Winding& winding, Impedance impedance,
                   Impedance magnetizing) {
    branch.reactance_pu = impedance.imag() * winding.ratio;
    branch.phase_shift_rad = winding.angle_deg * std::numbers::pi / 180;
    AcBranch data{impedance.real(), 0, winding.ratio};
    if (magnetizing != 0.0) {
      data.end_shunts = {magnetizing.real(), magnetizing.imag()};
    }
    reader_.result.add_branch(std::move(branch), data, true);
    limits_.set_rating(winding.ratings);
  }

  RawReader& reader_;
  CaseLimits& limits_;
  std::map<double, CorrectionTable> tables_;
};

}  // namespace

void read_raw_transformers(RawReader& reader, CaseLimits& limits) {
  TransformerReader transformers(reader, limits);
  for (const RawElement& element : reader.file.get_elements(RawSection::transformer)) {
    if (element.lines.size() == 4) {
      transformers.read_two_windings(element);
    } else {
      transformers.read_three_windings(element);
    }
  }
}

}  // namespace ras
