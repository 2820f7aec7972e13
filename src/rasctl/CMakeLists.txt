ras_add_library(ras_rasctl ras_api_client ras_provisioning ras_registers CLI11::CLI11)
ras_add_program(rasctl main.cpp ras_rasctl)
