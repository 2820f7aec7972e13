ras_add_library(ras_deterministic ras_audit ras_controller ras_detector ras_physics
                ras_provisioning ras_substation)
ras_add_tool(ras-simulate main.cpp ras_deterministic CLI11::CLI11)
