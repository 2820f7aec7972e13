ras_add_program(ras-controller controller_main.cpp ras_controller_daemon ras_api ras_iec104)
ras_add_program(ras-detector detector_main.cpp ras_daemon ras_detector)
ras_add_program(ras-substation substation_main.cpp ras_daemon ras_substation)
ras_add_program(rasctl rasctl_main.cpp ras_rasctl)
