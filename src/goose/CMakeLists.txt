ras_add_library(ras_goose ras_common ras_toml_file PkgConfig::sodium)
