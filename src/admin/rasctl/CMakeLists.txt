ras_add_library(ras_rasctl ras_api_client ras_provisioning ras_registers CLI11::CLI11)
