ras_add_library(ras_study ras_arming ras_registers ras_report)
ras_add_program(ras-study main.cpp ras_study CLI11::CLI11)
