ras_add_tool(trunk-benchmark trunk_main.cpp ras_emulator CLI11::CLI11)
