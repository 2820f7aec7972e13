ras_add_library(ras_toml_file ras_base PkgConfig::toml)
