ras_add_library(ras_daemon ras_field ras_config ras_goose ras_transport CLI11::CLI11
                PkgConfig::systemd)
