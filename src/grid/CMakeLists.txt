ras_add_library(ras_grid ras_base ras_csv)
ras_add_sources(ras_grid ac change import import/psse)
target_link_libraries(ras_grid PRIVATE Eigen3::Eigen)
