ras_add_library(ras_deterministic ras_api ras_controller ras_detector ras_runner ras_substation)
ras_add_tool(ras-simulate main.cpp ras_deterministic CLI11::CLI11)
