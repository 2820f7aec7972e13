ras_add_library(ras_arming ras_base ras_grid ras_protocol ras_table)
ras_add_sources(ras_arming types estimation network optimization analysis planning units reporting
                calculation local_default ac import_limit)
target_link_libraries(ras_arming PRIVATE Eigen3::Eigen)
target_compile_options(ras_arming PRIVATE -fopenmp-simd)
