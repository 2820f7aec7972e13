ras_add_tool(ras-arm main.cpp ras_arming CLI11::CLI11)
ras_add_tool(triple-check triple_check_main.cpp ras_arming Eigen3::Eigen CLI11::CLI11)
