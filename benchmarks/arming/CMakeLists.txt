find_package(benchmark REQUIRED)
ras_add_tool(arming-benchmark main.cpp ras_arming ras_physics benchmark::benchmark)
ras_add_tool(fresh-tables-benchmark fresh_tables_main.cpp ras_arming CLI11::CLI11)
ras_add_tool(kept-tables-benchmark kept_tables_main.cpp ras_controller CLI11::CLI11)
