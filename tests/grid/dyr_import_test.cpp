#include <gmock/gmock.h>

#include "base/errors.hpp"
#include "grid/frequency_response.hpp"
#include "grid/grid_file.hpp"
#include "grid/import/psse/governor_models.hpp"
#include "tests/support/known_bugs.hpp"
#include "tests/support/raw_case_text.hpp"

namespace ras {
namespace {

const std::string machine_records =
    "10 'GENROU' 1 8 0.03 0.4 0.05\n  6.0 0.0 1.8 1.7 0.3 0.55\n  0.25 0.06 0 0 / the largest "
    "unit\n"
    "20, 'GENSAL', 'g1', 5, 0.06, 0.1, 4.0, 0.6, 0.75, 0.5, 0.25, 0.15, 0.1, 0.1, 0.3/\n";

ImportedGrid import_with_dynamics(const std::string& records) {
  const TemporaryDirectory directory;
  return import_raw_text(RawCaseText().format_text(),
                         {.dynamics_file = write_text(directory, "case.dyr", records)});
}

double predict_drop_hz(const GridModel& model, double loss_mw) {
  return compute_max_drop_hz(
      compute_frequency_response(model, Topology(model), 300, get_nominal_setpoints(model)),
      loss_mw, 0, 0s);
}

/// The rise of a 100 MVA unit from 50 MW, time_s after its speed has stepped down.
double compute_step_response_mw(const std::string& text, double drop_pu, double time_s) {
  const PsseRecord record({"case.dyr", 1, text}, "record");
  Governor governor = make_governor(record, {100, 50, 100});
  double rise_mw = 0;
  for (int step = 0; step < std::lround(time_s / governor_step_s); ++step) {
    rise_mw = governor.advance({drop_pu});
  }
  return rise_mw;
}

constexpr const char* gas_governor =
    "1 'GGOV1' 1 1 0 0.05 1 0.05 -0.05 10 2 0 1 1 0.15 0.5 1.5 0.2 0.5 0 0 3 1 0.2 0.6 0 0.1 "
    "-0.1 0 "
    "0.01 10 0.1 0 0 4 5 99 -99 /";
constexpr const char* hydro_governor = "10 'HYGOV' 1 0.05 0.4 5 0.05 0.2 0.2 0.7 0 1.5 1.0 0 0.1 /";

TEST(GovernorModels, EachSettlesAtItsDroopOrItsLimit) {
  // Each has a droop of 5%, and can reach 60 MW.
  for (const char* text :
       {"1 'TGOV1' 1 0.05 0.5 0.6 0 2 7 0 /", "1 'GAST' 1 0.05 0.4 0.1 3 0.6 2 1 0 0 /",
        "1 'IEESGO' 1 0.1 0 0.2 0.3 8 0.4 20 0.7 0.4 0.6 0 /", hydro_governor,
        "1 'IEEEG1' 1 0 0 20 0.1 0 0.2 1 -1 0.6 0 0.1 0.3 0 7 0.4 0 0.5 0.3 0 0 0 0 /",
        gas_governor}) {
    EXPECT_NEAR(compute_step_response_mw(text, 0, 10), 0, 1e-9) << text;
    EXPECT_NEAR(compute_step_response_mw(text, 0.002, 600), 4, 0.01) << text;
    EXPECT_NEAR(compute_step_response_mw(text, 0.02, 600), 10, 0.01) << text;
  }
}

TEST(GovernorModels, TheTransientsAreThoseOfTheTurbines) {
  // After one reheater time constant, 1/e of the lagged 70% is missing.
  EXPECT_NEAR(compute_step_response_mw("1 'TGOV1' 1 0.05 0 1 0 2.1 7 0 /", 0.005, 7), 7.425, 0.01);
  EXPECT_LT(compute_step_response_mw(hydro_governor, 0.005, 0.4), -0.5);
  // A valve that opens by 0.01 pu each second.
  EXPECT_NEAR(compute_step_response_mw(
                  "1 'IEEEG1' 1 0 0 20 0 0 0.1 0.01 -1 1 0 0 1 0 0 0 0 0 0 0 0 0 0 /", 0.01, 3),
              3, 0.01);
}

TEST(DyrImport, EachUnitHasItsOwnInertiaGainAndLimits) {
  const ImportedGrid grid = import_with_dynamics(
      machine_records +
      "10 'TGOV1' 1 0.05 0.5 0.6 0.1 2 7 0 /\n20 'WEHGOV' G1 1 2 3 /\n99 'GENCLS' 1 3 0 /\n");
  const GridModel model = parse_grid(format_grid(grid.model), "grid");
  EXPECT_EQ(model.generators[0].inertia_mw_s, 6 * 500);
  EXPECT_EQ(model.generators[1].inertia_mw_s, 4 * 250);
  EXPECT_NEAR(model.frequency.load_damping_pu, 0.6 * 250 / 300, 1e-9);
  const FrequencyResponse response =
      compute_frequency_response(model, Topology(model), 0, get_nominal_setpoints(model));
  // 500 MW for 3 Hz, from 200 MW up to 300 MW and down to 50 MW.
  EXPECT_NEAR(infer_deficit_mw(response, {0.3, 0.3}, 0), 50, 1e-6);
  EXPECT_NEAR(infer_deficit_mw(response, {2, 2}, 0), 100, 1e-6);
  EXPECT_NEAR(infer_deficit_mw(response, {-2, -2}, 0), -150, 1e-6);
  EXPECT_THAT(grid.notes, testing::Contains(testing::ContainsRegex("blocked.*WEHGOV: 1")));
  EXPECT_THAT(grid.notes,
              testing::Contains(testing::ContainsRegex("Warning: .*line 7: GENCLS 99_1")));
}

TEST(DyrImport, TheFittedNadirIsSlightlyBelowThatOfTheGovernor) {
  // With no valve lag, this governor is the scheme's model, with a fraction of 0.3 and a lag of 7
  // s.
  const GridModel fitted =
      import_with_dynamics(machine_records + "10 'TGOV1' 1 0.05 0 1 0 2.1 7 0 /").model;
  GridModel exact = fitted;
  exact.frequency.governor_fast_fraction = 0.3;
  exact.frequency.governor_time_constant_s = 7;
  for (const double loss_mw : {10, 40, 70}) {
    EXPECT_GT(predict_drop_hz(fitted, loss_mw), predict_drop_hz(exact, loss_mw));
    EXPECT_LT(predict_drop_hz(fitted, loss_mw), 1.08 * predict_drop_hz(exact, loss_mw));
  }
  const GridModel hydro = import_with_dynamics(machine_records + hydro_governor).model;
  EXPECT_GT(predict_drop_hz(hydro, 20), 2 * predict_drop_hz(fitted, 20));
}

TEST(DyrImport, AnErrorNamesTheLineTheMachineAndTheCause) {
  for (const auto& [records, message] : std::vector<std::pair<std::string, std::string>>{
           {machine_records + "10 'TGOV1' 1 0 0.5 1 0 2 7 0 /",
            "case.dyr:5: record TGOV1 of generator 10_1: R (field 4) is '0'"},
           {"10 'GENCLS' 1 3 0\n20 'GENCLS' G1 3 0 /",
            "case.dyr:1: record GENCLS of generator 10_1: it has 7 values"},
           {machine_records + "10 'GENCLS' 1 3 0 /", "line 1 already gives it a machine model"},
           {machine_records + "10 'TGOV1' 1 0.05", "case.dyr:5: record: it has no closing slash"},
           {"77 'GENCLS' 1 3 0 /", "check that the two files belong together"}}) {
    EXPECT_THAT([&text = records] { import_with_dynamics(text); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(message)));
  }
}

TEST(DyrImport, AnUnsupportedControllerOfTheTurbineBlocksItsGovernor) {
  const std::string governed = machine_records + "10 'TGOV1' 1 0.05 0.5 1 0 2 7 0 /\n";
  const auto get_gain = [&](const std::string& record) {
    return import_with_dynamics(governed + record).model.generators[0].governor_gain_mw_per_hz;
  };
  EXPECT_GT(get_gain("10 'SEXS' 1 0.1 10 100 0.1 0 4 /\n20 'LCFB1' G1 0 1 0 /"), 0);
  EXPECT_EQ(get_gain("10 'LCFB1' 1 0 1 0 3 0 0.02 0 0.02 0.05 /"), 0);
  EXPECT_EQ(get_gain("10 'TGOV1D' 1 0.05 0.3 0.4 0 2.1 7 0 0 0 0 /"), 0);
  EXPECT_EQ(get_gain("10 'USRMDL' 1 'UHYGOV' 5 0 0 0 0 0 /"), 0);
}

TEST(DyrImport, TheFitCoversTheDropAfterALoadControllerHasWithdrawnItsResponse) {
  const auto predict_gas_drop_hz = [&](double load_gain) {
    return predict_drop_hz(
        import_with_dynamics(
            fmt::format("{}10 'GGOV1' 1 1 0 0.04 1 0.05 -0.05 10 2 0 1 1 0.15 0.5 1.5 0.2 0.1 0 0 "
                        "3 2 0.67 1 0 0.1 -0.1 {} 0.01 10 0.1 0 0 4 5 99 -99 /",
                        machine_records, load_gain))
            .model,
        20);
  };
  // In 60 s the load controller adds three times the droop.
  EXPECT_GT(predict_gas_drop_hz(0.002), 1.4 * predict_gas_drop_hz(0));
}

TEST(DyrImport, AUnitsOwnFrequencyRelayAboveTheSecurityLimitCounts) {
  const std::string governed = machine_records + "10 'TGOV1' 1 0.05 0.5 1 0 2 7 0 /\n";
  const GridModel model = import_with_dynamics(governed).model;
  ASSERT_LT(model.frequency.security_limit_hz, 59.8);
  const GridModel with_relay =
      import_with_dynamics(governed + "1001 'FRQTPAT' 10 10 1 59.8 62 0.1 0.05 /").model;
  EXPECT_KNOWN_BUG(format_grid(with_relay) != format_grid(model));
}

}  // namespace
}  // namespace ras
