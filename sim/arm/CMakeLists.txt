ras_add_tool(ras-arm main.cpp ras_arming CLI11::CLI11)
