ras_add_test(controller_test ras_api ras_controller_daemon ras_detector ras_physics ras_storage ras_substation)
target_compile_definitions(controller_test PRIVATE RAS_DOCS_DIRECTORY="${PROJECT_SOURCE_DIR}/docs"
                           RAS_STORED_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/stored")
