find_package(benchmark REQUIRED)
ras_add_tool(arming-benchmark main.cpp ras_arming ras_physics benchmark::benchmark)
ras_add_tool(triple-check triple_check_main.cpp ras_arming Eigen3::Eigen CLI11::CLI11)
