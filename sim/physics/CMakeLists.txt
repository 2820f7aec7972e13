ras_add_library(ras_physics ras_grid)
ras_add_tool(ras-grid grid_tool_main.cpp ras_physics CLI11::CLI11)
