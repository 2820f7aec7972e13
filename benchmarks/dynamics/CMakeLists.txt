ras_add_tool(ras-bench-nadir main.cpp ras_grid)
