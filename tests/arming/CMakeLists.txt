find_package(rapidcheck REQUIRED)
ras_add_test(arming_test ras_arming ras_physics Eigen3::Eigen rapidcheck)
