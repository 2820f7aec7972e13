#include <gmock/gmock.h>

#include <numbers>

#include "base/errors.hpp"
#include "grid/ac_data.hpp"
#include "tests/support/raw_case_text.hpp"

namespace ras {
namespace {

RawCaseText make_case_with_lower_levels(int version) {
  RawCaseText source(version);
  source.sections["BUS"] += "31,'CITY 110',110,1,1,2\n32,'CITY 20',20,1,1,2\n";
  return source;
}

/// A 200 MVA unit rated 231/104.5 kV, on its 242.55 kV tap. Its impedance is 0.13 pu, with a load
/// loss of 10 MW. Its exciting current is 0.5%, with a no-load loss of 600 kW.
TEST(RawTransformer, EveryCodeDescribesTheSameTransformer) {
  const std::array<std::array<const char*, 2>, 3> windings = {{{"1.1025,231,30", "0.95,104.5"},
                                                               {"242.55,231,30", "104.5,104.5"},
                                                               {"1.05,231,30", "1,104.5"}}};
  const std::array impedances = {"0.025,0.06,200", "0.05,0.12,200", "1E7,0.13,200"};
  const std::array admittances = {"0.005442177,-0.007256236", "6E5,0.005"};
  for (int codes = 0; codes < 18; ++codes) {
    const int cw = codes % 3;
    const int cz = codes / 3 % 3;
    const int cm = codes / 9;
    SCOPED_TRACE(fmt::format("CW {}, CZ {}, CM {}", cw + 1, cz + 1, cm + 1));
    RawCaseText source = make_case_with_lower_levels(32 + codes % 4);
    source.sections["TRANSFORMER"] =
        fmt::format("30,31,0,'T1',{},{},{},{},2,'NAME',1\n{}\n{}{}\n", cw + 1, cz + 1, cm + 1,
                    admittances.at(cm), impedances.at(cz),
                    source.format_winding(windings.at(cw)[0]), windings.at(cw)[1]);
    const GridModel model = import_raw(source);
    const std::size_t index = find_key(model.branches, "30_31_T1");
    const AcBranch& data = model.ac->branches[index];
    // The DC reactance has both ratios: 0.06 * 1.1025 * 0.95.
    EXPECT_NEAR(model.branches[index].reactance_pu, 0.0628425, 1e-9);
    EXPECT_NEAR(model.branches[index].phase_shift_rad, std::numbers::pi / 6, 1e-9);
    EXPECT_EQ(model.branches[index].emergency_rating_mw, 120);
    EXPECT_NEAR(data.resistance_pu, 0.0225625, 1e-9);
    EXPECT_NEAR(data.tap_ratio, 1.160526316, 1e-8);
    EXPECT_NEAR(data.end_shunts.value().from_conductance_pu, 0.005442177, 1e-8);
    EXPECT_NEAR(data.end_shunts.value().from_susceptance_pu, -0.007256236, 1e-8);
    EXPECT_EQ(model.buses[2].substation, model.buses[3].substation);
  }
}

TEST(RawTransformer, ThreeWindingsFormAStarAndEachCanBeOpen) {
  for (const auto& [status, expected] :
       {std::pair{0, "000"}, {1, "111"}, {2, "101"}, {3, "110"}, {4, "011"}}) {
    RawCaseText source = make_case_with_lower_levels(33);
    const std::string winding = source.format_winding("1,0,0");
    source.sections["TRANSFORMER"] =
        fmt::format("31,30,32,'1',1,2,1,0,0,2,'NAME',{0}\n0,0.2,200,0,0.15,50,0,0.11,50\n{1}{1}{1}",
                    status, winding);
    const GridModel model = import_raw(source);
    std::string states;
    for (const auto& [key, reactance_pu] :
         {std::pair{"31_30_32_1", 0.01}, {"30_31_32_1", 0.09}, {"32_30_31_1", 0.21}}) {
      EXPECT_NEAR(get_by_key(model.branches, key).reactance_pu, reactance_pu, 1e-9);
      states += get_by_key(model.branches, key).is_in_service ? '1' : '0';
    }
    EXPECT_EQ(states, expected);
    EXPECT_EQ(model.substations.size(), 3);
  }
}

TEST(RawTransformer, TheImpedanceIsCorrectedForItsAngleOrItsRatio) {
  for (const int version : {33, 34, 35}) {
    RawCaseText source = make_case_with_lower_levels(version);
    source.sections["TRANSFORMER"] = "30,31,0,'1'\n0,0.1\n" + source.format_winding("1,0,15", 1) +
                                     "1\n" + "30,32,0,'1'\n0,0.1\n" +
                                     source.format_winding("1.05,0,0", 2) + "1\n";
    EXPECT_THAT([&] { import_raw(source); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr("transformer 30_31_1: TAB")));
    source.sections["IMPEDANCE CORRECTION"] =
        version == 33
            ? "1,-30,1.4,0,1,30,1.4\n2,0.9,0.8,1.1,1.2\n"
            : "1,-60,2,0,-50,2,0,-40,2,0,-30,1.4,0,-20,1,0,-10,1,0\n0,1,0,30,1.4,0,0,0,0\n"
              "2,0.9,0.8,0,1.1,1.2,0,0,0,0\n";
    const GridModel model = import_raw(source);
    EXPECT_NEAR(get_by_key(model.branches, "30_31_1").reactance_pu, 0.12, 1e-9) << version;
    EXPECT_NEAR(get_by_key(model.branches, "30_32_1").reactance_pu, 0.11 * 1.05, 1e-9) << version;
  }
}

}  // namespace
}  // namespace ras
