ras_add_library(ras_fanout ras_emulator)
ras_add_tool(fanout-benchmark main.cpp ras_fanout CLI11::CLI11)
