ras_add_library(ras_arming ras_common ras_grid ras_table)
target_link_libraries(ras_arming PRIVATE Eigen3::Eigen)
target_compile_options(ras_arming PRIVATE -fopenmp-simd)
