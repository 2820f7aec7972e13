ras_add_test(protocol_test ras_protocol)
target_compile_definitions(protocol_test PRIVATE
  RAS_RELEASED_DATAGRAMS_PATH="${CMAKE_CURRENT_SOURCE_DIR}/previous_release_datagrams.txt")
