find_package(rapidcheck REQUIRED)
ras_add_test(arming_test ras_arming ras_physics ras_protocol Eigen3::Eigen rapidcheck)
