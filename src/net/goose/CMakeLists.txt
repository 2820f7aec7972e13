ras_add_library(ras_goose ras_grid ras_transport ras_toml_file PkgConfig::sodium)
