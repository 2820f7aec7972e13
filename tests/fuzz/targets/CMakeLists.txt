ras_add_library(ras_fuzz_targets ras_api ras_api_client ras_controller ras_detector ras_ems
                ras_multihost ras_physics ras_provisioning ras_registers ras_scenario ras_substation)
if(RAS_BUILD_FUZZER)
  ras_add_tool(ras-fuzz fuzz_main.cpp ras_fuzz_targets)
  target_link_options(ras-fuzz PRIVATE -fsanitize=fuzzer)
else()
  # Compiled but not linked, so that every build checks the entry points.
  add_library(ras_fuzz_main OBJECT fuzz_main.cpp)
endif()
