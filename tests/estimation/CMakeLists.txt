ras_add_test(estimation_test ras_controller)
target_compile_definitions(estimation_test PRIVATE
                           RAS_TRACE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/traces")
