ras_add_library(ras_grid ras_common)
target_link_libraries(ras_grid PRIVATE Eigen3::Eigen)
