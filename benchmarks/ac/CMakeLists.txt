ras_add_tool(ac-benchmark main.cpp ras_arming)
