ras_add_library(ras_cost_inputs ras_arming ras_field ras_physics)
ras_add_tool(trunk-benchmark trunk_main.cpp ras_emulator CLI11::CLI11)
ras_add_tool(node-cost-benchmark node_cost_main.cpp ras_cost_inputs)
ras_add_tool(encoding-options-benchmark encoding_options_main.cpp ras_cost_inputs)
