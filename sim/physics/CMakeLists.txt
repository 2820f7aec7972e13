ras_add_library(ras_physics ras_grid)
