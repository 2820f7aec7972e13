ras_add_library(ras_audit ras_grid)
