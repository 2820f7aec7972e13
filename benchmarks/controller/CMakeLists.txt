ras_add_tool(ingest-benchmark ingest_main.cpp ras_controller_daemon ras_physics CLI11::CLI11)
ras_add_tool(history-benchmark history_main.cpp ras_controller ras_physics)
ras_add_tool(long-run-benchmark long_run_main.cpp ras_controller_daemon ras_physics CLI11::CLI11)
ras_add_tool(report-benchmark report_main.cpp ras_controller ras_physics CLI11::CLI11)
