ras_add_test(grid_test ras_grid Eigen3::Eigen)
