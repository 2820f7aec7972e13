find_package(benchmark REQUIRED)
ras_add_tool(arming-benchmark main.cpp ras_arming ras_physics benchmark::benchmark)
