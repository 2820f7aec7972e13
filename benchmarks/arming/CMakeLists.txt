find_package(benchmark REQUIRED)
ras_add_tool(arming-benchmark main.cpp ras_arming ras_physics benchmark::benchmark)
ras_add_tool(kept-tables-benchmark kept_tables_main.cpp ras_controller ras_cost_inputs CLI11::CLI11)
target_sources(kept-tables-benchmark PRIVATE live_grid.cpp)
