ras_add_library(ras_daemon ras_field ras_config ras_goose ras_transport CLI11::CLI11)
ras_add_program(ras-detector detector_main.cpp ras_daemon ras_detector)
ras_add_program(ras-substation substation_main.cpp ras_daemon ras_substation)
