find_package(benchmark REQUIRED)
ras_add_tool(station-lan-benchmark main.cpp ras_goose benchmark::benchmark_main)
