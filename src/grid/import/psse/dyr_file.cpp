#include "grid/import/psse/dyr_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "base/errors.hpp"

namespace ras {
namespace {

constexpr std::size_t max_dyr_field_count = 2000;

struct MachineModel {
  /// Among the parameters, from 1. D follows H.
  std::size_t inertia_position = 0;
  std::size_t parameter_count = 0;
};

const std::map<std::string, MachineModel>& get_machine_models() {
  static const std::map<std::string, MachineModel> models = {
      {"GENCLS", {1, 2}},  {"GENTRA", {2, 9}},  {"GENSAL", {4, 12}}, {"GENSAE", {4, 12}},
      {"GENROU", {5, 14}}, {"GENROE", {5, 14}}, {"GENDCO", {5, 15}}, {"GENTPJ1", {5, 16}}};
  return models;
}

/// Whether the model is a governor, or a load controller that acts on one.
bool controls_turbine(std::string_view model) {
  static constexpr std::array<std::string_view, 15> stems = {
      "GOV",   "GAST",   "IEEEG", "IEESGO", "WSIEG",  "WSHY", "WPIDHY", "CRCMGV",
      "IVOGO", "TURCZT", "TWDM",  "URCSCT", "URGS3T", "H6E",  "LCFB"};
  return std::ranges::any_of(
      stems, [&](std::string_view stem) { return model.find(stem) != std::string_view::npos; });
}

class DyrReader {
 public:
  explicit DyrReader(const GridCase& source)
      : source_(source), machines_(source.generators.size()) {
    for (std::uint32_t index = 0; index < source.generators.size(); ++index) {
      if (source.machines[index].base_mva != 0) {
        indices_.emplace(source.generators[index].asset_key, index);
      }
    }
  }

  void read_record(PsseRecord& record) {
    const std::string model = record.get_id({"the model", 2});
    const auto machine_model = get_machine_models().find(model);
    const bool is_machine = machine_model != get_machine_models().end();
    if (!is_machine && !is_supported_governor(record)) {
      const std::string name = model == "USRMDL" ? record.get_id({"the user model", 4}) : model;
      ++ignored_counts_[name];
      if (controls_turbine(name)) {
        blocked_keys_.insert(
            fmt::format("{}_{}", record.get_text({"IBUS", 1}), record.get_id({"ID", 3})));
      }
      return;
    }
    const std::string key = fmt::format("{}_{}", record.get_integer({"IBUS", 1}, 1, INT32_MAX),
                                        record.get_id({"ID", 3}));
    record.identify_element(fmt::format("{} of generator {}", model, key));
    const auto index = indices_.find(key);
    if (index == indices_.end()) {
      unmatched_.push_back(fmt::format("line {}: {} {}", record.get_line_number(), model, key));
      return;
    }
    if (const auto [earlier, is_new] =
            lines_.emplace(std::pair(index->second, is_machine), record.get_line_number());
        !is_new) {
      record.throw_error(fmt::format("line {} already gives it a {} model", earlier->second,
                                     is_machine ? "machine" : "governor"));
    }
    if (source_.machines[index->second].base_mva < 0 ||
        source_.machines[index->second].base_mva > 1e9) {
      record.throw_error("its MBASE in the case must be positive");
    }
    MachineDynamics& machine = machines_[index->second];
    if (!is_machine) {
      machine.governor = record;
      return;
    }
    const DyrParameters parameters(record, machine_model->second.parameter_count);
    machine.inertia_constant_s =
        parameters.get_non_negative("H", machine_model->second.inertia_position);
    machine.damping_pu =
        parameters.get_non_negative("D", machine_model->second.inertia_position + 1);
  }

  std::vector<MachineDynamics> finish(std::vector<std::string>& notes) {
    NoteItems ignored;
    for (const auto& [model, count] : ignored_counts_) {
      ignored.push_back(fmt::format("{}: {}", model, count));
    }
    add_itemized_note(notes, "Ignored: dynamic models; a governor among them counts as blocked",
                      ignored);
    NoteItems blocked;
    for (const auto& [key, index] : indices_) {
      if (machines_[index].governor && blocked_keys_.contains(key)) {
        machines_[index].governor.reset();
        blocked.push_back(source_.describe_generator(index));
      }
    }
    add_itemized_note(notes,
                      "Changed: a governor counts as blocked if its unit also has an unsupported "
                      "governor or load controller",
                      blocked);
    add_itemized_note(notes, "Warning: dynamic data of machines that the case does not have",
                      unmatched_);
    NoteItems missing;
    for (std::uint32_t index = 0; index < machines_.size(); ++index) {
      if (source_.machines[index].base_mva != 0 && machines_[index].inertia_constant_s == 0 &&
          source_.generators[index].is_in_service) {
        missing.push_back(source_.describe_generator(index));
      }
    }
    add_itemized_note(
        notes, "Warning: units with no supported machine model, or with H = 0, have no inertia",
        missing);
    return std::move(machines_);
  }

 private:
  const GridCase& source_;
  std::vector<MachineDynamics> machines_;
  std::map<std::string, std::uint32_t> indices_;
  /// By generator, and whether it is the machine's model or the governor's.
  std::map<std::pair<std::uint32_t, bool>, std::size_t> lines_;
  std::map<std::string, std::size_t> ignored_counts_;
  /// Of the machines with an ignored model that controls_turbine.
  std::set<std::string> blocked_keys_;
  NoteItems unmatched_;
};

}  // namespace

std::vector<MachineDynamics> parse_dyr_file(std::string_view text, std::string_view source_name,
                                            const GridCase& source,
                                            std::vector<std::string>& notes) {
  DyrReader reader(source);
  // A record has any number of lines, and ends at a slash.
  std::optional<PsseRecord> record;
  for (const PsseLine& line : split_psse_lines(text, source_name)) {
    if (is_blank(line)) {
      continue;
    }
    if (record) {
      record->add_line(line);
    } else {
      record.emplace(line, "record");
    }
    if (record->get_field_count() > max_dyr_field_count) {
      break;
    }
    if (record->get_comment()) {
      if (record->get_field_count() > 1) {
        reader.read_record(*record);
      }
      record.reset();
    }
  }
  if (record && record->get_field_count() > 1) {
    record->throw_error("it has no closing slash");
  }
  std::vector<MachineDynamics> machines = reader.finish(notes);
  if (std::ranges::all_of(machines,
                          [](const auto& item) { return item.inertia_constant_s == 0; })) {
    throw InputError(
        "{}: no record gives a machine of the case an inertia; check that the two files belong "
        "together",
        source_name);
  }
  return machines;
}

}  // namespace ras
